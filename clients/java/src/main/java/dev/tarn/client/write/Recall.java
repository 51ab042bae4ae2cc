package dev.tarn.client.write;

import dev.tarn.log.Log;
import dev.tarn.log.StreamMarks;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Takes a batch out of the log's further attempts once its caller has gone. Thread-safe. */
final class Recall {
    private final Supplier<Optional<TarnException>> refusal;
    private final @Nullable RemoteCaller caller;
    private final Dataset dataset;
    private volatile boolean recalled;

    Recall(Supplier<Optional<TarnException>> refusal, @Nullable RemoteCaller caller, Dataset dataset) {
        this.caller = caller;
        this.refusal = refusal;
        this.dataset = dataset;
    }

    Log.Ends around(Log.Ends ends) {
        return new Log.Ends() {
            @Override
            public void ended(int index, long offset, @Nullable Throwable failure) {
                ends.ended(index, offset, failure == null && recalled ? unknown() : failure);
            }

            @Override
            public boolean mayBeGivenUp() {
                return true;
            }

            @Override
            public long doubtMs() {
                return recalled || caller == null ? 0 : caller.doubtMs();
            }

            @Override
            public Optional<byte[]> standIn() {
                if (!recalled && refusal.get().isEmpty()) {
                    return Optional.empty();
                }
                recalled = true;
                return Optional.of(StreamMarks.heartbeat(dataset));
            }
        };
    }

    /** The log answers alike whether it has saved the stand-in or an earlier attempt. */
    private static TarnException unknown() {
        return TarnException.remote(
                ErrorCode.OUTCOME_UNKNOWN,
                "The write may or may not be saved. It was given up, since its caller no longer seemed to wait");
    }
}
