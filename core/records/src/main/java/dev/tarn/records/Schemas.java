package dev.tarn.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Suppliers;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.TarnException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The registered schemas of a dataset. Ids start at 1. A value's schema is its row's without the key columns.
 *
 * <p>A schema is parsed when it is first needed. One that can't be parsed keeps its id, and is otherwise passed over:
 * only a value that names it is refused.
 */
public final class Schemas {
    private record Text(String text, List<String> keyColumns) {}

    private record Parsed(Schema row, Schema value) {}

    /** Each new schema makes a new codec, and those share what the earlier ones have parsed. */
    private static final Memo<Text, Parsed> PARSED = Memo.shared(Schemas::parseRegistered);

    private final String dataset;
    private final List<String> keyColumns;
    private final String orderBy;
    private final List<String> texts;
    /** Those of pushes that have not got through. A new schema must fit them too, but nothing else uses them. */
    private final Set<Integer> unshown;

    private final Evolution evolution;
    private final boolean newestOnly;
    private final PerSchema<Parsed> parsed;
    private final PerSchema<Long> fingerprints;
    /** Why a schema can't be used, once that has been found. Threads that race find the same. */
    private final @Nullable String[] faults;

    private final Supplier<Integer> currentId =
            Suppliers.memoize(() -> usableIds().findFirst().orElse(0));
    private final Supplier<Integer> firstAliasedId = Suppliers.memoize(this::findFirstAliased);
    private final PerSchema<Map<String, String>> firstNames;
    private final PerSchema<TypeCounterparts> lineages;
    private final PerSchema<PerSchema<RecordResolution>> resolutions;
    private final Memo<Schema, OptionalInt> matches = Memo.byIdentity(this::match);

    Schemas(DatasetSpec spec, List<String> registered, List<Integer> unshown, boolean newestOnly) {
        dataset = spec.getName();
        keyColumns = List.copyOf(spec.getKeyColumnsList());
        orderBy = spec.getOrderBy();
        texts = registered;
        this.unshown = Set.copyOf(unshown);
        this.newestOnly = newestOnly;
        evolution = new Evolution(this, texts, orderBy);
        parsed = new PerSchema<>(texts.size(), this::load);
        fingerprints =
                new PerSchema<>(texts.size(), id -> KeyHash.of(texts.get(id - 1).getBytes(UTF_8)));
        faults = new String[texts.size()];
        firstNames = new PerSchema<>(texts.size(), id -> new ConcurrentHashMap<>());
        lineages = new PerSchema<>(texts.size(), id -> new TypeCounterparts(this, id));
        resolutions = new PerSchema<>(
                texts.size(),
                reader -> new PerSchema<>(texts.size(), writer -> Resolution.ofRecords(value(writer), value(reader))));
    }

    /**
     * Parses an Avro record schema, in bounded time. Fields may have any name, as the columns of Parquet and CSV files
     * do.
     */
    public static Schema parse(String text) {
        Schema schema = SchemaParser.parse(text);
        if (schema.getType() != Schema.Type.RECORD) {
            throw new Misfit("The schema must be a record, not " + Types.describe(schema));
        }
        return schema;
    }

    public List<String> keyColumns() {
        return keyColumns;
    }

    /** The number of schemas: 0 before the first is registered. */
    public int newestId() {
        return texts.size();
    }

    /** The id of the newest schema that can be used, which is the one that reads show; 0 if there is none. */
    public int currentId() {
        return currentId.get();
    }

    /** With the key columns. */
    public Schema row(int id) {
        return parsed.get(id).row;
    }

    /** Without the key columns. */
    public Schema value(int id) {
        return parsed.get(id).value;
    }

    /** What a write gives beside the schema's id, to show that it knew the schema. */
    public long fingerprint(int id) {
        return fingerprints.get(id);
    }

    public Schema newestRow() {
        return row(currentId());
    }

    public Schema newestValue() {
        return value(currentId());
    }

    /** Whether a field that a write leaves out may get another value than in a shorter history of the same dataset. */
    public boolean changesDefaultOf(Schemas shorter) {
        return currentId() > 0
                && shorter.currentId() > 0
                && Conversion.changesDefault(shorter.newestRow(), newestRow());
    }

    /** Whether any schema has a field without which updates make no row. */
    public boolean requiresFields() {
        return parsableIds().anyMatch(id -> !value(id).getFields().stream().allMatch(Types::isOptional));
    }

    /** The type of a key column or a field, in the newest schema that has it. */
    public Optional<Schema> fieldType(String name) {
        return newestField(name).map(Schema.Field::schema);
    }

    /** A key column or a field, as the newest schema that has it defines it. */
    public Optional<Schema.Field> newestField(String name) {
        return usableIds()
                .mapToObj(id -> Optional.ofNullable(Names.find(row(id), name)))
                .flatMap(Optional::stream)
                .findFirst();
    }

