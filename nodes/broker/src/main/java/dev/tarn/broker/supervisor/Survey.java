package dev.tarn.broker.supervisor;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.tarn.log.BrokerDisk;
import dev.tarn.proto.LogVitals;
import dev.tarn.proto.RegionLink;
import dev.tarn.protocol.config.NodeConfig;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a voter knows of the log's nodes at one moment.
 *
 * @param vitals of the nodes that it has just heard, itself included. Those of voters have their links
 */
record Survey(List<String> regions, Map<NodeConfig, LogVitals> vitals) {
    /** Kafka's heartbeats have 500 ms, for the trip and the quorum's own work. */
    static final int SLOW_LINK_MS = 250;

    private static final long SILENT_MS = Integer.MAX_VALUE;
    private static final int SLOW_SYNC_MICROS = 20_000;
    private static final long STUCK_MS = 5_000;
    private static final int TIMES_THE_USUAL = 5;
    private static final long IDLE_BYTES_PER_SECOND = 1 << 20;

    /** The best first. */
    enum Link {
        GOOD,
        SLOW,
        SILENT
    }

    /** As good as either end finds it, so that one busy voter can't condemn its region. */
    Link link(String a, String b) {
        long ms = roundTripMs(a, b);
        return ms == SILENT_MS ? Link.SILENT : ms > SLOW_LINK_MS ? Link.SLOW : Link.GOOD;
    }

    private long roundTripMs(String a, String b) {
        return Stream.concat(measured(a, b), measured(b, a))
                .filter(link -> !link.getSilent())
                .mapToLong(RegionLink::getRoundTripMs)
                .min()
                .orElse(SILENT_MS);
    }

    private Stream<RegionLink> measured(String from, String to) {
        return vitals.entrySet().stream()
                .filter(node -> node.getKey().region().equals(from))
                .flatMap(node -> node.getValue().getLinksList().stream())
                .filter(link -> link.getRegion().equals(to));
    }

    /** How well the region's voters hear a node that is up, compared with others beside it. The best of them counts. */
    Link route(NodeConfig node, String region) {
        return measured(region, node.region())
                .filter(link -> !link.getSilent() && vitals.containsKey(node))
                .map(link -> link.getUnheardList().contains(node.name())
                        ? Link.SILENT
                        : link.getSlowList().contains(node.name()) ? Link.SLOW : Link.GOOD)
                .min(Link::compareTo)
                .orElse(Link.GOOD);
    }

    long links(String region, Link kind) {
        return regions.stream()
                .filter(other -> !other.equals(region) && link(region, other) == kind)
                .count();
    }

    /** Those with a good link. */
    List<String> connected() {
        return regions.stream().filter(region -> links(region, Link.GOOD) > 0).toList();
    }

    /** A silent region is Kafka's to fence, and must be free to return at once. */
    boolean isSlow(String region) {
        return links(region, Link.GOOD) == 0
                && links(region, Link.SLOW) > 0
                && connected().size() > regions.size() / 2;
    }

    /** Whether it reaches all the connected regions, while some of those reach each other best by way of it. */
    boolean isHub(String region) {
        List<String> connected = connected();
        long all = connected.size() - 1L;
        return all > 0
                && links(region, Link.GOOD) == all
                && connected.stream()
                        .anyMatch(a -> connected.stream().anyMatch(b -> !a.equals(b) && isShortcut(a, region, b)));
    }

    /** Two busy nodes make their link look slow, but delay the way round as much. All leaders would move for nothing. */
    private boolean isShortcut(String a, String via, String b) {
        return link(a, b) != Link.GOOD && roundTripMs(a, b) > roundTripMs(a, via) + roundTripMs(via, b);
    }

    List<NodeConfig> withRoom() {
        return vitals.entrySet().stream()
                .filter(node -> node.getValue().getFreeBytes()
                        >= BrokerDisk.writeReserveBytes(node.getValue().getTotalBytes()))
                .filter(node -> !node.getValue().getShortOfSegments())
                .map(Map.Entry::getKey)
                .toList();
    }

    /**
     * Those that are running out of room while most regions aren't. Kafka drops a copy that can't follow only once a write
     * has waited seconds for it, in each partition anew. If more regions are full, the controllers refuse writes instead.
     */
    Set<NodeConfig> fullAlone() {
        Set<NodeConfig> full = Sets.difference(vitals.keySet(), Set.copyOf(withRoom()));
        return 2 * full.stream().map(NodeConfig::region).distinct().count() < regions.size() ? full : Set.of();
    }

    /** Those whose records or own syncs have waited for seconds, or that can't know what they lead. */
    List<NodeConfig> stuck() {
        return vitals.entrySet().stream()
                .filter(node -> node.getValue().getStalledMs() > STUCK_MS
                        || node.getValue().getSyncMicros() > 1000 * STUCK_MS
                        || node.getValue().getQuorumSilent())
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Those that could take another's place. Where copies disagree, an operator decides which counts. */
    List<NodeConfig> fit() {
        List<NodeConfig> stuck = stuck();
        return withRoom().stream()
                .filter(node -> !stuck.contains(node)
                        && !requireNonNull(vitals.get(node)).getRefusing())
                .toList();
    }

    /** Beside the nodes that write about as much or more: a push slows the disks that it is on, and no others. */
    boolean hasSlowDisk(NodeConfig node) {
        LogVitals own = vitals.get(node);
        if (own == null || own.getSyncMicros() <= SLOW_SYNC_MICROS) {
            return false;
        }
        long[] peers = vitals.entrySet().stream()
                .filter(other -> !other.getKey().equals(node))
                .map(Map.Entry::getValue)
                .filter(other -> other.getSyncMicros() > 0)
                .filter(other -> other.getBytesPerSecond() >= own.getBytesPerSecond() / 2 - IDLE_BYTES_PER_SECOND)
                .mapToLong(LogVitals::getSyncMicros)
                .sorted()
                .toArray();
        return peers.length > 0 && own.getSyncMicros() > TIMES_THE_USUAL * peers[peers.length / 2];
    }
}
