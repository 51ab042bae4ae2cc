package dev.tarn.verify.chaos.bed;

import static dev.tarn.local.Layout.REGIONS;
import static java.util.stream.Collectors.joining;

import dev.tarn.bench.Tools;
import dev.tarn.local.LocalNode;
import dev.tarn.protocol.config.Role;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Everything that can be done to a testbed. Each act is told to the timeline as it happens. For one thread. */
public final class Faults {
    /** A store of one replica: the base of a push, or with push 0 the stream store. */
    public record Store(LocalNode server, long datasetId, int partition, long pushId) {
        Path dir() {
            HexFormat hex = HexFormat.of();
            return Disks.dir(server)
                    .resolve("replicas")
                    .resolve(hex.toHexDigits(datasetId) + "-" + partition)
                    .resolve(pushId == 0 ? "stream" : "base-" + hex.toHexDigits(pushId));
        }

        @Override
        public String toString() {
            return "the " + (pushId == 0 ? "stream" : "base") + " of partition " + partition + " on " + server.name();
        }
    }

    private final Testbed bed;
    private final RandomGenerator random;
    private final Consumer<String> timeline;
    private final Consumer<String> cannotDo;
    private final Set<LocalNode> paused = new LinkedHashSet<>();
    private final Set<LocalNode> full = new LinkedHashSet<>();
    private final Set<LocalNode> killed = new LinkedHashSet<>();

    /** @param cannotDo is told of each fault that this machine lacks the means for */
    public Faults(Testbed bed, RandomGenerator random, Consumer<String> timeline, Consumer<String> cannotDo) {
        this.bed = bed;
        this.random = random;
        this.timeline = timeline;
        this.cannotDo = cannotDo;
    }

    public void kill(List<LocalNode> nodes) {
        tell("Kill", nodes);
        killed.addAll(nodes);
        bed.cluster().kill(nodes);
    }

    /** As an operator would, with SIGTERM. */
    public void stop(List<LocalNode> nodes) {
        tell("Stop", nodes);
        killed.addAll(nodes);
        bed.cluster().stop(nodes);
    }

    public void pause(List<LocalNode> nodes) {
        tell("Pause", nodes);
        paused.addAll(nodes);
        nodes.parallelStream().forEach(LocalNode::pause);
    }

    public void resume(List<LocalNode> nodes) {
        tell("Wake", nodes);
        nodes.parallelStream().forEach(LocalNode::resume);
        paused.removeAll(nodes);
    }

    /** The nodes must be down. */
    public void wipe(List<LocalNode> nodes) {
        tell("Empty the disks of", nodes);
        nodes.forEach(Disks::wipe);
    }

    /** Each node is paused while its files are copied. */
    public void backUp(List<LocalNode> nodes) {
        tell("Copy the disks of", nodes);
        for (LocalNode node : nodes) {
            node.pause();
            try {
                Disks.backUp(node);
            } finally {
                node.resume();
            }
        }
    }

    /** The nodes must be down. */
    public void restore(List<LocalNode> nodes) {
        tell("Put back the old disks of", nodes);
        nodes.forEach(Disks::restore);
    }

    /** Returns whether the machine can do it. */
    public boolean fillDisk(LocalNode node) {
        if (Tools.tryRun("prlimit", "--version").isEmpty()) {
            cannotDo.accept("A full disk needs prlimit, from util-linux");
            return false;
        }
        tell("Fill the disk of", List.of(node));
        full.add(node);
        Disks.setFull(node, true);
        return true;
    }

    public void flipBit(Store store) {
        timeline.accept("Flip a bit in " + store);
        Disks.flipBit(store.dir(), random);
    }

    /** Its server must be down. */
    public void tearTail(Store store) {
        timeline.accept("Tear the tail of " + store);
        Disks.tearTail(store.dir(), random);
    }

    /** One way only. */
    public void cut(String from, String to) {
        timeline.accept("Cut what " + from + " sends to " + to);
        bed.network().cut(from, to);
    }

    public void isolate(String region) {
        timeline.accept("Cut off " + region);
        for (String other : REGIONS) {
            if (!other.equals(region)) {
                bed.network().cut(region, other);
                bed.network().cut(other, region);
            }
        }
    }

