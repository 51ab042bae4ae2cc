package dev.tarn.server.read;

import dev.tarn.protocol.runtime.Loop;
import dev.tarn.server.replica.Catalog;
import dev.tarn.server.replica.DatasetView;
import dev.tarn.server.replica.Replica;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads that wait a moment for this server to catch up with their session. Its state is on the server's loop. */
final class WaitingReads {
    private final Catalog catalog;
    private final Loop loop;
    private final Set<Waiter> waiters = new LinkedHashSet<>();

    /** @param positions by partition */
    record Goal(long datasetId, long version, Map<Integer, Long> positions) {}

    WaitingReads(Catalog catalog, Loop loop) {
        this.catalog = catalog;
        this.loop = loop;
        catalog.onChange(() -> waiters.removeIf(Waiter::resumeIfReached));
    }

    /** Resumes once, when the goal is reached or the time is up. Any thread may call. */
    void add(Goal goal, long waitMs, Runnable resume) {
        loop.execute(() -> {
            Waiter waiter = new Waiter(goal, resume);
            if (!waiter.resumeIfReached()) {
                waiters.add(waiter);
                waiter.timer = loop.schedule(waitMs, () -> {
                    if (waiters.remove(waiter)) {
                        resume.run();
                    }
                });
            }
        });
    }

    private boolean reached(Goal goal) {
        DatasetView dataset = catalog.dataset(goal.datasetId());
        if (dataset == null) {
            return true;
        }
        return dataset.currentVersion() >= goal.version()
                && goal.positions().entrySet().stream().allMatch(wanted -> {
                    Replica replica = dataset.replica(wanted.getKey());
                    return replica == null || replica.stream().state().position() >= wanted.getValue();
                });
    }

    private final class Waiter {
        private final Goal goal;
        private final Runnable resume;
        private Loop.@Nullable Timer timer;

        Waiter(Goal goal, Runnable resume) {
            this.goal = goal;
            this.resume = resume;
        }

        boolean resumeIfReached() {
            if (!reached(goal)) {
                return false;
            }
            if (timer != null) {
                timer.cancel();
            }
            resume.run();
            return true;
        }
    }
}
