package dev.tarn.records;

import static dev.tarn.records.Fixtures.assertRefused;
import static dev.tarn.records.Fixtures.codec;
import static dev.tarn.records.Fixtures.encode;
import static dev.tarn.records.Fixtures.json;
import static dev.tarn.records.Fixtures.record;
import static dev.tarn.records.Fixtures.row;
import static dev.tarn.records.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.collect.Lists;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.get.View;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No accepted change of schema hides a stored value, or turns it into another. */
class SchemaHistoryTest {
    private static final String VIEW = record("View", "page ['null','string']");
    private static final String ORDER = record("Order", "cents ['null','long']");
    private static final String EVENTS =
            row("first ['null'," + VIEW + "," + ORDER + "]", "last ['null','View','Order']");
    private static final String TWO_ORDERS = "{'first':{'cents':100},'last':{'cents':250}}";

    @Test
    void aUnionsRecordsKeepTheirIdentityWhenAColumnIsAdded() {
        String next = codec(EVENTS).schemas().evolve(Schemas.parse(row("first 'null'", "visits 'int'")));
        assertThat(text(codec(EVENTS, next), encode(codec(EVENTS), TWO_ORDERS)))
                .isEqualTo("{'first':{'cents':100},'last':{'cents':250},'visits':null}");
    }

    @Test
    void aChangedDefaultIsFoundAtAnyDepthAndUnderANewName() {
        String first = """
                {"type":"record","name":"Row","fields":[{"name":"id","type":"long"},
                 {"name":"items","default":null,"type":["null",{"type":"array","items":
                  {"type":"record","name":"Item","fields":[{"name":"n","type":"long","default":1}]}}]}]}""";
        String renamed = first.replace("\"n\"", "\"m\",\"aliases\":[\"n\"]");
        Schemas earlier = codec(first).schemas();

        assertThat(codec(first, renamed).schemas().changesDefaultOf(earlier)).isFalse();
        assertThat(codec(first, renamed.replace(":1}", ":2}")).schemas().changesDefaultOf(earlier))
                .isTrue();
    }

