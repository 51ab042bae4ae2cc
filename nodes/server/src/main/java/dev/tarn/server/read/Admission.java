package dev.tarn.server.read;

import dev.tarn.net.Turns;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.get.Priority;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.get.ShedException;
import dev.tarn.protocol.get.Shedder;
import dev.tarn.protocol.runtime.Loop;
import org.jspecify.annotations.Nullable;

/** Decides which gets one thread answers: by its queue, by their dataset's quota, and by their prefix. */
final class Admission {
    private final Shedder shedder = new Shedder();
    private final HotPrefix hotPrefix = new HotPrefix(() -> Turns.ofThisThread().waitedNanos());
    private final Shares shares = new Shares();
    private final Quotas quotas;
    private final ReadMeters meters;
    private final Loop clock;

    Admission(Quotas quotas, ReadMeters meters, Loop clock) {
        this.quotas = quotas;
        this.meters = meters;
        this.clock = clock;
    }

    /**
     * Throws a {@link ShedException}, or returns what the reply is to say of the server's load, if anything.
     *
     * @param prefix as for {@link HotPrefix}
     */
    @Nullable
    LoadReport admit(RequestCodec request, Dataset dataset, long prefix, long nowMs) {
        Turns turns = Turns.ofThisThread();
        int priority = Math.max(0, request.priority());
        int quotaCutoff = quotas.cutoff(dataset, clock);
        boolean popular = hotPrefix.isPopular(prefix);
        int relief = shares.relief(
                popular ? prefix : dataset.getId(), request.count(), request.priority(), shedder.cutoff(), nowMs);
        String refusal = null;
        if (priority < quotaCutoff) {
            refusal = "The dataset is over its read quota";
        } else if (!hotPrefix.admit(prefix, request.count(), priority, nowMs)) {
            refusal = "These keys' prefix is read so often that it holds up other reads, so it is limited";
        } else if (!shedder.admit(
                request.priority(),
                relief,
                request.timeoutMs(),
                turns.queuedNanos(),
                turns.workedNanos(),
                turns.nowNanos())) {
            refusal = "The server has more reads than it can finish";
        }
        int queueCutoff = Math.max(0, shedder.cutoff() - relief);
        int generalCutoff = Math.max(quotaCutoff, popular ? 0 : queueCutoff);
        int cutoff = Math.max(quotaCutoff, hotPrefix.cutoff(prefix, queueCutoff, nowMs));
        if (refusal != null) {
            meters.shed.increment();
            throw new ShedException(refusal, cutoff, cutoff > generalCutoff);
        }
        boolean busy = cutoff > 0 || turns.queuedNanos() > Shedder.TARGET_NANOS;
        if (request.priority() == Priority.NONE || !(busy || request.traced())) {
            return null;
        }
        return new LoadReport(
                cutoff, cutoff > generalCutoff, turns.waitedNanos(), request.traced() ? meters::nanoTime : () -> 0);
    }
}
