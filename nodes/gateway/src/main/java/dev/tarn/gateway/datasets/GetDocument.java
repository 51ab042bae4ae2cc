package dev.tarn.gateway.datasets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import dev.tarn.client.Listing;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.ReadTrace;
import dev.tarn.client.TarnClient;
import dev.tarn.gateway.arrow.ArrowStream;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.connection.ReplyBuffer;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.KeyCodec;
import dev.tarn.records.ValueCodec;
import dev.tarn.records.ValueReader;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** The answer to a get, as HTTP sends it and the command line prints it. {@link Json#write} gives its bytes. */
public final class GetDocument implements Json.Content {
    private final ReadResult<byte[]> result;
    private final @Nullable List<String> fields;
    /** Whether the servers gave whole values, rather than just those fields. */
    private final boolean whole;

    private final ReadOptions options;
    private final boolean quotesLongs;
    private final boolean listed;

    private GetDocument(
            ReadResult<byte[]> result,
            @Nullable List<String> fields,
            boolean whole,
            ReadOptions options,
            boolean quotesLongs,
            boolean listed) {
        this.listed = listed;
        this.quotesLongs = quotesLongs;
        this.result = result;
        this.fields = fields;
        this.whole = whole;
        this.options = options;
    }

    /** Reads keys that are given as text. Without fields, it reads whole values. */
    public static GetDocument read(
            TarnClient client, String dataset, List<String> keys, @Nullable List<String> fields, ReadOptions options) {
        return TarnClient.await(read(
                new ClusterDatasets(client),
                dataset,
                codec -> keys.stream().map(codec::fromText).toList(),
                fields,
                options,
                false));
    }

    /** For a held push, by its id as `tarn versions` shows it. */
    public static ReadOptions heldPush(String id) {
        if (!id.matches("(?!0+$)\\p{XDigit}{16}")) {
            throw Inputs.invalid(
                    "A push's id has 16 hexadecimal digits, as `tarn versions` shows it, unlike " + Inputs.quote(id));
        }
        return ReadOptions.ofHeldPush(HexFormat.fromHexDigitsToLong(id));
    }

    public static CompletableFuture<GetDocument> read(
            Datasets datasets,
            String dataset,
            Function<KeyCodec, List<byte[]>> keys,
            @Nullable List<String> fields,
            ReadOptions options,
            boolean quotesLongs) {
        boolean whole = fields == null || (options.heldPush() == 0 && areAll(fields, datasets.known(dataset)));
        return datasets.read(dataset, keys, fields == null || whole ? null : new View.Fields(fields), options)
                .thenApply(result -> new GetDocument(result, fields, whole, options, quotesLongs, false));
    }

    /** Lists the rows of a prefix. */
    public static CompletableFuture<GetDocument> list(
            Datasets datasets,
            String dataset,
            Function<KeyCodec, byte[]> prefix,
            Listing listing,
            @Nullable List<String> fields,
            ReadOptions options,
            boolean quotesLongs) {
        View rows = listing.of(fields == null ? null : new View.Fields(fields));
        return datasets.read(dataset, codec -> List.of(prefix.apply(codec)), rows, options)
                .thenApply(result -> new GetDocument(result, fields, fields == null, options, quotesLongs, true));
    }

    /** Whole values cost a server less than a projection does, and the gateway may hold them already. */
    private static boolean areAll(List<String> fields, Dataset dataset) {
        if (PushSchemas.newestShown(dataset) == 0) {
            return false;
        }
        List<Schema.Field> all =
                DatasetCodec.of(dataset).schemas().newestValue().getFields();
        return all.size() == fields.size()
                && Set.copyOf(fields).equals(Set.copyOf(Lists.transform(all, Schema.Field::name)));
    }

    /** The dataset may have got another field since whole values were asked for. */
    private ValueReader reader() {
        ValueReader reader = reader(result, fields);
        return whole && fields != null
                ? DatasetCodec.of(result.dataset()).values().reader(reader.schema())
                : reader;
    }

    @Override
    public void writeTo(JsonGenerator json) throws IOException {
        start(result, options, json);
        if (listed) {
            json.writeFieldName("keys");
            writeKeys(result, quotesLongs, json);
        }
        writeValues(json);
        json.writeEndObject();
    }

    /** A list's keys, as an array. */
    public static void writeKeys(ReadResult<byte[]> rows, boolean quotesLongs, JsonGenerator json) throws IOException {
        KeyCodec codec = DatasetCodec.of(rows.dataset()).keys();
        json.writeStartArray();
        for (byte[] key : rows.listedKeys()) {
            writeKey(codec.toJson(key), quotesLongs, json);
        }
        json.writeEndArray();
    }

    /** A composite key. */
    public static void writeKey(JsonNode key, boolean quotesLongs, JsonGenerator json) throws IOException {
        json.writeStartArray();
        for (JsonNode part : key) {
            if (part.isLong() && !quotesLongs) {
                json.writeNumber(part.longValue());
            } else if (part.isBoolean()) {
                json.writeBoolean(part.booleanValue());
            } else {
                json.writeString(part.asText());
            }
        }
        json.writeEndArray();
    }

    public ReadResult<byte[]> result() {
        return result;
    }

    public void writeValues(JsonGenerator json) throws IOException {
        ValueReader reader = reader();
        json.writeArrayFieldStart("values");
        for (byte[] value : result.values()) {
            byte[] kept = value == null || quotesLongs ? null : RenderedValues.SHARED.jsonOf(reader, value);
            if (value == null) {
                json.writeNull();
            } else if (kept != null) {
                Json.writeRaw(kept, json);
            } else {
                reader.writeJson(value, quotesLongs ? new QuotedLongs(json) : json);
            }
        }
        json.writeEndArray();
    }

    public void writeArrow(ReplyBuffer out) throws IOException {
        DatasetCodec codec = DatasetCodec.of(result.dataset());
        ArrowStream stream = codec.isBytes()
                ? ArrowStream.ofBytes(result.values(), out::reserveAside)
                : ArrowStream.ofRecords(
                        result.values(), codec.schemas().currentId() == 0 ? null : reader(), out::reserveAside);
        ImmutableMap.Builder<String, String> metadata = ImmutableMap.<String, String>builder()
                .put("version", Long.toString(result.version()))
                .put("lag_ms", Long.toString(result.lagMs()))
                .put("session", token(options));
        Optional.ofNullable(result.label()).ifPresent(label -> metadata.put("label", label));
        Optional.ofNullable(options.trace())
                .ifPresent(trace ->
                        metadata.put("trace", new String(Json.write(json -> writeCalls(trace, json)), UTF_8)));
        if (listed) {
            metadata.put("keys", new String(Json.write(json -> writeKeys(result, quotesLongs, json)), UTF_8));
        }
        stream.writeTo(out, metadata.buildOrThrow());
    }

    public static ValueReader reader(ReadResult<byte[]> result, @Nullable List<String> fields) {
        ValueCodec values = DatasetCodec.of(result.dataset()).values();
        return fields == null ? values.reader() : values.reader(fields);
    }

    /** Opens the answer to any read. */
    public static void start(ReadResult<byte[]> result, ReadOptions options, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeNumberField("version", result.version());
        json.writeNumberField("lag_ms", result.lagMs());
        json.writeStringField("session", token(options));
        json.writeNumberField("stream_lag_ms", result.streamLagMs());
        if (options.trace() != null) {
            writeTrace(options.trace(), json);
        }
        if (result.label() != null) {
            json.writeStringField("label", result.label());
        }
    }

    public static void writeTrace(ReadTrace trace, JsonGenerator json) throws IOException {
        json.writeFieldName("trace");
        writeCalls(trace, json);
    }

    private static void writeCalls(ReadTrace trace, JsonGenerator json) throws IOException {
        json.writeStartArray();
        for (ReadTrace.Call call : trace.calls()) {
            json.writeStartObject();
            json.writeStringField("server", call.server());
            json.writeStringField("region", call.region());
            json.writeNumberField("keys", call.keys());
            json.writeStringField("outcome", call.outcome());
            json.writeNumberField("start_micros", call.startMicros());
            json.writeNumberField("total_micros", call.totalMicros());
            json.writeNumberField("queue_micros", call.queueMicros());
            json.writeNumberField("disk_micros", call.diskMicros());
            json.writeNumberField("work_micros", call.workMicros());
            json.writeNumberField("network_micros", call.networkMicros());
            json.writeEndObject();
        }
        json.writeEndArray();
    }

    /** A held push is read in no session. */
    private static String token(ReadOptions options) {
        return options.session() == null ? "" : options.session().token();
    }

    /** JavaScript rounds a number beyond 2^53. */
    static final class QuotedLongs extends JsonGeneratorDelegate {
        QuotedLongs(JsonGenerator json) {
            super(json);
        }

        @Override
        public void writeNumber(long value) throws IOException {
            writeString(Long.toString(value));
        }
    }
}
