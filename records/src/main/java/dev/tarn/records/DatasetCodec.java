package dev.tarn.records;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.get.View;
import java.util.List;

/**
 * Converts the keys and values of one dataset, as of the schemas that it had when the codec was made. Immutable and
 * thread-safe. Input that doesn't fit is refused with a TarnException whose code is INVALID or TOO_LARGE.
 */
public final class DatasetCodec {
    private record Definition(DatasetSpec spec, List<String> schemas) {}

    private static final Memo<Definition, DatasetCodec> CODECS = Memo.byValue(DatasetCodec::new);

    private final Schemas schemas;
    private final KeyCodec keys;
    private final ValueCodec values;
    private final UpdateCodec updates;

    private DatasetCodec(Definition definition) {
        schemas = new Schemas(definition.spec(), definition.schemas());
        keys = new KeyCodec(schemas);
        values = new ValueCodec(schemas);
        updates = new UpdateCodec(schemas);
    }

    /** Codecs are cached, so this is cheap enough to call once per request. */
    public static DatasetCodec of(Dataset dataset) {
        return CODECS.get(new Definition(dataset.getSpec(), dataset.getSchemasList()));
    }

    /** Whether keys and values are opaque bytes, which have no schema. */
    public boolean isBytes() {
        return schemas.isBytes();
    }

    public Schemas schemas() {
        return schemas;
    }

    public KeyCodec keys() {
        return keys;
    }

    public ValueCodec values() {
        return values;
    }

    public UpdateCodec updates() {
        return updates;
    }

    /** Checks a view against the newest schema, and prepares it for the values of one request. */
    public ViewFunction view(View view) {
        return view(view, new FloatMath());
    }

    /** The same, with the caller's own arithmetic for scores. */
    public ViewFunction view(View view, FloatMath math) {
        return view instanceof View.Score score
                ? new Scorer(schemas, score, math)
                : new Projection(schemas, ((View.Fields) view).names());
    }
}
