package dev.tarn.client.write;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tarn.client.Lifetime;
import dev.tarn.client.control.ControlView;
import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Generations;
import dev.tarn.protocol.control.States;
import dev.tarn.protocol.runtime.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Makes sure that a writer knows of every loss that was accepted before its write. The log uses offsets again after one,
 * and only the acceptance's version tells the write's position from that of a server which still has the lost records.
 *
 * <p>A recent control state has heard of all. With an older one, as while the controllers are down, the log is asked.
 */
final class LossNews {
    /** Writes to a partition within this time share one question. */
    private static final int GATHER_MS = 10;

    private record Place(long datasetId, int partition) {}

    private final Loop loop;
    private final Log log;
    private final ControlView control;
    private final Lifetime lifetime;
    private final Map<Place, CompletableFuture<Long>> gathering = new HashMap<>();

    LossNews(Loop loop, Log log, ControlView control, Lifetime lifetime) {
        this.loop = loop;
        this.log = log;
        this.control = control;
        this.lifetime = lifetime;
    }

    /** The lowest version at which a write that has just been saved may be read. Fails with OUTCOME_UNKNOWN. */
    CompletableFuture<Long> versionFloor(Dataset dataset, int partition, long position) {
        Dataset now = latest(dataset);
        if (now.getLossUnmarked()
                || Generations.position(now, partition, Generations.ownOffset(position)) != position) {
            return CompletableFuture.failedFuture(new TarnException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The log took the write while a loss was being accepted, so it is not part of the session"));
        }
        boolean recent = control.follower.freshness().asOfMs() > loop.nowMs() - States.LOSS_NEWS_MS;
        if (recent) {
            return completedFuture(latest(dataset).getLossVersion());
        }
        return nextQuestion(dataset, partition).exceptionally(failure -> {
            throw new TarnException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The log took the write, but it is not part of the session. This client's control state is old, and"
                            + " the log did not confirm it: "
                            + TarnException.from(failure).getMessage(),
                    failure);
        });
    }

    private synchronized CompletableFuture<Long> nextQuestion(Dataset dataset, int partition) {
        return gathering.computeIfAbsent(new Place(dataset.getId(), partition), place -> {
            CompletableFuture<Long> answer = lifetime.bound(new CompletableFuture<>());
            loop.schedule(GATHER_MS, () -> ask(place, latest(dataset), answer));
            return answer;
        });
    }

    private void ask(Place place, Dataset known, CompletableFuture<Long> answer) {
        synchronized (this) {
            gathering.remove(place);
        }
        var unused = log.append(Topic.stream(known), place.partition(), StreamMarks.checkLosses(known))
                .handle((offset, failure) -> failure == null
                        ? answer.complete(known.getLossVersion())
                        : answer.completeExceptionally(failure));
    }

    private Dataset latest(Dataset dataset) {
        Dataset named = control.state().getDatasetsOrDefault(dataset.getSpec().getName(), dataset);
        return named.getId() == dataset.getId() ? named : dataset;
    }
}