    /** Whether some schema has a place for each of the input's columns. Unlike {@link #find}, it asks for no others. */
    public boolean hasColumns(Schema input) {
        SchemaRules.checkShape(input);
        return usableIds().anyMatch(id -> passes(() -> Conversion.checkColumns(input, row(id), keyColumns)));
    }

    /**
     * Refuses a schema that may not be registered next, with the name of the field at fault. Its key columns must be
     * there and keep their types, and it must both read and be read by each earlier schema.
     */
    public void checkNext(String text) {
        evolution.checkNext(text);
    }

    /**
     * The text to register so that a schema becomes the newest. Registering a text that the dataset has changes nothing,
     * so an earlier schema comes back with a space added.
     */
    public String asNewest(String text) {
        return evolution.asNewest(text);
    }

    /**
     * The newest registered schema that can hold rows or values of the given schema. A null or a number that it can't
     * hold is refused when that row is encoded.
     */
    public OptionalInt find(Schema input) {
        return matches.get(input);
    }

    /**
     * The schema to register for an input that {@link #find} has none for: the newest schema plus the input's new
     * fields, made nullable if they have no default. Throws, with the field's name, if that doesn't hold the input, or would bring back a field that was removed.
     */
    public String evolve(Schema input) {
        return evolution.evolve(input, false);
    }

    /** The same for an input that only sets its columns, and that fails {@link #hasColumns}. */
    public String evolveForUpdates(Schema input) {
        return evolution.evolve(input, true);
    }

    /** Refuses an input with a column that the dataset once had, and that reads no longer show. */
    public void requireShown(Schema input) {
        evolution.findRemoved(input).ifPresent(path -> {
            throw Misfit.removed(path);
        });
    }

    Evolution evolution() {
        return evolution;
    }

    boolean isBytes() {
        return keyColumns.isEmpty();
    }

    RecordResolution resolution(int writerId, int readerId) {
        return resolutions.get(readerId).get(writerId);
    }

    /** As {@link #find}, but says why there is none. */
    int require(Schema input) {
        OptionalInt found = find(input);
        if (found.isEmpty()) {
            Conversion.checkFields(input, newestRow(), keyColumns);
        }
        return newestOnly ? currentId() : found.orElse(currentId());
    }

    /**
     * Encodes input with these top-level fields under the newest schema that has all its fields, at any depth. So a
     * writer of a field that was since removed keeps working.
     */
    <T> T encode(Collection<String> fields, IntFunction<T> encoder) {
        int newest = newestWith(fields);
        try {
            return encoder.apply(newest);
        } catch (Misfit first) {
            Set<String> gap = newestOnly ? Set.of() : knownElsewhere(newest, first);
            if (gap.isEmpty()) {
                throw first;
            }
            boolean topLevel = gap.equals(Set.of(first.path()));
            boolean removed =
                    topLevel && fields.stream().allMatch(name -> fieldType(name).isPresent());
            for (int id : topLevel
                    ? new int[0]
                    : usableIds().filter(id -> id != newest).toArray()) {
                try {
                    return encoder.apply(id);
                } catch (Misfit other) {
                    Set<String> otherGap = removed ? Set.of() : knownElsewhere(id, other);
                    removed |= other.isOfSchema();
                    removed |= !otherGap.isEmpty()
                            && !(otherGap.equals(gap) && other.path().equals(first.path()));
                }
            }
            throw removed ? Misfit.inNoOneSchema(first.path()) : first;
        }
    }

    /** Of the names for which a schema has refused some input, those that another has in the same place. */
    private Set<String> knownElsewhere(int id, Misfit refusal) {
        return refusal.unknownNames().stream()
                .filter(unknown -> lineages.get(id).has(unknown))
                .map(Misfit.Unknown::name)
                .collect(toSet());
    }

    private int newestWith(Collection<String> fields) {
        if (hasAll(currentId(), fields)) {
            return currentId();
        }
        if (newestOnly) {
            for (String name : fields) {
                if (Names.find(newestRow(), name) == null && fieldType(name).isPresent()) {
                    throw Misfit.removed(name);
                }
            }
            return currentId();
        }
        return usableIds().filter(id -> hasAll(id, fields)).findFirst().orElse(currentId());
    }

    void requireOrder(Collection<String> given) {
        if (orderBy.isEmpty() || given.contains(orderBy)) {
            return;
        }
        Schema row = newestRow();
        if (given.stream()
                .map(name -> Names.find(row, name))
                .noneMatch(field -> field != null && field.name().equals(orderBy))) {
            throw new Misfit("Dataset " + dataset + " is ordered by " + orderBy + ", so each put needs a value there");
        }
    }

