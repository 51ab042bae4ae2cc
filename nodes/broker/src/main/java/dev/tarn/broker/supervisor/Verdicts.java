package dev.tarn.broker.supervisor;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import dev.tarn.broker.supervisor.Survey.Link;
import dev.tarn.protocol.config.NodeConfig;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** Decides, from one survey after another, who is slow and who should lead. It does no I/O, and is for one thread. */
final class Verdicts {
    private static final long LINK_SUSTAIN_MS = 1_000;
    private static final long LINK_HOLD_MS = 10_000;

    /** A node that starts is not heard by all voters at once. */
    private static final long ROUTE_SUSTAIN_MS = 2_000;

    private static final long DISK_SUSTAIN_MS = 2_000;

    /** A disk has less to do on the bench, so only its return shows whether it is mended. */
    private static final long DISK_HOLD_MS = 30_000;

    private static final long FULL_SUSTAIN_MS = 1_000;
    private static final long FULL_HOLD_MS = 10_000;

    /**
     * @param suspects the nodes that should sit out, and why
     * @param cutOff the nodes that should lead nothing, and the regions whose writers can't reach them in time
     * @param hub the region that should lead every partition
     * @param resignation why this voter should not lead the quorum
     * @param badLinks by their two regions, or by a node and a region, those that have been slow or silent for a while
     */
    record Verdict(
            Map<NodeConfig, String> suspects,
            SetMultimap<NodeConfig, String> cutOff,
            Optional<String> hub,
            Optional<String> resignation,
            Map<List<String>, Link> badLinks) {
        boolean isCut(String a, String b) {
            return badLinks.get(List.of(a, b)) == Link.SILENT || badLinks.get(List.of(b, a)) == Link.SILENT;
        }
    }

    private final NodeConfig self;
    private final List<NodeConfig> nodes;
    private final List<NodeConfig> voters;
    private final Map<NodeConfig, Sign> slowDisks = new HashMap<>();
    private final Map<NodeConfig, Sign> fullDisks = new HashMap<>();
    private final Map<String, Sign> slowRegions = new HashMap<>();
    private final Map<String, Sign> hubs = new HashMap<>();
    private final Map<List<String>, Sign> links = new HashMap<>();
    private final Map<List<String>, Sign> routes = new HashMap<>();
    private final Map<List<String>, Link> badRoutes = new HashMap<>();
    private final Sign outranked;

    Verdicts(NodeConfig self, List<NodeConfig> nodes, List<NodeConfig> voters, long nowMs) {
        this.self = self;
        this.nodes = nodes;
        this.voters = voters;
        for (NodeConfig node : nodes) {
            slowDisks.put(node, new Sign(DISK_SUSTAIN_MS, DISK_HOLD_MS, nowMs));
            fullDisks.put(node, new Sign(FULL_SUSTAIN_MS, FULL_HOLD_MS, nowMs));
            slowRegions.put(node.region(), new Sign(LINK_SUSTAIN_MS, LINK_HOLD_MS, nowMs));
            hubs.put(node.region(), new Sign(LINK_SUSTAIN_MS, LINK_HOLD_MS, nowMs));
        }
        outranked = new Sign(LINK_SUSTAIN_MS, 0, nowMs);
    }

    Verdict judge(Survey survey, long nowMs) {
        // One that is slow now may need the place on the bench of one that only was.
        List<Sign> signs = Stream.concat(slowDisks.values().stream(), slowRegions.values().stream())
                .toList();
        if (signs.stream().anyMatch(Sign::isBorneOut)) {
            signs.forEach(sign -> sign.giveWay(nowMs));
        }
        List<String> slow = survey.regions().stream()
                .filter(region -> requireNonNull(slowRegions.get(region)).observe(survey.isSlow(region), nowMs))
                .toList();
        SetMultimap<NodeConfig, String> cutOff = cutOff(survey, nowMs);
        Set<NodeConfig> full = survey.fullAlone();
        Map<NodeConfig, String> suspects = new LinkedHashMap<>();
        for (NodeConfig node : nodes) {
            if (cutOff.containsKey(node)
                    && cutOff.get(node).size() == survey.regions().size() - 1) {
                suspects.put(node, "its links are slow or cut");
            }
            if (requireNonNull(slowDisks.get(node)).observe(survey.hasSlowDisk(node), nowMs)) {
                suspects.put(node, "its disk is slow");
            }
            if (requireNonNull(fullDisks.get(node)).observe(full.contains(node), nowMs)) {
                suspects.put(node, "it is nearly out of room");
            }
            if (slow.contains(node.region())) {
                suspects.put(node, "its region's links are slow");
            }
        }
        List<String> fitHubs = survey.regions().stream()
                .filter(region ->
                        requireNonNull(hubs.get(region)).observe(survey.isHub(region), nowMs) && !slow.contains(region))
                .toList();
        // A verdict that is only being held gives way to one that is still borne out.
        Optional<String> hub = fitHubs.stream()
                .filter(survey::isHub)
                .findFirst()
                .or(() -> fitHubs.stream()
                        .filter(region -> survey.links(region, Link.GOOD) > 0)
                        .findFirst());
        return new Verdict(suspects, cutOff, hub, resignation(survey, suspects, nowMs), badLinks(survey, nowMs));
    }

    private SetMultimap<NodeConfig, String> cutOff(Survey survey, long nowMs) {
        SetMultimap<NodeConfig, String> cut = HashMultimap.create();
        for (NodeConfig node : nodes) {
            for (String region : survey.regions()) {
                List<String> ends = List.of(node.name(), region);
                Link route = survey.route(node, region);
                if (!routes.computeIfAbsent(ends, _ -> new Sign(ROUTE_SUSTAIN_MS, LINK_HOLD_MS, nowMs))
                        .observe(route != Link.GOOD, nowMs)) {
                    badRoutes.remove(ends);
                    continue;
                }
                cut.put(node, region);
                if (route != Link.GOOD) {
                    badRoutes.put(ends, route);
                }
            }
        }
        return cut;
    }

    private Map<List<String>, Link> badLinks(Survey survey, long nowMs) {
        Map<List<String>, Link> bad = new HashMap<>(badRoutes);
        List<String> regions = survey.regions();
        for (int i = 0; i < regions.size(); i++) {
            for (String other : regions.subList(i + 1, regions.size())) {
                List<String> ends = List.of(regions.get(i), other);
                Link link = survey.link(regions.get(i), other);
                if (links.computeIfAbsent(ends, _ -> new Sign(LINK_SUSTAIN_MS, 0, nowMs))
                        .observe(link != Link.GOOD, nowMs)) {
                    bad.put(ends, link);
                }
            }
        }
        return bad;
    }

    /** Kafka offers the lead to the most up-to-date voter. If that is no better placed, it resigns in turn. */
    private Optional<String> resignation(Survey survey, Map<NodeConfig, String> suspects, long nowMs) {
        long own = survey.links(self.region(), Link.GOOD);
        List<Long> others = voters.stream()
                .filter(voter -> !voter.equals(self) && survey.vitals().containsKey(voter))
                .filter(voter -> !suspects.containsKey(voter))
                .map(voter -> survey.links(voter.region(), Link.GOOD))
                .toList();
        if (outranked.observe(others.stream().anyMatch(good -> good > own), nowMs)) {
            return Optional.of("another region has more good links");
        }
        // With fewer, every decision would wait for this node anyway.
        boolean replaceable = others.stream().filter(good -> good >= own).count() > voters.size() / 2;
        return Optional.ofNullable(suspects.get(self)).filter(_ -> replaceable);
    }
}
