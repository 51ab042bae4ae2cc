package dev.tarn.gateway.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Scores;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.GetDocument;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.KeyCodec;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request for scores. Fields take a second read of the same version, so that servers send only those of the best keys.
 *
 * @param keys for a {@link View.Rows}, the one prefix
 * @param topK null for all scores, in the order of the keys
 */
record ScoreCall(
        Datasets datasets,
        String dataset,
        List<JsonNode> keys,
        View view,
        @Nullable Integer topK,
        @Nullable List<String> fields,
        boolean quotesLongs,
        ReadOptions options) {
    private static final int TRIES = 3;

    CompletableFuture<Json.Content> run() {
        return run(TRIES);
    }

    private CompletableFuture<Json.Content> run(int tries) {
        if (tries == 0) {
            throw new TarnException(
                    ErrorCode.UNAVAILABLE, "The version kept changing between the scores and the fields");
        }
        AtomicReference<List<byte[]>> encoded = new AtomicReference<>(List.of());
        return datasets.read(
                        dataset,
                        codec -> encoded.updateAndGet(
                                _ -> HttpCalls.each(isList() ? "prefix" : "keys", keys, codec::fromJson)),
                        view,
                        options)
                .thenCompose(result ->
                        withFields(result, isList() ? result.listedKeys() : requireNonNull(encoded.get()), tries));
    }

    private boolean isList() {
        return view instanceof View.Rows;
    }

    private CompletableFuture<Json.Content> withFields(ReadResult<byte[]> result, List<byte[]> encoded, int tries) {
        Scores scores = Scores.of(result, encoded);
        List<Scores.Ranked> top = topK == null ? null : scores.top(topK);
        if (fields == null) {
            return completedFuture(out -> write(result, scores, top, null, out));
        }
        List<byte[]> wanted = top == null
                ? encoded
                : top.stream().map(ranked -> encoded.get(ranked.index())).toList();
        return GetDocument.read(datasets, dataset, _ -> wanted, fields, options, quotesLongs)
                .thenCompose(values -> {
                    ReadResult<byte[]> second = values.result();
                    if (!wanted.isEmpty()
                            && (second.version() != result.version()
                                    || second.dataset().getId()
                                            != result.dataset().getId())) {
                        return run(tries - 1);
                    }
                    ReadResult<byte[]> staler = wanted.isEmpty()
                            ? result
                            : new ReadResult<>(
                                    result.values(),
                                    result.version(),
                                    Math.max(result.lagMs(), second.lagMs()),
                                    Math.max(result.streamLagMs(), second.streamLagMs()),
                                    result.dataset(),
                                    result.label(),
                                    result.listedKeys());
                    return completedFuture(out -> write(staler, scores, top, values, out));
                });
    }

    private void write(
            ReadResult<byte[]> result,
            Scores scores,
            @Nullable List<Scores.Ranked> top,
            @Nullable GetDocument values,
            JsonGenerator out)
            throws IOException {
        GetDocument.start(result, options, out);
        if (top == null && isList()) {
            out.writeFieldName("keys");
            GetDocument.writeKeys(result, quotesLongs, out);
        }
        if (top == null) {
            out.writeObjectField("scores", scores.values());
        } else {
            out.writeArrayFieldStart("top");
            for (Scores.Ranked ranked : top) {
                out.writeStartObject();
                out.writeFieldName("key");
                if (isList()) {
                    KeyCodec codec = DatasetCodec.of(result.dataset()).keys();
                    GetDocument.writeKey(codec.toJson(result.listedKeys().get(ranked.index())), quotesLongs, out);
                } else {
                    out.writeObject(keys.get(ranked.index()));
                }
                out.writeNumberField("index", ranked.index());
                out.writeNumberField("score", ranked.score());
                out.writeEndObject();
            }
            out.writeEndArray();
        }
        if (values != null) {
            values.writeValues(out);
        }
        out.writeEndObject();
    }
}
