package dev.tarn.records;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Converts the keys and values of one dataset, as of the schemas that it had when the codec was made. Immutable and
 * thread-safe. Input that doesn't fit is refused with a TarnException whose code is INVALID or TOO_LARGE.
 */
public final class DatasetCodec {
    private record Definition(DatasetSpec spec, List<String> schemas, List<Integer> unshown, boolean newestOnly) {}

    /** A codec lives as long as a state of the dataset that has its schemas. */
    private static final Memo<Definition, DatasetCodec> CODECS = Memo.shared(DatasetCodec::new);

    private static final Memo<Dataset, DatasetCodec> BY_DATASET = Memo.byIdentity(dataset -> CODECS.get(new Definition(
            dataset.getSpec(),
            List.copyOf(dataset.getSchemasList()),
            List.copyOf(dataset.getUnshownSchemasList()),
            false)));

    private final Definition definition;
    private final Schemas schemas;
    private final KeyCodec keys;
    private final ValueCodec values;
    private final UpdateCodec updates;

    private DatasetCodec(Definition definition) {
        this.definition = definition;
        schemas = new Schemas(definition.spec, definition.schemas, definition.unshown, definition.newestOnly);
        keys = new KeyCodec(schemas, schemas.keyColumns(), definition.spec.getCountsDurations());
        values = new ValueCodec(schemas);
        updates = new UpdateCodec(schemas);
    }

    /** Cheap enough to call once per request. It parses no schema, and so never fails. */
    public static DatasetCodec of(Dataset dataset) {
        return BY_DATASET.get(dataset);
    }

    /** Whether a codec refused input for what is wrong with it, rather than for want of a schema that can hold it. */
    public static boolean blamesInput(TarnException refusal) {
        return refusal.code() != ErrorCode.CORRUPT && !(refusal instanceof Misfit misfit && misfit.isOfSchema());
    }

    /** Whether a codec refused input for a field or an enum's symbol that a later schema could add. */
    public static boolean blamesUnknownName(TarnException refusal) {
        return refusal instanceof Misfit misfit && !misfit.unknownNames().isEmpty();
    }

    /** Whether a codec refused input for what one of its fields holds, other than a key column. */
    public boolean blamesField(TarnException refusal) {
        return refusal instanceof Misfit misfit
                && !misfit.path().isEmpty()
                && !schemas.keyColumns().contains(misfit.path());
    }

    /** This codec, but it writes under the newest schema alone, and so refuses whatever reads would not show. */
    public DatasetCodec newestOnly() {
        return CODECS.get(new Definition(definition.spec, definition.schemas, definition.unshown, true));
    }

    /** The same, for a reader to whom this schema is shown already. */
    public DatasetCodec showing(int schemaId) {
        if (!definition.unshown.contains(schemaId)) {
            return this;
        }
        List<Integer> rest =
                definition.unshown.stream().filter(id -> id != schemaId).toList();
        return CODECS.get(new Definition(definition.spec, definition.schemas, rest, definition.newestOnly));
    }

    /** Whether keys and values are opaque bytes, which have no schema. */
    public boolean isBytes() {
        return schemas.isBytes();
    }

    /** Throws until a schema says how keys are spelt. A write that was saved under another spelling would have no effect. */
    public void requireKeyTypes() {
        if (!isBytes()) {
            Schema unused = schemas.newestRow();
        }
    }

    public Schemas schemas() {
        return schemas;
    }

    public KeyPlacement placement() {
        return KeyPlacement.of(definition.spec);
    }

    public KeyCodec keys() {
        return keys;
    }

    /** Encodes the columns that place a row, as its key begins with them. */
    public KeyCodec prefixes() {
        int columns = definition.spec.getPlacingColumns();
        if (columns == 0) {
            throw new Misfit("Dataset " + definition.spec.getName()
                    + " was created without --place-by, so its keys have no prefix. Give whole keys");
        }
        return new KeyCodec(schemas, schemas.keyColumns().subList(0, columns), definition.spec.getCountsDurations());
    }

    public ValueCodec values() {
        return values;
    }

    public UpdateCodec updates() {
        return updates;
    }

    /** Those of the names that reads show as fields, each once and by its present name. */
    public List<String> shownFields(Collection<String> names) {
        return names.isEmpty() || isBytes() || schemas.currentId() == 0
                ? List.of()
                : names.stream()
                        .flatMap(name -> Stream.ofNullable(Names.find(schemas.newestValue(), name)))
                        .map(Schema.Field::name)
                        .distinct()
                        .toList();
    }

    public boolean isOrdered() {
        return !definition.spec.getOrderBy().isEmpty();
    }

    /** The dataset's own. Throws INVALID if it has none. */
    public OrderColumn orderColumn() {
        if (!isOrdered()) {
            throw new Misfit(
                    "Dataset " + definition.spec.getName() + " has no order column, so a delete takes no time");
        }
        return orderColumn(definition.spec.getOrderBy());
    }

    public OrderColumn orderColumn(String name) {
        return new OrderColumn(schemas, name);
    }

    /** Refuses a view that doesn't fit the dataset, before any server is asked. Returns what encodes the keys of a request with it. */
    public KeyCodec keysFor(@Nullable View view) {
        View each = View.ofEachRow(view);
        if (each != null) {
            var unused = view(each);
        }
        if (view instanceof View.Rows rows) {
            KeyCodec prefixes = prefixes();
            var unused = new RowOrder(this, rows);
            return prefixes;
        }
        return keys;
    }

    /** Checks a view against the newest schema that has its fields, and prepares it for the values of one request. */
    public ViewFunction view(View view) {
        if (isBytes() && view instanceof View.Fields fields && fields.hiddenToo()) {
            return HiddenRows.PRESENCE;
        }
        return view instanceof View.Score score
                ? new Scorer(schemas, score)
                : new Projection(schemas, ((View.Fields) view).names());
    }
}
