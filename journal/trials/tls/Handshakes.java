package dev.tarn.log;

import dev.tarn.net.*;
import dev.tarn.proto.*;
import dev.tarn.protocol.config.*;
import dev.tarn.security.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.*;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.internals.ClusterResourceListeners;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** The parts of handshakes.sh. A figure is milliseconds of CPU for a connection and its first call, at both ends, with all threads. */
public final class Handshakes {
    static final String HOST = "127.0.0.1";
    static final int PEERS = 300;

    public static void main(String[] args) throws Exception {
        ClusterConfig cluster = ClusterFile.read(Path.of(System.getenv("TARN_CLUSTER")));
        switch (args[0]) {
            case "users" -> {
                Authority authority = new Authority(cluster);
                for (int i = 0; i < 10; i++) authority.setUser("user" + i, Rights.ALL);
            }
            case "tarn" -> tarn(cluster);
            default -> kafka(cluster, Long.parseLong(args[1]));
        }
        System.exit(0);
    }

    /** A client calls 300 servers, whose certificates it has never seen. Then further users do, and the last of them does it again. */
    static void tarn(ClusterConfig cluster) throws Exception {
        List<RpcServer> servers = new ArrayList<>();
        for (int i = 0; i < PEERS; i++) servers.add(RpcServer.start(cluster.asNode("server" + i), HOST, 0, _ -> CompletableFuture.completedFuture(Reply.getDefaultInstance())));
        Call call = Call.newBuilder().setSyncState(SyncState.getDefaultInstance()).build();
        System.out.print("tarn");
        for (int round = 0; round < 10; round++) {
            try (NettyTransport client = new NettyTransport(cluster.asUser("user" + Math.min(round, 8)), 1)) {
                // The first connection also loads each server's keys, which a real one does once.
                if (round == 0) for (int i = 0; i < PEERS; i++) prepare(cluster.asNode("server" + i));
                time(round, 0, () -> servers.stream().map(server -> client.call(HOST + ":" + server.port(), call, 30_000)).toList().forEach(CompletableFuture::join));
            }
        }
        System.out.println();
    }

    static void prepare(ClusterConfig node) throws Exception {
        var accept = Tls.class.getDeclaredMethod("acceptCertified", io.netty.channel.Channel.class);
        accept.setAccessible(true);
        var channel = new io.netty.channel.embedded.EmbeddedChannel();
        accept.invoke(Tls.of(node), channel);
        channel.close();
    }

    /** Ten users in turn make 300 connections each to a real log node, ten at a time. Each asks for the versions of its requests. */
    @SuppressWarnings("unchecked")
    static void kafka(ClusterConfig cluster, long pid) throws Exception {
        var common = KafkaClients.class.getDeclaredMethod("common", TrafficClass.class);
        common.setAccessible(true);
        NodeConfig log = cluster.nodes().getFirst();
        System.out.print("kafka");
        for (int round = 0; round < 10; round++) {
            var settings = (Map<String, Object>) common.invoke(new KafkaClients(cluster.asUser("user" + round)), TrafficClass.LIVE);
            settings.putAll(Map.of("key.deserializer", ByteArrayDeserializer.class, "value.deserializer", ByteArrayDeserializer.class, "socket.connection.setup.timeout.ms", 4000, "metadata.cluster.check.enable", false, "metadata.recovery.strategy", "none"));
            Metadata metadata = new Metadata(60_000, 60_000, 600_000, new LogContext(), new ClusterResourceListeners());
            metadata.bootstrap(List.of(new java.net.InetSocketAddress(HOST, log.port())));
            NetworkClient client = new TransferSelector(new ConsumerConfig(settings), MemoryPool.NONE, new Metrics(), Time.SYSTEM, new LogContext(), 1000).newClient(metadata, 1, new ApiVersions());
            connect(client, log, 1000, 1);
            time(round, pid, () -> { for (int first = 2000; first < 2000 + PEERS; first += 10) connect(client, log, first, 10); });
            client.close();
        }
        System.out.println();
    }

    static void connect(NetworkClient client, NodeConfig log, int firstId, int count) {
        List<Node> nodes = java.util.stream.IntStream.range(firstId, firstId + count).mapToObj(id -> new Node(id, HOST, log.port())).toList();
        for (long end = System.nanoTime() + 20_000_000_000L; nodes.stream().filter(node -> client.ready(node, Time.SYSTEM.milliseconds())).count() < count; ) {
            if (System.nanoTime() > end) throw new IllegalStateException("Can't connect");
            client.poll(50, Time.SYSTEM.milliseconds());
        }
        nodes.forEach(node -> client.close(node.idString()));
    }

    static void time(int round, long otherPid, Runnable work) throws Exception {
        double[] before = cpuMs(otherPid);
        work.run();
        double[] after = cpuMs(otherPid);
        if (round == 0 || round >= 8) System.out.printf(" %s %.2f (%.2f)", round == 0 ? "cold" : round == 8 ? "ninth" : "tenth", (after[0] - before[0]) / PEERS, (after[1] - before[1]) / PEERS);
    }

    /** With and without the compilers. The 300 keyrings' reloading is left out, since a process has one. */
    static double[] cpuMs(long otherPid) throws Exception {
        double[] sums = new double[2];
        for (String pid : otherPid == 0 ? List.of("self") : List.of("self", "" + otherPid)) {
            for (var task : new java.io.File("/proc/" + pid + "/task").listFiles()) {
                try {
                    String name = Files.readString(task.toPath().resolve("comm"));
                    double ms = Long.parseLong(Files.readString(task.toPath().resolve("schedstat")).split(" ")[0]) / 1e6;
                    if (otherPid == 0 && (name.startsWith("tarn-keys") || name.startsWith("java"))) continue;
                    sums[0] += ms;
                    if (!name.contains("Compiler")) sums[1] += ms;
                } catch (java.io.IOException ended) {}
            }
        }
        return sums;
    }
}
