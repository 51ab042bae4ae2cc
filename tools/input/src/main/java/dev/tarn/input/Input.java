package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import dev.tarn.input.s3.S3Files;
import dev.tarn.proto.Dataset;
import dev.tarn.records.AvroTypes;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Row;
import dev.tarn.records.Schemas;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** The rows of some files, ready to be read for one dataset, in parallel and in bounded memory. */
public final class Input {
    private static final long HEAP_PER_THREAD = 32 << 20;

    private final InputFiles files;
    private final Dataset dataset;
    private final Columns known;
    private final UnnamedFields notInJson;
    private final List<InputSource<Row>> sources = new ArrayList<>();
    private final Map<Schema, String> schemas = new LinkedHashMap<>();
    /** A schema that was widened for text has all of the dataset's columns, whichever the text has. */
    private final Map<Schema, String> ofTypedFiles = new LinkedHashMap<>();

    /** Reads each file's schema. If the dataset has none yet, it reads all text files through to infer theirs. */
    public Input(InputFiles files, Dataset dataset) {
        this(files, dataset, Columns.of(dataset).needSchema() ? inferred(files, dataset) : Optional.empty());
    }

    private Input(InputFiles files, Dataset dataset, Optional<Schema> textSchema) {
        this.files = files;
        this.dataset = dataset;
        known = Columns.of(dataset);
        notInJson = new UnnamedFields(known.row());
        textSchema.ifPresent(
                schema -> schemas.put(schema, textFiles(files).getFirst().name()));
        Function<String, Schema> folderTypes = folderTypes(files, known);
        // Files of one schema share one instance of it, by which the codec knows it again.
        Interner<Schema> distinct = Interners.newStrongInterner();
        List<InputFile> typed =
                files.list().stream().filter(file -> !file.format().isText()).toList();
        Iterator<Schema> declared = S3Files.lookAtEach(
                        typed, InputFile::path, file -> distinct.intern(file.schema(known, folderTypes)))
                .iterator();
        for (InputFile file : files.list()) {
            if (file.format() == Format.JSON_LINES) {
                sources.add(file.textRows(known, InputFile::untyped, files::met).map(this::noteNames));
            } else if (file.format() == Format.CSV) {
                sources.add(file.textRows(known, InputFile::untyped, files::met).map(Row.Json::new));
            } else {
                Schema schema = declared.next();
                schemas.putIfAbsent(schema, file.name());
                ofTypedFiles.putIfAbsent(schema, file.name());
                sources.add(file.records(schema, known).map(Row.Avro::new));
            }
        }
    }

    /** How many receivers keep the cores busy without filling the heap. */
    public static int threads() {
        Runtime runtime = Runtime.getRuntime();
        return Math.clamp(runtime.maxMemory() / HEAP_PER_THREAD, 1, runtime.availableProcessors());
    }

    /** The schemas that the rows bring, each with a file that has it. Text brings none to a dataset that has one. */
    public Map<Schema, String> schemas() {
        return schemas;
    }

    /**
     * Gives each row to one of the receivers, each on a thread of its own, and returns when all rows are through or
     * one has failed. A single receiver gets the rows in order.
     *
     * @param progress gets the bytes read since its last call, which add up to {@link InputFiles#bytes}
     */
    public void read(List<? extends Receiver<Row>> receivers, LongConsumer progress) {
        Scan.run(sources, receivers, progress);
    }

    /** Gives the first rows to a taker, on several threads, until soon after it has returned false. */
    public void readWhile(Predicate<Row> taker) {
        Receiver<Row> receiver = new Receiver<>() {
            private volatile boolean wantsMore = true;

            @Override
            public void accept(Row row, Place place) {
                if (wantsMore && !taker.test(row)) {
                    wantsMore = false;
                }
            }

            @Override
            public boolean wantsMore() {
                return wantsMore;
            }
        };
        read(Collections.nCopies(threads(), receiver), bytes -> {});
    }