    public void slowRegion(String region, int roundTripMs) {
        timeline.accept("Make round trips to " + region + " take " + roundTripMs + " ms");
        REGIONS.stream()
                .filter(other -> !other.equals(region))
                .forEach(other -> bed.network().setRoundTrip(region, other, roundTripMs));
    }

    public void losePackets(double share) {
        timeline.accept("Lose %.0f%% of the packets between regions".formatted(100 * share));
        bed.network().setLoss(share);
    }

    /** Of a log node. Returns whether the machine can do it. */
    public boolean slowDisk(LocalNode node, long syncMs) {
        tell("Take " + syncMs + " ms for each sync, one at a time, on", List.of(node));
        bed.disks().setSyncMs(node, syncMs);
        return canImitateDisks();
    }

    /** The log nodes see only so much free space. Returns whether the machine can do it. */
    public boolean leaveFree(List<LocalNode> nodes, long bytes) {
        tell("Leave " + (bytes >> 20) + " MiB free on", nodes);
        nodes.forEach(node -> bed.disks().setFreeBytes(node, bytes));
        return canImitateDisks();
    }

    private boolean canImitateDisks() {
        if (!bed.disks().isAvailable()) {
            cannotDo.accept("A slow or nearly full disk needs a C compiler, as cc");
        }
        return bed.disks().isAvailable();
    }

    /** Sets a region's wall clocks from its next start on. Returns whether the machine can do it. */
    public boolean skewClocks(String region, int seconds) {
        List<LocalNode> nodes = bed.nodes(region);
        // A killed node leaves faketime's semaphore behind, and faketime fails if it is given that process id again.
        Optional<String> library =
                Tools.tryRun("sh", "-c", "rm -f /dev/shm/*faketime_s[eh]m_$$; exec faketime -f +0 printenv LD_PRELOAD");
        if (library.isEmpty()) {
            cannotDo.accept("Clocks that are apart need faketime");
            return false;
        }
        tell("Set the clock by %+d s from the next start of".formatted(seconds), nodes);
        List<String> wrapper = List.of(
                "env",
                "LD_PRELOAD=" + library.get(),
                "FAKETIME_TIMESTAMP_FILE=" + bed.setClock(region, seconds),
                "FAKETIME_CACHE_DURATION=1",
                "FAKETIME_DONT_FAKE_MONOTONIC=1",
                // With it, the JVM's timed waits return at once.
                "FAKETIME_FORCE_MONOTONIC_FIX=0");
        nodes.forEach(node -> bed.wrap(node, seconds == 0 ? List.of() : wrapper));
        return true;
    }

    /** Within a second or two, on nodes that started with skewed clocks. */
    public void stepClocks(String region, int seconds) {
        timeline.accept("Step the clocks of %s to %+d s".formatted(region, seconds));
        bed.setClock(region, seconds);
    }

    /** The nodes that are down though no fault here stopped them. A node may exit when its disk is full. */
    public List<LocalNode> crashed() {
        return bed.nodes().stream()
                .filter(node -> !node.isUp() && !killed.contains(node) && !full.contains(node))
                .toList();
    }

    /** Ends every fault, and starts what is down. */
    public void heal() {
        timeline.accept("Heal");
        bed.network().heal();
        bed.disks().heal();
        paused.parallelStream().forEach(LocalNode::resume);
        full.forEach(node -> Disks.setFull(node, false));
        List.of(paused, full, killed).forEach(Set::clear);
        bed.cluster().start(bed.nodes(), Duration.ZERO);
    }

    private void tell(String act, List<LocalNode> nodes) {
        timeline.accept(act + " " + name(nodes));
    }

    private String name(List<LocalNode> nodes) {
        List<String> groups = new ArrayList<>();
        REGIONS.stream().filter(region -> nodes.equals(bed.nodes(region))).forEach(r -> groups.add("all of " + r));
        for (Role role : Role.values()) {
            if (nodes.equals(bed.nodes(role))) {
                groups.add("every " + role + " node");
            }
        }
        if (nodes.equals(bed.nodes())) {
            groups.add("every node");
        }
        return groups.isEmpty() ? nodes.stream().map(LocalNode::name).collect(joining(", ")) : groups.getFirst();
    }
}
