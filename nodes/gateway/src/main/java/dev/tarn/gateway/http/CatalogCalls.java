package dev.tarn.gateway.http;

import static io.netty.handler.codec.http.HttpResponseStatus.NOT_FOUND;
import static io.netty.handler.codec.http.HttpResponseStatus.OK;
import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_FAILED;
import static io.netty.handler.codec.http.HttpResponseStatus.PRECONDITION_REQUIRED;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.CharMatcher;
import dev.tarn.client.OutdatedRevisionException;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.Management;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.SetSettings;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.rules.DatasetSettings;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.protocol.rules.Revisions;
import dev.tarn.records.Json;
import dev.tarn.security.Caller;
import dev.tarn.security.Right;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The HTTP calls on a dataset as a whole. A request may have been held up while its caller timed out and went on, so one
 * that could undo another names the {@link Revisions revision} that its caller read.
 *
 * @param ifMatch the request's header of that name
 */
record CatalogCalls(
        Management catalog,
        Datasets datasets,
        Caller caller,
        CallerSocket peer,
        @Nullable String ifMatch) {
    /** Avro allows comments in a schema. */
    private static final ObjectMapper SCHEMAS = new ObjectMapper().enable(JsonParser.Feature.ALLOW_COMMENTS);

    /** For which a proxy or the network may have held a request. */
    private static final Duration LONGEST_HOLD = Duration.ofMinutes(10);

    /** Even a name without a dataset has a revision. */
    CompletableFuture<HttpReply> describe(String name) {
        caller.require(Right.READ, name);
        return catalog.currentState().thenApply(state -> {
            Dataset dataset = state.getDatasetsMap().get(name);
            String revision = Revisions.of(state, name);
            byte[] body = Json.write(out -> {
                out.writeStartObject();
                out.writeStringField("revision", revision);
                if (dataset == null) {
                    HttpReply.writeError(ErrorCode.NOT_FOUND.name(), "There is no dataset named " + name, out);
                } else {
                    writeDefinition(name, dataset, out);
                }
                out.writeEndObject();
            });
            String headers = "etag: \"" + revision + "\"\r\ncache-control: no-store\r\n";
            return new HttpReply(dataset == null ? NOT_FOUND : OK, headers, Unpooled.wrappedBuffer(body));
        });
    }

    CompletableFuture<Json.Content> define(String dataset, JsonNode json) {
        caller.require(Right.ADMIN, dataset);
        JsonObject body = new JsonObject(
                json,
                JsonSettings.membersAnd("key", "bytes", "schema", "partitions", "order_by", "place_by", "ttl_ms"));
        List<String> key = body.has("key") ? body.texts("key") : List.of();
        if (body.flag("bytes") != key.isEmpty()) {
            throw Inputs.invalid("Give either \"key\" with its columns, or \"bytes\": true");
        }
        DatasetSpec spec = withSettings(body, DatasetSpec.newBuilder().setName(dataset))
                .addAllKeyColumns(key)
                .setPlacingColumns(body.has("place_by") ? KeyPlacement.columns(key, body.texts("place_by")) : 0)
                .setPartitions(body.has("partitions") ? body.count("partitions") : 0)
                .setOrderBy(body.has("order_by") ? body.text("order_by") : "")
                .build();
        String schema = body.has("schema") ? body.get("schema").toString() : null;
        String revision = ifMatch != null ? revision(ifMatch) : Revisions.absentFrom(catalog.offsetAt(sentNanos()));
        return change(
                        dataset,
                        () -> requireSameSettings(dataset, body)
                                .thenCompose(_ -> catalog.define(spec, schema, revision))
                                // Another caller may have created it in between.
                                .thenAccept(defined -> requireSameSettings(defined, body)))
                .thenApply(done -> member("dataset", dataset));
    }

    /** Without a revision a PUT may only create, and only if the name has lost no dataset since this time. */
    private long sentNanos() {
        return peer.heardNanos() - (peer.hasDeadline() ? 0 : LONGEST_HOLD.toNanos());
    }

    CompletableFuture<Json.Content> set(String dataset, JsonNode json) {
        caller.require(Right.ADMIN, dataset);
        SetSettings settings = JsonSettings.parse(new JsonObject(json, JsonSettings.membersAnd()), dataset);
        String revision = ifMatch != null ? revision(ifMatch) : "";
        return change(dataset, () -> catalog.set(dataset, settings, revision))
                .thenApply(done -> member("dataset", dataset));
    }

    private static DatasetSpec.Builder withSettings(JsonObject body, DatasetSpec.Builder spec) {
        return DatasetSettings.apply(
                JsonSettings.parse(body, spec.getName()),
                body.has("ttl_ms") ? spec.setTtlMs(body.millis("ttl_ms")) : spec);
    }

    /** A definition sets them only for a new dataset, and must not seem to have changed them. */
    private CompletableFuture<?> requireSameSettings(String dataset, JsonObject body) {
        if (!givesSettings(body)) {
            return CompletableFuture.completedFuture(true);
        }
        return catalog.currentState()
                .thenAccept(state -> Optional.ofNullable(state.getDatasetsMap().get(dataset))
                        .ifPresent(found -> requireSameSettings(found, body)));
    }

    private static void requireSameSettings(Dataset found, JsonObject body) {
        DatasetSpec spec = found.getSpec();
        if (givesSettings(body) && !withSettings(body, spec.toBuilder()).build().equals(spec)) {
            throw new TarnException(
                    ErrorCode.CONFLICT,
                    "Dataset " + spec.getName() + " has other settings. Change them with POST /v1/datasets/"
                            + spec.getName() + "/settings. The time to live can't change");
        }
    }

    private static boolean givesSettings(JsonObject body) {
        return Arrays.stream(JsonSettings.membersAnd("ttl_ms")).anyMatch(body::has);
    }

    CompletableFuture<Json.Content> delete(String dataset, JsonNode json) {
        caller.require(Right.ADMIN, dataset);
        if (!new JsonObject(json, "confirm").flag("confirm")) {
            throw Inputs.invalid("To delete the dataset and all its data for good, send {\"confirm\": true}");
        }
        // No dataset has this one.
        String revision = ifMatch != null ? revision(ifMatch) : "";
        return change(dataset, () -> catalog.delete(dataset, revision)).thenApply(done -> member("deleted", dataset));
    }

    CompletableFuture<Json.Content> cut(String dataset, JsonNode json) {
        caller.require(Right.WRITE, dataset);
        var _ = new JsonObject(json);
        return catalog.cut(dataset).thenApply(cut -> member("cut", cut));
    }

    private CompletableFuture<?> change(String dataset, Supplier<CompletableFuture<?>> change) {
        return change.get().exceptionally(thrown -> {
            TarnException failure = TarnException.from(thrown);
            throw failure instanceof OutdatedRevisionException ? refusal(dataset) : failure;
        });
    }

    private TarnException refusal(String dataset) {
        String wayOn = " GET /v1/datasets/" + dataset + ", and send its ETag as If-Match";
        if (ifMatch != null) {
            return new HttpReply.Refusal(
                    PRECONDITION_FAILED,
                    "REVISION_OUTDATED",
                    Revisions.outdated(dataset) + ". If the change is still wanted," + wayOn);
        }
        if (datasets.known(dataset).getId() != 0) {
            return required(
                    "Deleting or changing a dataset needs its revision, so that a late request can't undo a newer one."
                            + wayOn);
        }
        return catalog.mayHaveBeenDeleted(dataset, peer.heardNanos())
                ? new TarnException(
                        ErrorCode.CONFLICT,
                        "Dataset " + dataset + " may have been deleted after this request reached the gateway."
                                + " If it is still wanted," + wayOn)
                : required("A dataset named " + dataset
                        + " may have been deleted lately, and this request may be older than that."
                        + " To create it again," + wayOn);
    }

    private static TarnException required(String message) {
        return new HttpReply.Refusal(PRECONDITION_REQUIRED, "REVISION_REQUIRED", message);
    }

    /** A proxy that compresses marks an ETag as weak. */
    private static String revision(String ifMatch) {
        String tag = CharMatcher.is('"').trimFrom(ifMatch.replaceFirst("^W/", ""));
        if (!tag.matches("[0-9a-z-]+")) {
            throw Inputs.invalid("If-Match takes one ETag of the dataset, not " + Inputs.quote(ifMatch));
        }
        return tag;
    }

    /** With the members of a PUT. */
    private static void writeDefinition(String name, Dataset dataset, JsonGenerator out) throws IOException {
        DatasetSpec spec = dataset.getSpec();
        out.writeStringField("dataset", name);
        if (spec.getKeyColumnsCount() == 0) {
            out.writeBooleanField("bytes", true);
        } else {
            out.writeObjectField("key", spec.getKeyColumnsList());
        }
        out.writeNumberField("partitions", Partitions.read(dataset));
        if (spec.getPlacingColumns() != 0) {
            out.writeObjectField("place_by", spec.getKeyColumnsList().subList(0, spec.getPlacingColumns()));
        }
        if (!spec.getOrderBy().isEmpty()) {
            out.writeStringField("order_by", spec.getOrderBy());
        }
        JsonSettings.write(spec, out);
        int shown = PushSchemas.newestShown(dataset);
        if (shown > 0) {
            out.writeFieldName("schema");
            out.writeTree(SCHEMAS.readTree(dataset.getSchemas(shown - 1)));
        }
    }

    private static Json.Content member(String name, String text) {
        return out -> {
            out.writeStartObject();
            out.writeStringField(name, text);
            out.writeEndObject();
        };
    }
}
