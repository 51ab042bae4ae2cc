package dev.tarn.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import dev.tarn.client.ChangeOptions;
import dev.tarn.client.Listing;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadTrace;
import dev.tarn.client.Session;
import dev.tarn.client.SessionByDataset;
import dev.tarn.client.Together;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.connection.ReplyRoom;
import dev.tarn.gateway.connection.WriteEncodings;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.GetDocument;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import dev.tarn.records.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The HTTP calls that read and write, from the body of a request to the content of its answer. */
public record HttpCalls(Datasets datasets) {
    /** A read's own members, and those that every read takes. */
    private static JsonObject readBody(JsonNode json, String... own) {
        String[] common = {"fields", "longs", "timeout_ms", "trace", "push", "version", "label", "session"};
        return new JsonObject(json, ObjectArrays.concat(own, common, String.class));
    }

    CompletableFuture<GetDocument> get(String dataset, JsonNode json) {
        JsonObject body = readBody(json, "keys");
        ReadOptions options = options(body);
        return traced(options, prepareGet(dataset, body).apply(options));
    }

    CompletableFuture<GetDocument> list(String dataset, JsonNode json) {
        JsonObject body = readBody(json, "prefix", "order_by", "limit");
        ReadOptions options = options(body);
        return traced(options, prepareList(dataset, body).apply(options));
    }

    ChangesCall changes(String dataset, JsonNode json) {
        JsonObject body = new JsonObject(json, "from", "part", "wait_ms", "timeout_ms", "longs");
        ChangeOptions options = ChangeOptions.after(body.textOrNull("from"));
        if (body.has("part")) {
            List<JsonNode> part = body.array("part");
            if (part.size() != 2 || !part.stream().allMatch(JsonNode::isInt)) {
                throw Inputs.invalid("\"part\" must be two whole numbers, such as [3, 16] for the fourth of 16 parts");
            }
            options =
                    options.withPart(part.getFirst().intValue(), part.getLast().intValue());
        }
        if (body.has("wait_ms")) {
            options = options.withWait(Duration.ofMillis(body.count("wait_ms")));
        }
        if (body.has("timeout_ms")) {
            options = options.withTimeout(Duration.ofMillis(body.count("timeout_ms")));
        }
        return new ChangesCall(datasets, dataset, options, quotesLongs(body));
    }

    /** Reads several datasets side by side, and those of a group at one version. One failure fails them all. */
    CompletableFuture<List<GetDocument>> getSeveral(JsonNode json) {
        List<JsonNode> items = new JsonObject(json, "gets").array("gets");
        Inputs.checkDatasets(items.size());
        Limits.check(
                "The number of keys in all gets",
                items.stream().mapToLong(HttpCalls::mostKeys).sum(),
                Inputs.KEYS_IN_ALL_GETS);
        Together call = datasets.together();
        List<Supplier<CompletableFuture<GetDocument>>> gets = each("gets", items, item -> {
            boolean lists = item.hasNonNull("prefix");
            JsonObject body = lists
                    ? readBody(item, "dataset", "prefix", "order_by", "limit")
                    : readBody(item, "dataset", "keys");
            String dataset = body.text("dataset");
            Function<ReadOptions, CompletableFuture<GetDocument>> get =
                    lists ? prepareList(dataset, body) : prepareGet(dataset, body);
            ReadOptions options = options(body);
            return () -> call.add(dataset, options, given -> traced(given, get.apply(given)));
        });
        List<CompletableFuture<GetDocument>> sent =
                gets.stream().map(Supplier::get).toList();
        return call.send()
                .thenApply(done -> sent.stream().map(CompletableFuture::join).toList());
    }

    /** A list counts as its limit, or as the most rows that a prefix may have. */
    private static long mostKeys(JsonNode get) {
        return get.hasNonNull("prefix")
                ? Math.clamp(get.path("limit").asLong(Limits.KEYS_PER_REQUEST), 1, Limits.KEYS_PER_REQUEST)
                : get.path("keys").size();
    }

    CompletableFuture<Json.Content> score(String dataset, JsonNode json) {
        JsonObject body = readBody(json, "prefix", "keys", "field", "query", "metric", "top_k");
        if (body.has("keys") && body.has("prefix")) {
            throw Inputs.invalid("Give \"keys\" or \"prefix\", not both");
        }
        List<JsonNode> keys = body.has("prefix") ? List.of(body.get("prefix")) : body.array("keys");
        View view =
                Inputs.score(body.text("field"), body.has("metric") ? body.text("metric") : "dot", body.get("query"));
        Integer topK = body.has("top_k") ? body.count("top_k") : null;
        if (body.has("prefix")) {
            view = (topK == null ? Listing.ALL : Listing.ALL.limit(topK)).of(view);
        }
        ReadOptions options = options(body);
        return traced(
                options,
                new ScoreCall(datasets, dataset, keys, view, topK, fields(body), quotesLongs(body), options).run());
    }