    /** The columns of each file that declares them, which is all but JSON. Those of CSV have no types. */
    public Map<Schema, String> declaredColumns() {
        Map<Schema, String> all = new LinkedHashMap<>(known.needSchema() ? schemas : ofTypedFiles);
        for (InputFile file : files.list()) {
            List<String> names = file.format() == Format.CSV ? file.csvColumns(known) : List.of();
            if (!names.isEmpty()) {
                all.putIfAbsent(Columns.untyped(names), file.name());
            }
        }
        return all;
    }

    /** After {@link #read}: whether some row was JSON. */
    public boolean hasJson() {
        return notInJson.hadObject();
    }

    /** After {@link #read}: the paths of the dataset's fields that no row of JSON had, if the input has JSON. */
    public List<String> notInJson() {
        return notInJson
                .paths()
                .filter(name -> !known.keys().contains(name))
                .sorted()
                .toList();
    }

    /** After {@link #read}: the paths of the fields of records that JSON had only as nulls or empty lists. */
    public List<String> withinJsonNulls() {
        return notInJson.withinNulls().toList();
    }

    /**
     * The same input with what its text adds to the dataset's schema, if anything: new columns, and first types for
     * those that have had only nulls. Finding them takes a pass over the text, so ask only after a row was refused.
     */
    public Optional<Input> withNewTypes(boolean addsColumns) {
        Schemas registered = DatasetCodec.of(dataset).schemas();
        if (registered.currentId() == 0 || !files.canBeReadAgain()) {
            return Optional.empty();
        }
        return survey(files, known)
                .map(shape -> withVectors(shape.rowSchema(known.row(), addsColumns), shape, files))
                .filter(schema -> registered.find(schema).isEmpty())
                .map(schema -> new Input(files, dataset, Optional.of(schema)));
    }

    private Row noteNames(JsonNode row) {
        notInJson.note(row);
        return new Row.Json(row);
    }

    private static List<InputFile> textFiles(InputFiles files) {
        return files.list().stream().filter(file -> file.format().isText()).toList();
    }

    private static Optional<Schema> inferred(InputFiles files, Dataset dataset) {
        return survey(files, Columns.of(dataset)).map(shape -> withVectors(shape.rowSchema(), shape, files));
    }

    private static Schema withVectors(Schema row, Shape seen, InputFiles files) {
        return AvroTypes.withVectors(row, column -> files.options().nullItems() || seen.hasNullItem(column));
    }

    /** Empty if there are no rows of text. */
    private static Optional<Shape> survey(InputFiles files, Columns known) {
        List<InputFile> text = textFiles(files);
        List<Shape> shapes = Stream.generate(Shape::ofRows).limit(threads()).toList();
        Scan.run(
                text.stream()
                        .map(file -> file.textRows(known, CellGuess::of, files::met))
                        .toList(),
                shapes.stream().<Receiver<JsonNode>>map(shape -> shape::add).toList(),
                bytes -> {});
        Shape all = Shape.ofRows();
        shapes.forEach(all::merge);
        all.settleGuesses(
                known.keys(),
                column -> known.type(column) == null
                        && text.stream()
                                .allMatch(file -> file.format() == Format.CSV
                                        || file.folderColumns(known).containsKey(column)),
                files.warnings());
        return all.isEmpty() ? Optional.empty() : Optional.of(all);
    }

    private static Function<String, Schema> folderTypes(InputFiles files, Columns known) {
        Shape shape = Shape.ofRows();
        for (InputFile file : files.list()) {
            ObjectNode row = JsonNodeFactory.instance.objectNode();
            file.folderColumns(known).forEach((column, text) -> row.set(column, CellGuess.of(text)));
            shape.add(row, Place.row(file.name(), 1));
        }
        shape.settleGuesses(known.keys(), column -> known.type(column) == null, files.warnings());
        Schema types = shape.rowSchema(known.row(), true);
        return column -> types.getField(column).schema();
    }
}
