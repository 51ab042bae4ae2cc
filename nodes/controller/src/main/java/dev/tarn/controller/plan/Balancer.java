package dev.tarn.controller.plan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Moves sound replicas of one dataset: out of a shared zone, and from the fullest servers to the emptiest. */
final class Balancer {
    private final DraftPlacement layout;
    private final RebuildAdmission admission;

    Balancer(DraftPlacement layout, RebuildAdmission admission) {
        this.layout = layout;
        this.admission = admission;
    }

    /** @param zones how many zones have a server that takes replicas */
    void spreadOverZones(int zones) {
        for (Line line : layout.lines) {
            Optional<Node> crowded = line.goal.stream()
                    .filter(node -> line.zoneMates(node, node) > 0)
                    .max(layout::compareLoad);
            boolean zoneToSpare = crowded.isPresent()
                    && line.goal.stream().map(node -> node.zone).distinct().count() < zones;
            if (zoneToSpare && line.settled()) {
                Node from = crowded.get();
                Node to = layout.bestTarget(line, from);
                if (to != null && line.zoneMates(to, from) == 0) {
                    move(line, from, to);
                }
            }
        }
    }

    /** Always takes from the fullest server, so that none gives up a replica and then needs one back. */
    void evenOut() {
        Map<Node, List<Line>> held = new LinkedHashMap<>();
        for (Line line : layout.lines) {
            line.goal.stream()
                    .filter(Node::takesReplicas)
                    .forEach(node ->
                            held.computeIfAbsent(node, _ -> new ArrayList<>()).add(line));
        }
        Set<Node> sorted = new HashSet<>();
        Node lightest = layout.lightest();
        while (lightest != null && !held.isEmpty() && !admission.full()) {
            Node emptiest = lightest;
            held.keySet().removeIf(node -> !layout.worthCopying(node, emptiest));
            Optional<Node> fullest = held.keySet().stream().max(layout::compareLoad);
            if (fullest.isEmpty()) {
                return;
            }
            if (sorted.add(fullest.get())) {
                held.computeIfPresent(fullest.get(), (_, lines) -> strayFirst(lines));
            }
            switch (shed(fullest.get(), held.getOrDefault(fullest.get(), List.of()), emptiest)) {
                case MOVED -> lightest = layout.lightest();
                case STUCK -> held.remove(fullest.get());
                case LATER -> held.clear();
            }
        }
    }

    /** Those first whose servers have fewest others in common, so that slices and blocks stay whole, or become so again. */
    private static List<Line> strayFirst(List<Line> lines) {
        return lines.stream()
                .collect(groupingBy(line -> Set.copyOf(line.goal), LinkedHashMap::new, toList()))
                .values()
                .stream()
                .sorted(Comparator.comparingInt(List::size))
                .flatMap(List::stream)
                .toList();
    }

    private enum Result {
        MOVED,
        /** Its best move is of a partition that is busy now. */
        LATER,
        STUCK
    }

    private Result shed(Node from, List<Line> lines, Node emptiest) {
        Line bestLine = null;
        Node bestTarget = null;
        boolean bestSettled = false;
        for (Line line : lines) {
            Node to = line.goal.contains(from) ? layout.betterTarget(line, from) : null;
            if (to == null || !layout.worthCopying(from, to)) {
                continue;
            }
            int gain = bestTarget == null ? 1 : layout.replicasOn(bestTarget) - layout.replicasOn(to);
            if (gain > 0 || (gain == 0 && !bestSettled)) {
                bestLine = line;
                bestTarget = to;
                bestSettled = line.settled();
            }
            if (bestSettled && layout.compareLoad(to, emptiest) <= 0) {
                break;
            }
        }
        if (bestLine == null || bestTarget == null) {
            return Result.STUCK;
        }
        if (!bestSettled) {
            return Result.LATER;
        }
        move(bestLine, from, bestTarget);
        return Result.MOVED;
    }

    private void move(Line line, Node from, Node to) {
        layout.move(line, from, to);
        if (line.isNew()) {
            line.replicas.set(line.replicas.indexOf(from), to);
        } else if (admission.admit(line, to)) {
            line.leaving = from;
        }
    }
}
