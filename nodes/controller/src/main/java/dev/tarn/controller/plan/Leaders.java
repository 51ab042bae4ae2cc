package dev.tarn.controller.plan;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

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
        List<Lead> leads = leads();
        boolean moved = true;
        while (moved) {
            moved = false;
            for (Lead lead : leads) {
                moved |= handOver(lead);
            }
        }
        if (layout.lines.stream().allMatch(Line::isNew)) {
            Multimap<Node, Lead> byServer = ArrayListMultimap.create();
            leads.forEach(lead -> lead.fit.forEach(node -> byServer.put(node, lead)));
            int fewest = byServer.keySet().stream()
                    .mapToInt(node -> led[node.index])
                    .min()
                    .orElse(0);
            leads.forEach(lead -> passOn(lead, fewest, byServer));
        }
    }

    /**
     * Each pair of a leader and a follower costs a poll. So a block of a scattered dataset has one leader, though that leaves
     * leads less even. A slice is too large for that, and has few such pairs anyway.
     */
    private List<Lead> leads() {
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
        int inBlocks = blocks.values().stream()
                .filter(this::isBlock)
                .mapToInt(block -> block.lines.size())
                .sum();
        boolean scattered = layout.copies == States.FEWEST_REPLICAS && 2 * inBlocks > layout.lines.size();
        List<Lead> leads = new ArrayList<>();
        for (Lead block : blocks.values()) {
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
     * Between slices, leads can be evened out only through a server that is in both: it takes this lead, and hands one
     * of its own to a third.
     */
    private void passOn(Lead lead, int fewest, Multimap<Node, Lead> byServer) {
        for (Node middle : lead.fit) {
            Node from = lead.leader();
            if (led[from.index] > fewest + lead.lines.size() && led[from.index] > led[middle.index]) {
                lead(lead, middle);
                boolean passed = byServer.get(middle).stream()
                        .filter(other -> !other.equals(lead) && other.leader().equals(middle))
                        .anyMatch(this::handOver);
                if (!passed) {
                    lead(lead, from);
                }
            }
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
