package dev.tarn.records;

import static dev.tarn.records.Fixtures.assertRefused;
import static dev.tarn.records.Fixtures.codec;
import static dev.tarn.records.Fixtures.encode;
import static dev.tarn.records.Fixtures.row;
import static dev.tarn.records.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.primitives.Bytes;
import dev.tarn.protocol.get.View;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewTest {
    private static final String FLOATS = "{'type':'array','items':'float'}";

    @Test
    void aProjectionHoldsOnlyItsFieldsAndFillsInNewOnes() {
        String first = row("big 'string'", "a 'int'", "b 'int'");
        DatasetCodec codec = codec(first, row("big 'string'", "a 'int'", "b 'int'", "c 'int','default':7"));
        List<String> names = List.of("c", "a", "a");
        byte[] projected =
                codec.view(new View.Fields(names)).apply(direct(encode(codec(first), "{'big':'xxxx','a':1,'b':2}")));
        assertThat(projected).hasSize(2);
        assertThat(text(codec.values().reader(names), projected)).isEqualTo("{'a':1,'c':7}");
        assertThat(codec.values().reader(names).toRecord(projected).get("c")).isEqualTo(7);
        assertRefused(() -> codec.view(new View.Fields(List.of("d"))), "'d' is not in the schema");
    }

    @Test
    void aRenamedFieldIsReadAndScoredUnderEachNameThatItHad() {
        List<String> names = List.of("v", "w", "x");
        String[] schemas = {
            row("n 'int'", "v " + FLOATS),
            row("n 'int'", "w " + FLOATS + ",'aliases':['v']"),
            row("n 'int'", "x " + FLOATS + ",'aliases':['v','w']")
        };
        DatasetCodec codec = codec(schemas);
        for (int written = 0; written < names.size(); written++) {
            byte[] value =
                    encode(codec(Arrays.copyOf(schemas, written + 1)), "{'n':1,'" + names.get(written) + "':[2.0]}");
            for (String name : names) {
                List<String> asked = List.of("n", name);
                byte[] projected = codec.view(new View.Fields(asked)).apply(direct(value));
                assertThat(text(codec.values().reader(asked), projected)).isEqualTo("{'n':1,'" + name + "':[2.0]}");
                assertThat(codec.view(new View.Score(name, View.Metric.DOT, new float[] {3}))
                                .apply(direct(value)))
                        .isEqualTo(codec.view(new View.Score("x", View.Metric.DOT, new float[] {3}))
                                .apply(direct(value)));
            }
        }
        assertRefused(() -> codec.view(new View.Fields(List.of("v", "x"))), "given twice");
    }

    @Test
    void aRemovedFieldIsReadAndScoredAsAnOldClientReadsIt() {
        String before = row("v ['null'," + FLOATS + "]", "n 'int'");
        DatasetCodec old = codec(before);
        DatasetCodec codec = codec(before, row("n 'int'", "later ['null','int']"));
        byte[] stored = encode(old, "{'n':1,'v':[2.0]}");
        byte[] updated = codec.updates().merge(stored, List.of(codec.updates().fromJava(Map.of("n", 5))));
        List<String> asked = List.of("n", "v");
        View score = new View.Score("v", View.Metric.DOT, new float[] {3});

        Map.of(stored, "{'n':1,'v':[2.0]}", updated, "{'n':5,'v':[2.0]}", encode(codec, "{'n':3}"), "{'n':3,'v':null}")
                .forEach((value, expected) -> {
                    byte[] projected = codec.view(new View.Fields(asked)).apply(direct(value));
                    assertThat(text(codec.values().reader(asked), projected)).isEqualTo(expected);
                });
        for (byte[] value : List.of(stored, updated)) {
            assertThat(codec.view(score).apply(direct(value)))
                    .isEqualTo(old.view(score).apply(direct(stored)));
        }
    }

    @Test
    void theFieldsBesideARemovedOneKeepTheirNewestTypes() {
        DatasetCodec codec =
                codec(row("old ['null','int']", "score 'null'"), row("score ['null','int']", "later ['null','int']"));
        byte[] value = encode(codec, "{'score':7,'later':8}");
        List<String> older = List.of("old", "score");
        assertThat(text(
                        codec.values().reader(older),
                        codec.view(new View.Fields(older)).apply(direct(value))))
                .contains("'score':7");
        List<String> asked = List.of("old", "score", "later");
        byte[] projected = codec.view(new View.Fields(asked)).apply(direct(value));
        assertThat(text(codec.values().reader(asked), projected)).isEqualTo("{'score':7,'later':8,'old':null}");
    }

    @Test
    void aRemovedFieldsTypeMayHaveTheNameOfALaterOne() {
        String before = row("old ['null',{'type':'enum','name':'T','symbols':['A','B']}]");
        DatasetCodec codec = codec(before, row("later ['null',{'type':'enum','name':'T','symbols':['X']}]"));
        List<String> asked = List.of("old", "later");
        byte[] projected = codec.view(new View.Fields(asked)).apply(direct(encode(codec(before), "{'old':'B'}")));
        ValueReader reader = codec.values().reader(asked);

        assertThat(text(reader, projected)).isEqualTo("{'later':null,'old':'B'}");
        assertThat(Schemas.parse(reader.schema().toString())).isEqualTo(reader.schema());
    }

    @ParameterizedTest
    @ValueSource(strings = {"'float'", "'double'", "['null','float']", "['double','null']"})
    void scoresMatchThePlainFormulas(String element) {
        DatasetCodec codec = codec(
                row("tags {'type':'map','values':'string'}", "v ['null',{'type':'array','items':" + element + "}]"));
        Random random = new Random(3);
        for (int length = 1; length < 300; length += 7) {
            float[] vector = new float[length];
            float[] query = new float[length];
            double dot = 0;
            double vectorSquares = 0;
            double querySquares = 0;
            for (int i = 0; i < length; i++) {
                vector[i] = (float) random.nextGaussian();
                query[i] = (float) random.nextGaussian();
                dot += (double) vector[i] * query[i];
                vectorSquares += (double) vector[i] * vector[i];
                querySquares += (double) query[i] * query[i];
            }
            byte[] value = codec.values().fromJava(Map.of("tags", Map.of("k", "v"), "v", vector));
            float[] read = new float[length];
            codec.values().reader().toFloats(value, "v").get(read);
            assertThat(read).isEqualTo(vector);
            assertThat((double) score(codec, View.Metric.DOT, value, query)).isCloseTo(dot, within(1e-5));
            assertThat((double) score(codec, View.Metric.COSINE, value, query))
                    .isCloseTo(dot / Math.sqrt(vectorSquares * querySquares), within(1e-6));
        }
    }

    @Test
    void anExcerptGivesTheSameAsItsValue() {
        String old = row("big 'string'", "a 'int'");
        String wide = row(
                "big 'string'", "a 'int'", "v ['null'," + FLOATS + "]", "b 'int','default':7", "c ['null','string']");
        DatasetCodec codec = codec(old, wide);
        List<View> views = List.of(
                new View.Score("v", View.Metric.COSINE, new float[] {1, 2}),
                new View.Fields(List.of("b", "a")),
                new View.Fields(List.of("b")));
        for (byte[] value : List.of(
                encode(codec(old), "{'big':'xxxx','a':1}"),
                encode(codec, "{'big':'xxxx','a':1,'v':null,'b':2,'c':'xxxx'}"),
                encode(codec, "{'big':'xxxx','a':1,'v':[3,4],'b':2,'c':'xxxx'}"))) {
            for (View view : views) {
                ViewFunction function = codec.view(view);
                ViewFunction.Span span = function.span(direct(value));
                byte[] excerpt = Bytes.concat(
                        Arrays.copyOf(value, span.idBytes()), Arrays.copyOfRange(value, span.start(), span.end()));
                assertThat(excerpt).doesNotContain('x');
                assertThat(function.applyToExcerpt(direct(excerpt))).isEqualTo(function.apply(direct(value)));
                byte[] twice = Bytes.concat(new byte[3], excerpt, excerpt, new byte[5]);
                for (int start : List.of(3, 3 + excerpt.length, 3)) {
                    assertThat(function.applyToExcerpt(twice, start, excerpt.length))
                            .isEqualTo(function.apply(direct(value)));
                }
            }
        }
    }

    @Test
    void missingAndOddVectors() {
        DatasetCodec codec = codec(
                row("n ['null','int']"),
                row("n ['null','int']", "v ['null',{'type':'array','items':['null','float']}]"));
        ViewFunction dot = codec.view(new View.Score("v", View.Metric.DOT, new float[] {1, 2}));
        assertThat(dot.apply(direct(encode(codec(row("n ['null','int']")), "{}"))))
                .isEmpty();
        assertThat(dot.apply(direct(encode(codec, "{'v':null}")))).isEmpty();
        assertThat(dot.apply(direct(encode(codec, "{'v':[]}")))).isEmpty();
        assertThat(score(codec, View.Metric.DOT, encode(codec, "{'v':[null,3]}"), 1, 2))
                .isEqualTo(6);
        assertThat(score(codec, View.Metric.COSINE, encode(codec, "{'v':[0,0]}"), 1, 2))
                .isZero();
        assertRefused(() -> dot.apply(direct(encode(codec, "{'v':[1]}"))), "has 1 elements, and the query has 2");
        assertRefused(() -> dot.apply(direct(encode(codec, "{'v':[1,2,3]}"))), "has 3 elements");
    }

    @Test
    void quantizedVectorsAreScoredAsListsOrAsSignedBytes() {
        byte[] packed = {-128, 2, 127};
        Map.of(
                        "{'type':'array','items':['null','int']}",
                        List.of(-128, 2, 127),
                        "'bytes'",
                        packed,
                        "{'type':'fixed','name':'F','size':3}",
                        packed)
                .forEach((type, vector) -> {
                    DatasetCodec codec = codec(row("v " + type));
                    byte[] value = codec.values().fromJava(Map.of("v", vector));
                    assertThat(score(codec, View.Metric.DOT, value, 1, 0.5f, 2)).isEqualTo(127);
                    assertThat(score(codec, View.Metric.COSINE, value, -128, 2, 127))
                            .isEqualTo(1);
                    assertRefused(() -> score(codec, View.Metric.DOT, value, 1, 2), "has 3 elements");
                });
    }

    @Test
    void aScoreNeedsAVectorFieldAndAFiniteQuery() {
        DatasetCodec codec = codec(row("n 'int'", "v " + FLOATS));
        assertRefused(() -> codec.view(new View.Score("n", View.Metric.DOT, new float[] {1})), "'n' is int");
        assertRefused(() -> codec.view(new View.Score("v", View.Metric.DOT, new float[] {Float.NaN})), "finite");
    }

    private static float score(DatasetCodec codec, View.Metric metric, byte[] value, float... query) {
        return ByteBuffer.wrap(codec.view(new View.Score("v", metric, query)).apply(direct(value)))
                .getFloat();
    }

    /** As a store hands it over: off the heap, read-only, and in the middle of a larger buffer. */
    private static ByteBuffer direct(byte[] value) {
        return ByteBuffer.allocateDirect(value.length + 9)
                .put(3, value)
                .position(3)
                .limit(3 + value.length)
                .asReadOnlyBuffer();
    }
}
