package dev.tarn.input;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.proto.Dataset;
import dev.tarn.records.Row;
import dev.tarn.records.Schemas;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** The rows of some files, ready to be read for one dataset, in parallel and in bounded memory. */
public final class Input {
    private static final long HEAP_PER_THREAD = 32 << 20;

    private final InputFiles files;
    private final Dataset dataset;
    private final List<Source<Row>> sources = new ArrayList<>();
    private final Map<Schema, String> schemas = new LinkedHashMap<>();

    /** Reads each file's schema. If the dataset has none yet, it reads all text files through to infer theirs. */
    public Input(InputFiles files, Dataset dataset) {
        this(
                files,
                dataset,
                Columns.of(dataset).types().isEmpty()
                        ? survey(files, dataset).map(Shape::rowSchema)
                        : Optional.empty());
    }

    private Input(InputFiles files, Dataset dataset, Optional<Schema> textSchema) {
        this.files = files;
        this.dataset = dataset;
        Columns known = Columns.of(dataset);
        Columns textColumns = textSchema.map(known::with).orElse(known);
        textSchema.ifPresent(
                schema -> schemas.put(schema, textFiles(files).getFirst().name()));
        Map<String, Schema> folderTypes = folderTypes(files, known);
        // Files of one schema share one instance of it, by which the codec knows it again.
        Map<Schema, Schema> distinct = new HashMap<>();
        for (InputFile file : files.list()) {
            if (file.format().isText()) {
                sources.add(typedText(file, textColumns).map(Row.Json::new));
            } else {
                Schema schema = distinct.computeIfAbsent(file.schema(known, folderTypes), first -> first);
                schemas.putIfAbsent(schema, file.name());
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

    /**
     * The same input with the columns that its text has beyond the dataset's, if it has any. Finding them takes a pass
     * over the text, so ask only after a row was refused.
     */
    public Optional<Input> withNewColumns() {
        if (dataset.getSchemasCount() == 0) {
            return Optional.empty();
        }
        Schema newest = Schemas.parse(dataset.getSchemasList().getLast());
        return survey(files, dataset)
                .map(shape -> shape.widen(newest))
                .filter(wider -> !wider.equals(newest))
                .map(wider -> new Input(files, dataset, Optional.of(wider)));
    }

    private static Source<JsonNode> typedText(InputFile file, Columns columns) {
        return file.textRows(
                columns,
                (column, cell) -> Cells.convert(
                        cell, columns.types().get(column), columns.keys().contains(column)));
    }

    private static List<InputFile> textFiles(InputFiles files) {
        return files.list().stream().filter(file -> file.format().isText()).toList();
    }

    /** Empty if there are no rows of text. */
    private static Optional<Shape> survey(InputFiles files, Dataset dataset) {
        Columns known = Columns.of(dataset);
        List<InputFile> text = textFiles(files);
        List<Shape> shapes = Stream.generate(Shape::ofRows).limit(threads()).toList();
        Scan.run(
                text.stream()
                        .map(file -> file.textRows(known, (column, cell) -> Cells.guess(cell)))
                        .toList(),
                shapes.stream().<Receiver<JsonNode>>map(shape -> shape::add).toList(),
                bytes -> {});
        Shape all = Shape.ofRows();
        shapes.forEach(all::merge);
        all.settleGuesses(
                known.keys(),
                column -> !known.types().containsKey(column)
                        && text.stream()
                                .allMatch(file -> file.format() == Format.CSV
                                        || file.folderColumns().containsKey(column)),
                files.warnings());
        return all.isEmpty() ? Optional.empty() : Optional.of(all);
    }

    private static Map<String, Schema> folderTypes(InputFiles files, Columns known) {
        Shape shape = Shape.ofRows();
        for (InputFile file : files.list()) {
            ObjectNode row = JsonNodeFactory.instance.objectNode();
            file.folderColumns().forEach((column, text) -> row.set(column, Cells.guess(text)));
            row.remove(known.types().keySet());
            shape.add(row, Place.row(file.name(), 1));
        }
        shape.settleGuesses(known.keys(), column -> true, files.warnings());
        Map<String, Schema> types = new HashMap<>(known.types());
        shape.rowSchema().getFields().forEach(field -> types.put(field.name(), field.schema()));
        return types;
    }
}
