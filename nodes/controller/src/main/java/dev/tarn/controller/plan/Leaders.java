package dev.tarn.controller.plan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.tarn.protocol.control.States;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Orders the lines of one dataset: the fit before the unfit, and about as many leaders on each server. */
final class Leaders {
    private static final int FIT = 0;

    private final DraftPlacement layout;
    private final int[] led;

    /** Lines that have one leader, and the servers that are fit to be it. */
    private record Lead(List<Line> lines, List<Node> fit) {
        Node leader() {
            return lines.getFirst().replicas.getFirst();
        }
    }

    Leaders(DraftPlacement layout, int nodes) {
        this.layout = layout;
        this.led = new int[nodes];
    }

    void moveUnfitBack() {
        for (Line line : layout.lines) {
            line.replicas.sort(Comparator.comparingInt(node -> unfitness(line, node)));
            if (!line.replicas.isEmpty()) {
                count(line.replicas.getFirst(), 1);
            }
        }
    }

    void balance() {
        Collection<Lead> groups = groups();
        int inBlocks = groups.stream()
                .filter(this::isBlock)
                .mapToInt(block -> block.lines.size())
                .sum();
        boolean scattered = layout.copies == States.FEWEST_REPLICAS && 2 * inBlocks > layout.lines.size();
        List<Lead> leads = leads(groups, scattered);
        boolean inChains = scattered || layout.lines.stream().allMatch(Line::isNew);
        boolean moved = true;
        while (moved) {
            moved = false;
            for (Lead lead : leads) {
                moved |= handOver(lead);
            }
            moved = moved || (inChains && passOn(leads));
        }
    }

    /** The lines that have the same servers, of which the same are fit to lead. */
    private Collection<Lead> groups() {
        Map<List<Set<Node>>, Lead> blocks = new LinkedHashMap<>();
        for (Line line : layout.lines) {
            List<Node> fit = fit(line);
            if (!fit.isEmpty()) {
                blocks.computeIfAbsent(
                                List.of(Set.copyOf(line.replicas), Set.copyOf(fit)),
                                _ -> new Lead(new ArrayList<>(), fit))
                        .lines
                        .add(line);
            }
        }
        return blocks.values();
    }

    /**
     * Each pair of a leader and a follower costs a poll. So a block of a scattered dataset has one leader, though that leaves
     * leads less even. A slice is too large for that, and has few such pairs anyway.
     */
    private List<Lead> leads(Collection<Lead> groups, boolean scattered) {
        List<Lead> leads = new ArrayList<>();
        for (Lead block : groups) {
            if (scattered && isBlock(block)) {
                lead(block, block.leader());
                leads.add(block);
            } else {
                block.lines.forEach(line -> leads.add(new Lead(List.of(line), fit(line))));
            }
        }
        leads.sort(Comparator.comparingInt(lead -> lead.lines.getFirst().partition));
        return leads;
    }

    /** It must not depend on who leads, or leads would be joined and parted for ever. */
    private boolean isBlock(Lead lead) {
        return lead.fit.stream().allMatch(node -> lead.lines.size() * layout.copies <= layout.replicasOn(node));
    }

    private static List<Node> fit(Line line) {
        return line.replicas.stream()
                .filter(node -> unfitness(line, node) == FIT)
                .toList();
    }

    /**
     * Evens leads out between servers that share none, along a chain of servers that each take one and hand on another of the
     * same size. Returns whether it found any chain.
     */
    private boolean passOn(List<Lead> leads) {
        boolean passed = false;
        Map<Integer, List<Lead>> bySize =
                leads.stream().collect(groupingBy(lead -> lead.lines.size(), TreeMap::new, toList()));
        for (List<Lead> alike : bySize.values()) {
            Map<Node, List<Lead>> byLeader =
                    alike.stream().collect(groupingBy(Lead::leader, LinkedHashMap::new, toList()));
            List<Node> busiestFirst = byLeader.keySet().stream()
                    .sorted(Comparator.comparingInt(node -> -led[node.index]))
                    .toList();
            // Where a busier server has searched in vain, or a chain has changed the leads, the others don't search.
            Set<Node> seen = new HashSet<>();
            for (Node from : busiestFirst) {
                passed |= seen.add(from) && passOn(from, byLeader, seen);
            }
        }
        return passed;
    }

    private boolean passOn(Node from, Map<Node, List<Lead>> byLeader, Set<Node> seen) {
        Map<Node, Lead> reachedBy = new HashMap<>();
        Deque<Node> next = new ArrayDeque<>(List.of(from));
        while (!next.isEmpty()) {
            for (Lead lead : byLeader.getOrDefault(next.remove(), List.of())) {
                for (Node node : lead.fit) {
                    if (seen.add(node)) {
                        reachedBy.put(node, lead);
                        next.add(node);
                        if (led[from.index] - led[node.index] > lead.lines.size()) {
                            passAlong(reachedBy, node);
                            return true;
                        }
                    }
                }
            }
        }
        return false;
    }

    private void passAlong(Map<Node, Lead> reachedBy, Node last) {
        Node to = last;
        for (Lead lead = reachedBy.get(to); lead != null; lead = reachedBy.get(to)) {
            Node before = lead.leader();
            lead(lead, to);
            to = before;
        }
    }

    private boolean handOver(Lead lead) {
        Node from = lead.leader();
        Node to = Collections.min(
                lead.fit,
                Comparator.<Node>comparingInt(node -> led[node.index]).thenComparingInt(node -> node.leaders));
        int size = lead.lines.size();
        int gap = led[from.index] - led[to.index];
        if (gap < size || (gap == size && from.leaders - to.leaders <= size)) {
            return false;
        }
        lead(lead, to);
        return true;
    }

    private void lead(Lead lead, Node leader) {
        for (Line line : lead.lines) {
            count(line.replicas.getFirst(), -1);
            count(leader, 1);
            line.replicas.remove(leader);
            line.replicas.addFirst(leader);
        }
    }

    private void count(Node node, int change) {
        led[node.index] += change;
        node.leaders += change;
    }

    private static int unfitness(Line line, Node node) {
        if (line.isNew() || line.serving(node)) {
            // A cold leader holds its followers back, and sessions' reads then crowd on the replica that is ahead.
            return node.host.drained() || (!line.isNew() && node.warming) ? FIT + 1 : FIT;
        }
        return node.up() ? FIT + 2 : FIT + 3;
    }
}