    @Test
    void aValueUnderAFailedPushsSchemaHasFieldsThatReadsLack() {
        String wider = row("n 'int'", "extra ['null','int']");
        DatasetCodec unshown = DatasetCodec.of(Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().addKeyColumns("id"))
                .addSchemas(row("n 'int'"))
                .addSchemas(wider)
                .addUnshownSchemas(2)
                .build());
        assertThat(unshown.values().removedFields(encode(unshown.showing(2), "{'n':1,'extra':2}")))
                .containsExactly("extra");
    }

    @Test
    void anInputThatNeedsANewSchemaBringsBackNoRemovedField() {
        String secret = "ssn ['null','string']";
        String later = "later ['null','long']";
        Schemas schemas = codec(row(secret), row(later)).schemas();
        for (String other : List.of(later, "new ['null','long']")) {
            assertRefused(() -> schemas.evolve(Schemas.parse(row(secret, other))), "'ssn'", "was removed");
        }
    }

    @Test
    void aRecordThatIsUsedTwiceCanGainAFieldInOnePlace() {
        Schema input = Schemas.parse(row("first [" + VIEW + "," + record("Order", "cents 'long'", "tax 'int'") + "]"));
        assertThat(text(codec(EVENTS, codec(EVENTS).schemas().evolve(input)), encode(codec(EVENTS), TWO_ORDERS)))
                .isEqualTo("{'first':{'cents':100,'tax':null},'last':{'cents':250}}");
    }

    @Test
    void aUnionsRecordCannotBeDroppedOrReplaced() {
        Schemas schemas = codec(row("e ['null'," + VIEW + "," + ORDER + "]")).schemas();
        assertRefused(() -> schemas.checkNext(row("e ['null'," + VIEW + "]")), "'e'", "Order");
        assertRefused(
                () -> schemas.checkNext(row("e ['null'," + VIEW + "," + ORDER.replace("Order", "Refund") + "]")),
                "Refund");
        schemas.checkNext(
                row("e ['null'," + ORDER.replace("\"Order\"", "'Sale','aliases':['Order']") + "," + VIEW + "]"));
        assertRefused(
                () -> codec(row("e ['null'," + VIEW + "]")).schemas().checkNext(row("e ['null'," + ORDER + "]")),
                "'e'");
    }

    @Test
    void whatTheFirstReleaseAcceptedIsReadRightOrRefused() {
        String numbered = row(
                "first ['null'," + VIEW + "," + ORDER + "]",
                "last ['null'," + VIEW.replace("View", "View_2") + "," + ORDER.replace("Order", "Order_2") + "]");
        assertThat(text(codec(EVENTS, numbered), encode(codec(EVENTS), TWO_ORDERS)))
                .isEqualTo(TWO_ORDERS);

        String viewsOnly = row("first ['null'," + VIEW + "]");
        DatasetCodec dropped = codec(EVENTS, viewsOnly);
        assertThat(text(dropped, encode(codec(EVENTS), "{'first':{'page':'a'}}")))
                .isEqualTo("{'first':{'page':'a'}}");
        assertRefused(() -> text(dropped, encode(codec(EVENTS), TWO_ORDERS)), "'first'", "Order");
        assertThat(dropped.schemas().evolve(Schemas.parse(row("added 'int'")))).contains("added");

        String count = row("a ['null','int']");
        assertThat(text(codec(count, row("b ['null','string'],'aliases':['a']")), encode(codec(count), "{'a':1}")))
                .isEqualTo("{'b':null}");
    }

    @Test
    void aRenamedFieldKeepsItsValuesForEveryKindOfRead() {
        String floats = "['null',{'type':'array','items':'float'}]";
        String old = row("n 'int'", "v " + floats);
        String renamed = row("n 'int'", "embedding " + floats + ",'aliases':['v']");
        codec(old).schemas().checkNext(renamed);
        DatasetCodec codec = codec(old, renamed);
        byte[] value = encode(codec(old), "{'n':1,'v':[1,2]}");

        assertThat(text(codec, value)).isEqualTo("{'n':1,'embedding':[1.0,2.0]}");
        List<String> names = List.of("embedding");
        byte[] projected = codec.view(new View.Fields(names)).apply(ByteBuffer.wrap(value));
        assertThat(text(codec.values().reader(names), projected)).isEqualTo("{'embedding':[1.0,2.0]}");
        View dot = new View.Score("embedding", View.Metric.DOT, new float[] {1, 1});
        assertThat(ByteBuffer.wrap(codec.view(dot).apply(ByteBuffer.wrap(value)))
                        .getFloat())
                .isEqualTo(3);
        byte[] newer = encode(codec, "{'n':1,'v':[3]}");
        assertThat(text(codec.values().reader(Schemas.parse(old)), newer)).isEqualTo("{'n':1,'v':[3.0]}");
        assertThat(codec(old).schemas().evolve(Schemas.parse(renamed)))
                .contains("embedding")
                .doesNotContain("\"name\":\"v\"");
    }

    @Test
    void anAliasCannotBeLostOrShared() {
        String first = row("a ['null','int']");
        Schemas schemas =
                codec(first, row("b ['null','int'],'aliases':['a','unused']")).schemas();
        assertRefused(() -> schemas.checkNext(row("b ['null','int']")), "'b' needs the alias 'a'");
        assertRefused(() -> schemas.checkNext(row("c ['null','int'],'aliases':['b']")), "'c' needs the alias 'a'");
        assertRefused(() -> schemas.checkNext(row("a ['null','int']", "b ['null','int']")), "alias 'a'");
        assertRefused(
                () -> schemas.checkNext(row("a ['null','int']", "b ['null','int'],'aliases':['a']")), "another field");
        assertRefused(
                () -> codec(first).schemas().checkNext(row("b ['null','string'],'aliases':['a']")), "'b'", "string");
        schemas.checkNext(row("b ['null','int'],'aliases':['a']"));
        schemas.checkNext(first);
    }

    /** Each schema's fields, with a field's aliases after colons. The last schema is the new one. */
    private static String[] history(String schemas, boolean nested) {
        return Stream.of(schemas.split("/", -1))
                .map(schema -> Stream.of(schema.split(" "))
                        .filter(field -> !field.isEmpty())
                        .map(field -> List.of(field.split(":")))
                        .map(names -> names.get(0) + " ['null','int'],'aliases':"
                                + Lists.transform(names.subList(1, names.size()), alias -> "'" + alias + "'"))
                        .toArray(String[]::new))
                .map(fields -> nested ? row("s ['null'," + record("S", fields) + "]") : row(fields))
                .toArray(String[]::new);
    }

    private static void checkLast(String[] history) {
        codec(Arrays.copyOf(history, history.length - 1)).schemas().checkNext(history[history.length - 1]);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a b/b/a:b",
                "a b/a:b",
                "a b/c:a:b",
                "a z/z/b z/a:b z",
                "a z/b z/b:a z",
                "a/c:a b/b/a:b",
                "a b/b/a:b/b/a:b"
            })
    void twoFieldsNeverBecomeOne(String schemas) {
        for (boolean nested : List.of(false, true)) {
            assertRefused(() -> checkLast(history(schemas, nested)), "different fields");
        }
    }

    /** The last two had joined two fields before that was refused. */
    @ParameterizedTest
    @ValueSource(
            strings = {"a b/b/c:b", "a/b:a/a:b", "a/b:a/a/c:a:b", "a z/b:a z/z/b:a z", "a b/b/a:b/a:b z", "a b/b/a:b/b"
            })
    void oneFieldMayHaveManyNames(String schemas) {
        assertThatNoException().isThrownBy(() -> checkLast(history(schemas, false)));
        assertThatNoException().isThrownBy(() -> checkLast(history(schemas, true)));
    }

    /** W810. */
    @Test
    void aCallersSchemaNeedsNoAliasForARename() {
        String old = row("a 'int','default':0", "s ['null'," + record("S", "x 'int','default':0") + "]");
        String renamed = row(
                "b 'int','default':0,'aliases':['a']",
                "t ['null'," + record("S", "y 'int','default':0,'aliases':['x']") + "],'aliases':['s']");
        String own = row("b 'int','default':0", "t ['null'," + record("S", "y 'int','default':0") + "]");
        byte[] value = encode(codec(old), "{'a':1,'s':{'x':2}}");
        assertThat(text(codec(old, renamed).values().reader(Schemas.parse(own)), value))
                .isEqualTo("{'b':1,'t':{'y':2}}");
    }

    @Test
    void anEarlierSchemaComesBack() {
        String full = row("n 'int'", "s ['null'," + record("S", "x 'int'", "why ['null','string']") + "]");
        String shorter = row("n 'int'", "s ['null'," + record("S", "x 'int'") + "]");
        DatasetCodec codec = codec(full, shorter);
        assertRefused(() -> codec.schemas().requireShown(Schemas.parse(full)), "'s.why' was removed");
        codec.schemas().requireShown(Schemas.parse(row("n 'int'", "why 'int'")));
        assertRefused(() -> encode(codec(full, row("n 'int'")).newestOnly(), "{'n':1,'s':null}"), "'s' was removed");
        assertRefused(() -> encode(codec.newestOnly(), "{'n':1,'s':{'x':1,'why':'a'}}"), "'s.why'");

        String again = codec.schemas().asNewest(full);
        codec.schemas().checkNext(again);
        assertThat(again).isNotIn(full, shorter);
        DatasetCodec restored = codec(full, shorter, again);
        assertThat(restored.schemas().newestRow()).isEqualTo(Schemas.parse(full));
        assertThat(restored.schemas().asNewest(full)).isEqualTo(again);
    }

    @Test
    void aColumnThatWasEmptyTakesItsFirstType() {
        String empty = row("seen 'null'", "tags {'type':'array','items':'null'}");
        assertRefused(() -> encode(codec(empty), "{'seen':1,'tags':[]}"), "'seen'", "no type");
        Schema filled = Schemas.parse(row("seen 'double'", "tags {'type':'array','items':'string'}"));
        DatasetCodec codec = codec(empty, codec(empty).schemas().evolve(filled));
        assertThat(text(codec, encode(codec(empty), "{'tags':[]}"))).isEqualTo("{'seen':null,'tags':[]}");
        assertThat(text(codec, codec.values().fromJsonRow(json("{'id':1,'seen':0.5,'tags':['a']}"))))
                .isEqualTo("{'seen':0.5,'tags':['a']}");
        assertThat(codec.schemas().find(Schemas.parse(empty))).hasValue(2);
    }
}
