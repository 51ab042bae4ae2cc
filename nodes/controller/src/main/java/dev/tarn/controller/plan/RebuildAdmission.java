package dev.tarn.controller.plan;

import dev.tarn.controller.plan.Readiness.Standing;
import java.util.Comparator;
import java.util.Optional;

/** Counts running rebuilds, and admits more within the budget. */
final class RebuildAdmission {
    private final RebuildBudget budget;
    private int running;

    RebuildAdmission(RebuildBudget budget) {
        this.budget = budget;
    }

    /** A server that is back with an empty disk copies without being admitted, but takes its share all the same. */
    void countRunning(Line line) {
        line.joining.stream()
                .filter(target -> line.goal.contains(target) && !line.hasCopied(target))
                .forEach(target -> count(line, target));
        for (Node replica : line.replicas) {
            if (line.is(replica, Standing.LOADING) && line.servingCount() > 0) {
                count(line, replica);
            }
        }
    }

    boolean full() {
        return running >= budget.perRegion();
    }

    boolean admit(Line line, Node target) {
        boolean admitted = !full() && hasRoom(line, target);
        if (admitted) {
            start(line, target);
        }
        return admitted;
    }

    /** Half a trade would be undone for the sake of balance, so its two copies start together. New partitions need none. */
    boolean admitsTrade(Line line, Node target, Line otherLine, Node otherTarget) {
        return (line.isNew() && otherLine.isNew())
                || (running < budget.perRegion() - 1 && hasRoom(line, target) && hasRoom(otherLine, otherTarget));
    }

    /** Makes one half of an admitted trade. */
    void trade(Line line, Node from, Node to) {
        line.layout.move(line, from, to);
        if (line.isNew()) {
            line.replicas.set(line.replicas.indexOf(from), to);
        } else {
            start(line, to);
            line.leaving = from;
        }
    }

    private void start(Line line, Node target) {
        line.joining.add(target);
        count(line, target);
    }

    private boolean hasRoom(Line line, Node target) {
        boolean sourcesBusy = idlestSource(line)
                .filter(source -> source.rebuildsOut >= limit(line, source, budget.perSource()))
                .isPresent();
        return !sourcesBusy && target.rebuildsIn < limit(line, target, budget.perTarget());
    }

    /** A partition that is down to one replica can't wait for a server's strain to pass. */
    private int limit(Line line, Node node, int usual) {
        return node.strained && line.servingCount() > 1 ? Math.min(usual, budget.perStrainedServer()) : usual;
    }

    private void count(Line line, Node target) {
        running++;
        target.rebuildsIn++;
        idlestSource(line).ifPresent(source -> source.rebuildsOut++);
    }

    /** With none, the copy comes from another region or from the log. */
    private static Optional<Node> idlestSource(Line line) {
        return line.replicas.stream().filter(line::serving).min(Comparator.comparingInt(node -> node.rebuildsOut));
    }
}