    public CompletableFuture<Json.Content> write(
            String dataset, JsonNode json, CallerSocket peer, ReplyRoom room, Executor parser) {
        JsonObject body = new JsonObject(json, "writes", "session");
        List<JsonNode> writes = body.array("writes");
        int count = writes.size();
        Session given = session(body);
        Session session = given.datasetId() != 0 ? given : new SessionByDataset(0, _ -> new Session());
        WriteEncodings.Encoder encoder =
                (codec, counted) -> each("writes", writes, write -> counted.apply(JsonWrites.parse(write, codec)));
        return room.run(
                        0,
                        () -> CompletableFuture.supplyAsync(
                                () -> new WriteEncodings(room).prepare(datasets.known(dataset), encoder), parser))
                .thenCompose(encoded -> datasets.write(dataset, encoded, session, peer))
                .thenApply(saved -> out -> {
                    out.writeStartObject();
                    out.writeNumberField("saved", count);
                    out.writeStringField("session", session.token());
                    out.writeEndObject();
                });
    }

    private Function<ReadOptions, CompletableFuture<GetDocument>> prepareGet(String dataset, JsonObject body) {
        List<JsonNode> keys = body.array("keys");
        List<String> fields = fields(body);
        boolean quotesLongs = quotesLongs(body);
        return options -> GetDocument.read(
                datasets, dataset, codec -> each("keys", keys, codec::fromJson), fields, options, quotesLongs);
    }

    private Function<ReadOptions, CompletableFuture<GetDocument>> prepareList(String dataset, JsonObject body) {
        JsonNode prefix = body.get("prefix");
        Listing ordered = body.has("order_by") ? Listing.ALL.orderBy(body.text("order_by")) : Listing.ALL;
        Listing listing = body.has("limit") ? ordered.limit(body.count("limit")) : ordered;
        List<String> fields = fields(body);
        boolean quotesLongs = quotesLongs(body);
        return options -> GetDocument.list(
                datasets, dataset, codec -> codec.fromJson(prefix), listing, fields, options, quotesLongs);
    }

    private static @Nullable List<String> fields(JsonObject body) {
        return body.has("fields") ? body.texts("fields") : null;
    }

    private static boolean quotesLongs(JsonObject body) {
        String longs = body.has("longs") ? body.text("longs") : "number";
        if (!longs.equals("number") && !longs.equals("string")) {
            throw Inputs.invalid("\"longs\" must be \"number\" or \"string\"");
        }
        return longs.equals("string");
    }

    private static ReadOptions options(JsonObject body) {
        if (body.has("push") && body.has("session")) {
            throw Inputs.invalid("A held push is read in no session");
        }
        ReadOptions options =
                body.has("push") ? GetDocument.heldPush(body.text("push")) : ReadOptions.in(session(body));
        if (body.has("version") && body.has("label")) {
            throw Inputs.invalid("Give \"version\" or \"label\", not both");
        }
        if (body.has("version")) {
            options = options.withVersion(body.number("version"));
        }
        if (body.has("label")) {
            options = options.withLabel(body.text("label"));
        }
        if (body.has("timeout_ms")) {
            options = options.withTimeout(Duration.ofMillis(body.count("timeout_ms")));
        }
        return body.flag("trace") ? options.withTrace(new ReadTrace()) : options;
    }

    /** A read that fails needs its trace most. */
    private static <T> CompletableFuture<T> traced(ReadOptions options, CompletableFuture<T> read) {
        ReadTrace trace = options.trace();
        return trace == null
                ? read
                : read.exceptionally(failure -> {
                    TarnException cause = TarnException.from(failure);
                    ReplyRoom.passOnShortage(cause);
                    throw new HttpReply.Traced(cause, trace);
                });
    }

    static Session session(JsonObject body) {
        return !body.has("session") || body.text("session").isEmpty()
                ? new Session()
                : Session.fromToken(body.text("session"));
    }

    /** Converts an array's items, and says which one failed. */
    static <T> List<T> each(String array, List<JsonNode> items, Function<JsonNode, T> convert) {
        List<T> converted = new ArrayList<>(items.size());
        try {
            items.forEach(item -> converted.add(convert.apply(item)));
        } catch (TarnException e) {
            ReplyRoom.passOnShortage(e);
            throw new TarnException(e.code(), array + "[" + converted.size() + "]: " + e.getMessage(), e);
        }
        return converted;
    }
}
