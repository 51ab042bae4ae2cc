package dev.tarn.bench.peers;

import dev.tarn.bench.Tools;
import dev.tarn.local.Installation;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.NetworkInterface;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Models the network between readers and servers: a veth pair with an MTU of 1,500, without delay or loss. Each end receives on
 * its own side's cores, as a card's interrupts would. TCP's windows then count in real segments, which loopback hides.
 * Slow start after idle is off for the servers, as in the deployment files.
 *
 * <p>The benchmark and all its nodes run in one new network namespace, and only the readers' network threads enter a second.
 * That one has no loopback, so it reaches the nodes' usual addresses through the pair.
 */
public final class Wire implements AutoCloseable {
    private static final String SET_UP = """
            PATH=$PATH:/usr/sbin
            echo 0 >/proc/sys/net/ipv4/tcp_slow_start_after_idle
            ip link add wire mtu 1500 type veth peer name wire mtu 1500 netns $0
            end='ip address add $0/24 dev wire
              echo 1 >/proc/sys/net/ipv4/conf/wire/route_localnet
              ip link set wire up
              mount -t sysfs sysfs /sys
              echo $1 >/sys/class/net/wire/queues/rx-0/rps_cpus'
            unshare --mount sh -ec "$end" 192.0.2.1 $1
            nsenter -t $0 -n unshare --mount sh -ec "$end" 192.0.2.2 $2
            nsenter -t $0 -n ip route add 127.0.0.1/32 via 192.0.2.1
            """;

    /** Holds the readers' namespace, and ends with this process. */
    private final Process holder;

    /** Runs {@code tarn} in a new network namespace, with this process's output. Returns its exit code. */
    public static int runInNamespace(List<String> arguments) throws IOException, InterruptedException {
        if (Tools.tryRun("unshare", "--net", "true").isEmpty()) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE,
                    "A shape with a link of its own needs root, and the programs unshare and ip");
        }
        ProcessBuilder tarn = new ProcessBuilder(
                "unshare",
                "--net",
                "sh",
                "-ec",
                "PATH=$PATH:/usr/sbin ip link set lo up; exec \"$0\" \"$@\"",
                "" + Installation.launcher());
        tarn.command().addAll(arguments);
        Process inside = tarn.inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(inside::destroy));
        return inside.waitFor();
    }

    /** Call it inside that namespace. */
    Wire(List<Integer> serverCpus, List<Integer> readerCpus) throws IOException {
        if (NetworkInterface.networkInterfaces().count() > 1) {
            throw new IOException("The link needs a new network namespace, and this one is in use");
        }
        holder = new ProcessBuilder("unshare", "--net", "sh", "-c", "echo; exec cat")
                .redirectError(Redirect.INHERIT)
                .start();
        if (holder.inputReader().readLine() == null) {
            throw new IOException("Can't make the readers' network namespace");
        }
        Tools.run("sh", "-ec", SET_UP, "" + holder.pid(), mask(serverCpus), mask(readerCpus));
    }

    /** As the kernel reads one: groups of 32 bits, the highest first. */
    static String mask(List<Integer> cpus) {
        BitSet bits = new BitSet();
        cpus.forEach(bits::set);
        return IntStream.iterate((bits.length() - 1) / Integer.SIZE, group -> group >= 0, group -> group - 1)
                .mapToObj(group -> bits.get(group * Integer.SIZE, (group + 1) * Integer.SIZE))
                .map(group -> Long.toHexString(group.isEmpty() ? 0 : group.toLongArray()[0]))
                .collect(Collectors.joining(","));
    }

    /** Moves the calling thread, and the threads that it starts later. */
    void enterReadersEnd() {
        Linux.enterNetwork(Path.of("/proc/" + holder.pid() + "/ns/net"));
    }

    <T> T atReadersEnd(Supplier<T> work) {
        return CompletableFuture.supplyAsync(
                        () -> {
                            enterReadersEnd();
                            return work.get();
                        },
                        Thread.ofPlatform().daemon()::start)
                .join();
    }

    /** What the servers' end has sent. */
    long bytesSent() {
        return Linux.bytesSent("wire");
    }

    @Override
    public void close() {
        Tools.run("sh", "-c", "PATH=$PATH:/usr/sbin ip link delete wire");
        holder.destroy();
    }
}
