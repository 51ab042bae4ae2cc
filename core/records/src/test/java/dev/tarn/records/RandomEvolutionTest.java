package dev.tarn.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.FieldUpdates;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random histories of schemas, with Avro's own resolution as the judge of every pair of writer and reader. */
class RandomEvolutionTest {
    private static final int SCHEMAS = 6;
    private static final int SEEDS = Integer.getInteger("tarn.seeds", 200);

    private Random random;
    private RandomSchemas generator;
    private final List<String> texts = new ArrayList<>();
    private DatasetCodec newest;

    static LongStream seeds() {
        return LongStream.range(0, SEEDS);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyReaderGetsWhatAvroWould(long seed) throws IOException {
        evolve(seed);
        for (int writer = 1; writer <= SCHEMAS; writer++) {
            DatasetCodec codec = upTo(writer);
            GenericRecord row = generator.row(codec.schemas().newestRow());
            byte[] value = codec.values().fromRecord(row);
            codec.values().validate(ByteBuffer.wrap(value));
            for (int reader = 1; reader <= SCHEMAS; reader++) {
                assertSame(newest.values().toRecord(value, row(reader)), byAvro(row, reader), writer + " as " + reader);
            }
            GenericRecord expected = byAvro(row, SCHEMAS);
            assertSame(newest.values().toRecord(value), expected, "the newest");
            assertProjection(value, expected);
            assertSame(newest.values().toRecord(newest.values().fromRecord(expected)), expected, "put back");
            assertThat(newest.keys().fromRow(row))
                    .asString(UTF_8)
                    .isEqualTo(row.get("id").toString());
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyWriterGivesTheSameJson(long seed) {
        evolve(seed);
        GenericRecord row = generator.row(newest.schemas().newestRow());
        ValueReader reader = newest.values().reader();
        byte[] value = newest.values().fromRecord(row);
        Map<String, Object> cells = new HashMap<>();
        Json.parse(reader.toJson(value))
                .properties()
                .forEach(field -> cells.put(
                        field.getKey(),
                        field.getValue().isContainerNode() || field.getValue().isNumber()
                                ? Untyped.of(field.getValue().toString())
                                : field.getValue()));
        assertThat(List.of(
                        newest.values().fromJson(Json.parse(reader.toJson(value))),
                        newest.values().fromJava(cells),
                        newest.updates().merge(null, List.of(new Row.Avro(row).update(newest)))))
                .allSatisfy(other ->
                        assertThat(Json.parse(reader.toJson(other))).isEqualTo(Json.parse(reader.toJson(value))));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aSetChangesOnlyItsFieldForEveryReader(long seed) throws IOException {
        evolve(seed);
        int first = 1 + random.nextInt(SCHEMAS);
        GenericRecord base = generator.row(row(first));
        byte[] value = upTo(first).values().fromRecord(base);
        List<GenericRecord> expected = new ArrayList<>();
        for (int reader = 1; reader <= SCHEMAS; reader++) {
            expected.add(byAvro(base, reader));
        }
        for (int step = 0; step < 4; step++) {
            int writer = 1 + random.nextInt(SCHEMAS);
            GenericRecord change = generator.row(row(writer));
            Schema.Field field = generator.pick(newest.schemas().value(writer).getFields());
            FieldUpdates set = upTo(writer)
                    .updates()
                    .fromJava(Collections.singletonMap(
                            field.name(), new Typed(field.schema(), change.get(field.name()))));
            value = newest.updates().merge(value, List.of(set));
            newest.values().validate(ByteBuffer.wrap(value));
            for (int reader = 1; reader <= SCHEMAS; reader++) {
                GenericRecord want = expected.get(reader - 1);
                for (Schema.Field shown : newest.schemas().value(reader).getFields()) {
                    if (firstName(shown).equals(firstName(field))) {
                        want.put(shown.pos(), byAvro(change, reader).get(shown.pos()));
                        assertThat(newest.updates().column(reader, shown.name()))
                                .isEqualTo(newest.updates().column(writer, field.name()));
                    }
                }
                assertSame(newest.values().toRecord(value, row(reader)), want, "step " + step + " as " + reader);
            }
            assertProjection(value, expected.get(SCHEMAS - 1));
            int id = ValueCodec.schemaId(ByteBuffer.wrap(value));
            assertSame(bodyByAvro(value, id), expected.get(id - 1), "a client that knows no trailer");
        }
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void aPushThatAddsColumnsChangesNoStoredValue(long seed) throws IOException {
        evolve(seed);
        DatasetCodec before = upTo(1);
        Schema input = row(SCHEMAS);
        GenericRecord stored = generator.row(row(1));
        byte[] old = before.values().fromRecord(stored);
        String merged;
        try {
            merged = before.schemas().evolve(input);
        } catch (TarnException e) {
            assertThat(e).as("only a new symbol needs registering").hasMessageContaining("one of");
            return;
        }
        DatasetCodec after = Fixtures.codec(texts.get(0), merged);
        assertSame(
                after.values().toRecord(after.values().fromRecord(after.values().toRecord(old)), row(1)),
                byAvro(stored, 1),
                "old");
        GenericRecord pushed = generator.row(input);
        assertSame(after.values().toRecord(after.values().fromRecord(pushed), input), byAvro(pushed, SCHEMAS), "new");
    }

    private void assertProjection(byte[] value, GenericRecord expected) {
        List<String> names = expected.getSchema().getFields().stream()
                .map(Schema.Field::name)
                .filter(name -> random.nextBoolean())
                .toList();
        ViewFunction view = newest.view(new View.Fields(names));
        byte[] projected = view.apply(ByteBuffer.wrap(value));
        GenericRecord actual = newest.values().reader(names).toRecord(projected);
        for (String name : names) {
            Schema type = expected.getSchema().getField(name).schema();
            assertThat(describe(type, actual.get(name))).as(name).isEqualTo(describe(type, expected.get(name)));
        }
        ViewFunction.Span span = view.span(ByteBuffer.wrap(value));
        ByteBuffer excerpt = ByteBuffer.allocate(value.length)
                .put(value, 0, span.idBytes())
                .put(value, span.start(), span.end() - span.start());
        assertThat(view.applyToExcerpt(excerpt.flip())).isEqualTo(projected);
    }

    private void evolve(long seed) {
        random = new Random(seed);
        generator = new RandomSchemas(random);
        while (texts.size() < SCHEMAS) {
            generator = texts.isEmpty() ? new RandomSchemas(random) : generator;
            String next = texts.isEmpty() ? generator.first() : generator.change(texts.get(texts.size() - 1));
            try {
                upTo(texts.size()).schemas().checkNext(next);
                if (Schemas.parse(next).getFields().size() > 1) {
                    texts.add(next);
                }
            } catch (TarnException refused) {
                // Another change is drawn. One that should have been refused fails the comparison with Avro.
            }
        }
        newest = upTo(SCHEMAS);
    }

    private DatasetCodec upTo(int id) {
        return Fixtures.codec(texts.subList(0, id).toArray(String[]::new));
    }

    private Schema row(int id) {
        return newest.schemas().row(id);
    }

    /** Tarn also gives an old reader a field that was renamed since. Avro does once that reader has the aliases. */
    private GenericRecord byAvro(GenericRecord row, int readerId) throws IOException {
        Schema reader = newest.schemas().withoutKey(Schemas.parse(texts.get(readerId - 1)));
        for (Schema.Field field : Types.allFields(reader)) {
            Types.allFields(row.getSchema()).stream()
                    .filter(written -> firstName(written).equals(firstName(field)))
                    .filter(written -> !written.name().equals(field.name()))
                    .forEach(written -> field.addAlias(written.name()));
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        new GenericDatumWriter<>(row.getSchema())
                .write(row, EncoderFactory.get().directBinaryEncoder(bytes, null));
        // A decoder that knows its length judges an array by the reader's items, and refuses some that are valid.
        return new GenericDatumReader<GenericRecord>(
                        row.getSchema(), reader, new GenericData().setFastReaderEnabled(false))
                .read(
                        null,
                        DecoderFactory.get().directBinaryDecoder(new ByteArrayInputStream(bytes.toByteArray()), null));
    }

    private GenericRecord bodyByAvro(byte[] value, int id) throws IOException {
        var decoder = DecoderFactory.get().binaryDecoder(value, null);
        decoder.readLong();
        return new GenericDatumReader<GenericRecord>(newest.schemas().value(id)).read(null, decoder);
    }

    /** The generator keeps aliases in the order of the renames. */
    private static String firstName(Schema.Field field) {
        return field.aliases().stream().findFirst().orElse(field.name());
    }

    private void assertSame(GenericRecord actual, GenericRecord expected, String what) {
        assertThat(describe(actual.getSchema(), actual))
                .as("%s of %s", what, texts)
                .isEqualTo(describe(expected.getSchema(), expected));
    }

    /** As plain collections, with the name of each union's branch. */
    private static Object describe(Schema type, Object value) {
        return switch (type.getType()) {
            case UNION -> {
                Schema branch = type.getTypes().get(GenericData.get().resolveUnion(type, value));
                yield List.of(branch.getName(), describe(branch, value));
            }
            case RECORD ->
                type.getFields().stream()
                        .map(field -> Map.entry(
                                field.name(), describe(field.schema(), ((GenericRecord) value).get(field.name()))))
                        .toList();
            case ARRAY ->
                ((List<?>) value)
                        .stream()
                                .map(item -> describe(type.getElementType(), item))
                                .toList();
            case MAP -> {
                Map<String, Object> map = new HashMap<>();
                ((Map<?, ?>) value)
                        .forEach((key, item) -> map.put(key.toString(), describe(type.getValueType(), item)));
                yield map;
            }
            default -> GenericData.get().toString(value);
        };
    }
}
