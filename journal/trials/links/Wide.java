import dev.tarn.protocol.rules.ControlFold;
import dev.tarn.protocol.state.StateRelay;
import dev.tarn.protocol.control.Servers;
import dev.tarn.client.ReadMetrics;
import dev.tarn.client.*;
import dev.tarn.log.KafkaLog;
import dev.tarn.net.*;
import dev.tarn.proto.*;
import dev.tarn.protocol.config.*;
import dev.tarn.protocol.control.*;
import dev.tarn.protocol.get.*;
import dev.tarn.protocol.runtime.Transport;
import java.io.*;
import java.lang.management.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.*;

/**
 * The real client, with a real connection for each of so many servers in slices of three. All lead to floor.c, whose entries it checks.
 * Arguments: certificates or "plain", servers, lanes, keys, and then ports. Each line of input is a trial: milliseconds, and microseconds between reads.
 */
public class Wide {
    static ClusterConfig config(Path dir) {
        ClusterConfig plain = new ClusterConfig("c", List.of(
                new NodeConfig("stand-in", Role.SERVER, "east", "z", "127.0.0.1", "127.0.0.1", 21990, "stand-in"),
                new NodeConfig("east-log-1", Role.LOG, "east", "z", "127.0.0.1", "127.0.0.1", 21995, "log")));
        return dir == null ? plain : plain.securedBy(dir);
    }

    static long cpu() {
        ThreadMXBean t = ManagementFactory.getThreadMXBean();
        return Arrays.stream(t.getAllThreadIds()).map(t::getThreadCpuTime).sum();
    }

    public static void main(String[] a) throws Exception {
        ClusterConfig cluster = config(a[0].equals("plain") ? null : Path.of(a[0]));
        if (a.length == 1) { new dev.tarn.security.Authority(cluster).init(); return; }
        int servers = Integer.parseInt(a[1]), count = Integer.parseInt(a[3]), partitions = 5 * servers, ports = a.length - 4;
        ClusterState.Builder state = ControlFold.EMPTY.toBuilder().setNextOffset(1);
        Map<String, Server> all = new LinkedHashMap<>();
        List<String> names = IntStream.range(0, servers).mapToObj(i -> "s" + i).toList();
        names.forEach(n -> all.put(n, Server.newBuilder().setName(n).setRegion("east").setAddress(n + ":1").setUp(true).build()));
        RegionPlacement.Builder placed = RegionPlacement.newBuilder();
        for (int p = 0; p < partitions; p++) placed.addPartitions(Placement.newBuilder().addAllReplicas(names.subList(3 * p % servers, 3 * p % servers + 3)));
        state.putRegions("east", Region.newBuilder().setTerm(1).build());
        ThreadLoop control = new ThreadLoop("control");
        StateRelay feed = new StateRelay(control, Servers.putAll(state, all).putDatasets("wide", Dataset.newBuilder().setId(1)
                .setSpec(DatasetSpec.newBuilder().setName("wide").setPartitions(partitions)).addVersions(Version.newBuilder().setNumber(1)).putPlacements("east", placed.build()).build()).build());
        control.repeat(100, () -> feed.freshness().advanceTo(control.nowMs()));
        NettyTransport sockets = new NettyTransport(cluster, 1);
        NettyLanes lanes = new NettyLanes(sockets, Integer.parseInt(a[2]), s -> "127.0.0.1:" + a[4 + Integer.parseInt(s.substring(1, s.indexOf(':'))) % ports]);
        Transport dictated = new Transport() {
            public CompletableFuture<Reply> call(String address, Call call, long ms) { return feed.answer(call.getSyncState()); }
            public CompletableFuture<GetReply> get(String address, GetRequest request, long ms) { throw new UnsupportedOperationException(); }
        };
        TarnClient client = TarnClient.await(TarnClient.start(cluster, "east", sockets.loop(), dictated, lanes.lanes(), new KafkaLog(cluster, "east"), new SplittableRandom()).connected());
        TarnClient.await(client.prepare("wide"));
        List<byte[]> keys = new ArrayList<>(IntStream.range(0, count).mapToObj(n -> "key:%012d".formatted(n).getBytes()).toList());
        Collections.shuffle(keys);
        RawDataset data = client.raw("wide");
        data.getAll(keys.subList(0, 100));
        SplittableRandom random = new SplittableRandom();
        System.out.println("up");
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
        long[] took = new long[1 << 20];
        for (String line; (line = in.readLine()) != null; ) {
            String[] w = line.split(" ");
            long gap = 1000 * Long.parseLong(w[1]), cpu = cpu(), end = System.nanoTime() + 1_000_000 * Long.parseLong(w[0]);
            ReadMetrics before = client.metrics().get("wide");
            int n = 0;
            for (long start; (start = System.nanoTime()) < end; ) {
                int at = random.nextInt(count - 100);
                if (Boolean.getBoolean("arrays")) data.getAll(keys.subList(at, at + 100));
                else data.getViews(keys.subList(at, at + 100), ReadOptions.DEFAULT).close();
                took[n++] = System.nanoTime() - start;
                if (gap > 0) LockSupport.parkNanos(gap);
            }
            cpu = cpu() - cpu;
            ReadMetrics m = client.metrics().get("wide").minus(before);
            System.out.println(cpu + " " + m.calls() + " " + m.repeatedCalls() + " " + Arrays.stream(took, 0, n).mapToObj(t -> "" + t / 1000).collect(Collectors.joining(" ")));
        }
        System.exit(0);
    }
}
