package dev.tarn.bench.bulk;

import static dev.tarn.local.Layout.REGIONS;
import static java.util.stream.Collectors.joining;

import com.google.common.io.Resources;
import dev.tarn.bench.Tools;
import dev.tarn.local.Installation;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Three regions that lie 30, 50 and 80 ms apart, in a network namespace. It delays packets and not streams, so the kernel's
 * windows, slow start and losses all count, which a proxy would hide.
 */
public final class Links {
    private static final String DEVICE = "regions";

    private Links() {}

    /** Runs {@code tarn} from the first region of a new namespace, with this process's output. Returns its exit code. */
    public static int runInNamespace(Path dir, List<String> arguments) throws IOException, InterruptedException {
        for (String from : REGIONS) {
            Files.writeString(
                    hostsFile(dir, from),
                    REGIONS.stream()
                            .map(to -> address(from, to) + " " + hostName(to) + "\n")
                            .collect(joining("", "127.0.0.1 localhost\n", "")));
        }
        ProcessBuilder tarn = new ProcessBuilder("unshare", "--map-root-user", "--net", "" + Installation.launcher());
        tarn.command().addAll(arguments);
        tarn.environment().merge("TARN_JAVA_OPTS", jvmFlag(dir, REGIONS.getFirst()), (own, added) -> own + " " + added);
        Process inside = tarn.inheritIO().start();
        Runtime.getRuntime().addShutdownHook(new Thread(inside::destroy));
        return inside.waitFor();
    }

    /** Call it inside the namespace. The links last until the result is destroyed, or this process ends. */
    static Process connect(Path dir, int mbitPerSecond) throws IOException {
        if (NetworkInterface.getByName("lo") != null) {
            throw new IOException("The links need a new network namespace, and this one is in use");
        }
        Path source = Files.write(
                dir.resolve("links.c"), Resources.toByteArray(Resources.getResource(Links.class, "links.c")));
        String program = dir.resolve("links").toString();
        Tools.run("cc", "-O2", "-o", program, source.toString());
        Tools.run("sh", "-ec", """
                PATH=$PATH:/usr/sbin
                ip link set lo up
                ip address del 127.0.0.1/8 dev lo
                ip address add 127.0.0.1/32 dev lo
                ip tuntap add $0 mode tun vnet_hdr
                echo 1 | tee /proc/sys/net/ipv4/conf/$0/route_localnet /proc/sys/net/ipv4/conf/$0/accept_local
                ip link set $0 txqueuelen 10000 up
                ip route add 127.77.0.0/16 dev $0 src 127.0.0.1
                """, DEVICE);
        // In a session of its own, so that the scheduler gives it the share of a node.
        Process links = new ProcessBuilder("setsid", program, DEVICE, "" + mbitPerSecond)
                .redirectError(Redirect.INHERIT)
                .start();
        if (links.inputReader().readLine() == null) {
            throw new IOException("The links between the regions did not start");
        }
        return links;
    }

    static String hostName(String region) {
        return region + ".test";
    }

    /** Puts a JVM in the region. */
    static String jvmFlag(Path dir, String region) {
        return "-Djdk.net.hosts.file=" + hostsFile(dir, region);
    }

    private static Path hostsFile(Path dir, String region) {
        return dir.resolve(region + ".hosts");
    }

    private static String address(String from, String to) {
        return from.equals(to) ? "127.0.0.1" : "127.77." + REGIONS.indexOf(from) + "." + REGIONS.indexOf(to);
    }
}
