package dev.tarn.records;

import static dev.tarn.records.Fixtures.assertRefused;
import static dev.tarn.records.Fixtures.codec;
import static dev.tarn.records.Fixtures.encode;
import static dev.tarn.records.Fixtures.record;
import static dev.tarn.records.Fixtures.row;
import static dev.tarn.records.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.FieldUpdates;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Without its bound, each of these takes years or exhausts the heap. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SchemaBoundsTest {
    @Test
    void recordsThatEachUseTheLastTwiceAreRefused() {
        String schema = nested(44, (inner, name) -> "a " + inner + ",'default':{}|b '" + name + "','default':{}");
        assertRefused(() -> codec().schemas().checkNext(schema), "number of types");
    }

    @Test
    void defaultsThatEachUseTheLastTwiceAreRefused() {
        String schema = nested(30, (inner, name) -> "a {'type':'array','items':" + inner + "},'default':[{},{},{}]");
        assertRefused(() -> codec().schemas().checkNext(schema), "defaults");
    }

    @Test
    void aLongChainOfNamesIsRefusedInEitherOrder() {
        for (int step : new int[] {-1, 1}) {
            String[] chain = IntStream.range(0, 15_000)
                    .mapToObj(i -> "f" + i + " "
                            + record(
                                    "R" + i,
                                    i + step < 0 || i + step == 15_000 ? "x 'int'" : "x 'R" + (i + step) + "'"))
                    .toArray(String[]::new);
            assertRefused(() -> codec().schemas().checkNext(row(chain)), "nesting");
        }
    }

    @Test
    void aDefaultMustStillFitItsType() {
        assertRefused(() -> codec().schemas().checkNext(row("a 'int','default':'x'")), "default of 'a'");
        String symbol = row("a {'type':'enum','name':'E','symbols':['A']},'default':'B'");
        assertRefused(() -> codec().schemas().checkNext(symbol), "'a' has a default");
    }

    @Test
    void unionsAreNotTriedWithoutEnd() {
        String left = record("A0", "x 'int'");
        String right = record("B0", "x 'int'");
        String value = "{'x':'no'}";
        for (int i = 1; i <= 13; i++) {
            left = record("A" + i, "x [" + left + "," + right + "]");
            right = record("B" + i, "x ['A" + (i - 1) + "','B" + (i - 1) + "']");
            value = "{'x':" + value + "}";
        }
        DatasetCodec codec = codec(row("x " + left));
        String row = "{'x':" + value + "}";
        assertRefused(() -> encode(codec, row), "many tries");
    }

    @Test
    void aFewBytesCannotStandForMillionsOfItems() {
        DatasetCodec codec = codec(row("x {'type':'array','items':" + record("E", "n 'null'") + "}"));
        byte[] eightMillion = {1, -2, -1, -1, 7, 0};
        assertRefused(() -> codec.values().validate(ByteBuffer.wrap(eightMillion)), "too many items");
        byte[] billion = {1, -2, -1, -1, -1, 7, 0};
        assertRefused(() -> codec.values().validate(ByteBuffer.wrap(billion), Origin.SAVED), "too many items");
        assertRefused(() -> codec.values().toRecord(billion), "too many items");
        assertRefused(() -> codec.values().reader().toJson(billion), "too many items");
        assertRefused(
                () -> codec.values().fromJava(Map.of("x", Collections.nCopies(1 << 23, Map.of()))), "too many items");
    }

    @Test
    void aSavedValueCostsItsBytesAndNotItsItems() {
        String[] fields =
                IntStream.range(0, 5000).mapToObj(i -> "n" + i + " 'null'").toArray(String[]::new);
        fields[0] = "i 'int'";
        String wide = "w {'type':'array','items':" + record("W", fields) + "}";
        DatasetCodec codec = codec(
                row("x {'type':'array','items':" + record("E", "n 'null'") + "}", wide),
                row("x {'type':'array','items':" + record("E", "n 'null'", "m 'null','default':null") + "}", wide));
        // Eight million of E, then 4,096 of W.
        byte[] value = Arrays.copyOf(new byte[] {1, -2, -1, -1, 7, 0, -128, 64}, 8 + 4096 + 1);
        FieldUpdates set = codec.updates().fromJava(Map.of("w", List.of()));
        for (int i = 0; i < 3000; i++) {
            codec.values().validate(ByteBuffer.wrap(value), Origin.SAVED);
            byte[] updated = codec.updates().merge(value, List.of(set));
            assertThat(((List<?>) codec.values().toRecord(updated).get("x")).size())
                    .isEqualTo((1 << 23) - 1);
        }
    }

    @Test
    void aDatasetsSchemasHaveALimit() {
        String large = row("a ['null','int'],'doc':'" + "x".repeat(1 << 20) + "'");
        Schemas schemas =
                codec(Collections.nCopies(7, large).toArray(String[]::new)).schemas();
        assertRefused(() -> schemas.checkNext(large), "schemas together");
    }

    @Test
    void aNewSchemaSharesWhatWasParsedOfTheEarlierOnes() {
        Schemas one = codec(row("a ['null','int']")).schemas();
        assertThat(one.value(1))
                .isSameAs(codec(row("a ['null','int']"), row()).schemas().value(1));
    }

    @Test
    void aSchemaThatCannotBeUsedIsPassedOver() {
        String good = row("a 'int'");
        for (String bad : new String[] {"{", "\"int\"", record("Row", "a 'int'"), row("next ['null','Row']")}) {
            DatasetCodec codec = codec(good, bad);
            assertThat(codec.keys().fromText("7")).containsExactly('7');
            assertThat(text(codec, encode(codec, "{'a':1}"))).isEqualTo("{'a':1}");
            assertRefused(
                    () -> codec.values().validate(ByteBuffer.wrap(new byte[] {2, 2})), "Schema 2", "can't be used");
            String next = codec.schemas().evolve(Schemas.parse(row("a 'int'", "b 'int'")));
            assertThat(text(codec(good, bad, next), encode(codec, "{'a':1}"))).isEqualTo("{'a':1,'b':null}");
            assertRefused(() -> encode(codec(bad), "{}"), "no schema yet");
        }
    }

    /** {@code fields} gets the definition and the name of the record beneath, and gives fields joined by a bar. */
    private static String nested(int depth, BinaryOperator<String> fields) {
        String record = record("R0", "n 'int','default':0");
        for (int i = 1; i <= depth; i++) {
            record = record("R" + i, fields.apply(record, "R" + (i - 1)).split("\\|"));
        }
        return row("x " + record);
    }
}