    /** A field of a value, by its exact name. */
    Schema.Field field(int id, String name) {
        Schema.Field field = value(id).getField(name);
        if (field == null) {
            throw keyColumns.contains(name)
                    ? new Misfit("is a key column, which is not part of the value").in(name)
                    : Misfit.unknownField(value(id), name);
        }
        return field;
    }

    /** The newest schema that has a field which a reader names, so that the reader outlasts its removal. */
    int newestShowing(String name) {
        return usableIds()
                .filter(id -> Names.byNameOrAlias(value(id), name) != null)
                .findFirst()
                .orElse(currentId());
    }

    /** A field of a value, by its name or one that it had. */
    Schema.Field shownField(int id, String name) {
        Schema.Field renamed = Names.byNameOrAlias(value(id), name);
        return renamed != null ? renamed : field(id, name);
    }

    /** A field of a value, by any name that input may give it. */
    Schema.Field target(int id, String name) {
        Schema.Field column = Names.find(row(id), name);
        return field(id, column == null ? name : column.name());
    }

    /** The name that a field had in the first schema that had it. It depends on no schema after {@code id}. */
    String firstName(int id, String name) {
        Schema.Field field = field(id, name);
        return id < firstAliasedId.get() ? name : firstNames.get(id).computeIfAbsent(name, unused -> trace(id, field));
    }

    /** Whether each field has the first name that it has in a longer history of the same dataset. */
    public boolean filesUpdatesAs(Schemas longer) {
        return parsableIds()
                .allMatch(id -> value(id).getFields().stream()
                        .allMatch(field -> firstName(id, field.name()).equals(longer.firstName(id, field.name()))));
    }

    private String trace(int id, Schema.Field from) {
        Schema record = value(id);
        Schema.Field field = from;
        for (int earlier = id - 1; earlier >= 1; earlier--) {
            Schema.Field before = isUsable(earlier) ? Names.counterpart(record, field, value(earlier)) : null;
            if (before != null) {
                record = value(earlier);
                field = before;
            }
        }
        return field.name();
    }

    boolean hasAliases() {
        return firstAliasedId.get() <= newestId();
    }

    /** Most datasets rename nothing, which their text shows without parsing. */
    private int findFirstAliased() {
        return IntStream.rangeClosed(1, texts.size())
                .filter(id -> texts.get(id - 1).contains("aliases"))
                .findFirst()
                .orElse(Integer.MAX_VALUE);
    }

    Schema withoutKey(Schema row) {
        return Types.select(row, name -> !keyColumns.contains(name));
    }

    private boolean hasAll(int id, Collection<String> fields) {
        Schema row = row(id);
        for (String name : fields) {
            if (Names.find(row, name) == null) {
                return false;
            }
        }
        return true;
    }

    private OptionalInt match(Schema input) {
        SchemaRules.checkShape(input);
        return usableIds().filter(id -> holds(id, input)).findFirst();
    }

    boolean holds(int id, Schema input) {
        return passes(() -> Conversion.checkFields(input, row(id), keyColumns));
    }

    static boolean passes(Runnable check) {
        try {
            check.run();
            return true;
        } catch (Misfit e) {
            return false;
        }
    }

    /** Newest first, and parsed only as far as the stream is read. */
    IntStream usableIds() {
        return parsableIds().filter(id -> !unshown.contains(id));
    }

    IntStream parsableIds() {
        return IntStream.iterate(texts.size(), id -> id >= 1, id -> id - 1).filter(this::isUsable);
    }

    private boolean isUsable(int id) {
        try {
            parsed.get(id);
            return true;
        } catch (TarnException unusable) {
            return false;
        }
    }

    private Parsed load(int id) {
        refuseBytes();
        if (id == 0 || texts.isEmpty()) {
            throw new Misfit("Dataset " + dataset + " has no schema yet: push to it first, or register one").ofSchema();
        }
        if (id < 1 || id > texts.size()) {
            throw new TarnException(ErrorCode.CORRUPT, "Dataset " + dataset + " has no schema " + id);
        }
        if (faults[id - 1] == null) {
            try {
                return PARSED.get(new Text(texts.get(id - 1), keyColumns));
            } catch (TarnException e) {
                faults[id - 1] = e.getMessage();
            }
        }
        throw new TarnException(
                ErrorCode.CORRUPT, "Schema " + id + " of dataset " + dataset + " can't be used. " + faults[id - 1]);
    }

    private static Parsed parseRegistered(Text registered) {
        Schema row = parse(registered.text);
        SchemaRules.checkKey(registered.keyColumns, row, row);
        return new Parsed(row, Types.select(row, name -> !registered.keyColumns.contains(name)));
    }

    void refuseBytes() {
        if (isBytes()) {
            throw new Misfit("Dataset " + dataset + " holds opaque bytes, which have no schema and no fields");
        }
    }
}
