package dev.tarn.gateway.http;

import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Changes;
import dev.tarn.gateway.connection.ReplyBuffer;
import dev.tarn.gateway.datasets.ChangesDocument;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * One HTTP call for changes. Rows can be many times as large in JSON as they are stored, so an answer that turns out too large is dropped
 * and a smaller one is fetched. Its steps come one after another, on any thread.
 */
final class ChangesCall {
    /** No further row is written past this. */
    private static final int ANSWER_BYTES = 16 << 20;

    /** The answer has been dropped, and {@link #fetch} will now get a smaller one. */
    static final class Cut extends TarnException {
        private static final long serialVersionUID = 1;

        Cut() {
            super(ErrorCode.OVERLOADED, "The answer is too large");
        }
    }

    private final Datasets datasets;
    private final String dataset;
    private final boolean quotesLongs;
    private ChangeOptions options;
    private int rowsWritten;

    ChangesCall(Datasets datasets, String dataset, ChangeOptions options, boolean quotesLongs) {
        this.datasets = datasets;
        this.dataset = dataset;
        this.options = options;
        this.quotesLongs = quotesLongs;
    }

    CompletableFuture<Changes> fetch() {
        ChangeOptions asked = options;
        // A repeat may hold room for its reply, which must not lie idle.
        options = options.withWait(Duration.ZERO);
        return datasets.changes(dataset, asked);
    }

    /** Throws {@link Cut} if the answer is too large and there is a smaller one. */
    void write(Changes changes, ReplyBuffer out) {
        ChangesDocument document = new ChangesDocument(changes, quotesLongs);
        try {
            Json.write(
                    json -> document.writeTo(json, row -> {
                        rowsWritten = row;
                        if (out.size() > ANSWER_BYTES) {
                            cutIfPossible(changes);
                        }
                        return true;
                    }),
                    out);
        } catch (TarnException e) {
            if (e.code() != ErrorCode.TOO_LARGE) {
                throw e;
            }
            if (changes.rows().size() != 1) {
                cutIfPossible(changes);
                throw e;
            }
            out.truncate(0);
            Json.write(json -> document.writeTo(json, _ -> false), out);
        }
    }

    private void cutIfPossible(Changes changes) {
        // Even if the first row didn't fit, it may be the only large one.
        changes.smaller((rowsWritten + 1.0) / Math.max(1, changes.rows().size()))
                .ifPresent(token -> {
                    options = ChangeOptions.after(token).withTimeout(options.timeout());
                    throw new Cut();
                });
    }
}
