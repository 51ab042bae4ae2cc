package dev.tarn.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.collect.ImmutableMap;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.TarnClient;
import dev.tarn.gateway.arrow.ArrowStream;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.KeyCodec;
import dev.tarn.records.ValueCodec;
import dev.tarn.records.ValueReader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The answer to a get, as HTTP sends it and the command line prints it. {@link Json#write} gives its bytes. */
public final class GetDocument implements Json.Content {
    private final ReadResult<byte[]> result;
    private final @Nullable List<String> fields;
    private final ReadOptions options;

    private GetDocument(ReadResult<byte[]> result, @Nullable List<String> fields, ReadOptions options) {
        this.result = result;
        this.fields = fields;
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
                options));
    }

    /** For a held push, by its id as `tarn versions` shows it. */
    public static ReadOptions heldPush(String id) {
        if (!id.matches("(?!0+$)\\p{XDigit}{16}")) {
            throw Inputs.invalid(
                    "A push's id has 16 hexadecimal digits, as `tarn versions` shows it, unlike " + Inputs.quote(id));
        }
        return ReadOptions.ofHeldPush(HexFormat.fromHexDigitsToLong(id));
    }

    static CompletableFuture<GetDocument> read(
            Datasets datasets,
            String dataset,
            Function<KeyCodec, List<byte[]>> keys,
            @Nullable List<String> fields,
            ReadOptions options) {
        return datasets.read(dataset, keys, fields == null ? null : new View.Fields(fields), options)
                .thenApply(result -> new GetDocument(result, fields, options));
    }

    @Override
    public void writeTo(JsonGenerator json) throws IOException {
        ValueReader reader = reader(result, fields);
        start(result, options, json);
        json.writeArrayFieldStart("values");
        for (byte[] value : result.values()) {
            if (value == null) {
                json.writeNull();
            } else {
                reader.writeJson(value, json);
            }
        }
        json.writeEndArray();
        json.writeEndObject();
    }

    void writeArrow(OutputStream out, long maxBytes) throws IOException {
        DatasetCodec codec = DatasetCodec.of(result.dataset());
        ArrowStream stream = codec.isBytes()
                ? ArrowStream.ofBytes(result.values(), maxBytes)
                : ArrowStream.ofRecords(
                        result.values(), codec.schemas().currentId() == 0 ? null : reader(result, fields), maxBytes);
        stream.writeTo(
                out,
                ImmutableMap.of(
                        "version", Long.toString(result.version()),
                        "lag_ms", Long.toString(result.lagMs()),
                        "session", token(options)));
    }

    static ValueReader reader(ReadResult<byte[]> result, @Nullable List<String> fields) {
        ValueCodec values = DatasetCodec.of(result.dataset()).values();
        return fields == null ? values.reader() : values.reader(fields);
    }

    /** Opens the answer to any read. */
    static void start(ReadResult<byte[]> result, ReadOptions options, JsonGenerator json) throws IOException {
        json.writeStartObject();
        json.writeNumberField("version", result.version());
        json.writeNumberField("lag_ms", result.lagMs());
        json.writeStringField("session", token(options));
    }

    /** A held push is read in no session. */
    private static String token(ReadOptions options) {
        return options.session() == null ? "" : options.session().token();
    }
}
