package dev.tarn.controller.plan;

import java.util.Comparator;
import java.util.Optional;

/** Counts running rebuilds, and admits more within the budget. */
final class Admission {
    private final RebuildBudget budget;
    private int running;

    Admission(RebuildBudget budget) {
        this.budget = budget;
    }

    void countRunning(Line line) {
        line.joining.forEach(target -> count(line, target));
    }

    boolean full() {
        return running >= budget.perRegion();
    }

    boolean admit(Line line, Node target) {
        boolean sourcesBusy = idlestSource(line)
                .filter(source -> source.rebuildsOut >= budget.perSource())
                .isPresent();
        if (full() || target.rebuildsIn >= budget.perTarget() || sourcesBusy) {
            return false;
        }
        line.joining.add(target);
        count(line, target);
        return true;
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
