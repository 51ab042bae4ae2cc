package dev.tarn.records;

import static dev.tarn.records.Fixtures.assertRefused;
import static dev.tarn.records.Fixtures.codec;
import static dev.tarn.records.Fixtures.encode;
import static dev.tarn.records.Fixtures.json;
import static dev.tarn.records.Fixtures.record;
import static dev.tarn.records.Fixtures.row;
import static dev.tarn.records.Fixtures.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.FieldUpdates;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.generic.GenericRecordBuilder;
import org.junit.jupiter.api.Test;

class EvolutionTest {
    private static final String FIRST = row("n 'int'", "note ['null','string']");
    private static final String SECOND =
            record("Renamed", "tier 'string','default':'free'", "n 'int'", "id ['null','long']");

    @Test
    void oldAndNewReadEachOther() {
        codec(FIRST).schemas().checkNext(SECOND);
        DatasetCodec both = codec(FIRST, SECOND);
        byte[] old = encode(both, "{'n':1,'note':'hi'}");
        assertThat(old).isEqualTo(encode(codec(FIRST), "{'n':1,'note':'hi'}"));
        assertThat(text(both, old)).isEqualTo("{'tier':'free','n':1}");
        GenericRecord read = both.values().toRecord(encode(both, "{'n':2,'tier':'pro'}"), Schemas.parse(FIRST));
        assertThat(read).hasToString("{\"n\": 2, \"note\": null}");
        assertThat(both.values().toRecord(old, Schemas.parse(row("n 'double'"))).get("n"))
                .isEqualTo(1.0);
        assertRefused(() -> both.values().toRecord(old, Schemas.parse(row("n 'string'"))), "'n'");
    }

    @Test
    void anIncompatibleSchemaIsRefusedByField() {
        Schemas schemas = codec(FIRST, SECOND).schemas();
        assertRefused(() -> schemas.checkNext(row("n 'long'")), "'n'", "long", "int");
        assertRefused(() -> schemas.checkNext(row("n ['null','int']")), "'n'");
        assertRefused(() -> schemas.checkNext(row()), "'n' is required");
        assertRefused(() -> schemas.checkNext(row("n 'int'", "added 'int'")), "'added' is required");
        assertRefused(() -> schemas.checkNext(row("n 'int'", "note ['null','int']")), "'note'", "schema 1");
        assertRefused(() -> schemas.checkNext(record("Row", "id 'string'", "n 'int'")), "'id' is a key column");
        assertRefused(() -> schemas.checkNext(record("Row", "n 'int'")), "'id'");
    }

    @Test
    void aChangeOfUnitIsNotTakenForTheSameType() {
        DatasetCodec codec = codec(row("at {'type':'long','logicalType':'timestamp-millis'}"));
        String micros = row("at {'type':'long','logicalType':'timestamp-micros'}");
        assertRefused(() -> codec.schemas().checkNext(micros), "'at'", "timestamp-micros");
        GenericRecord row = new GenericRecordBuilder(Schemas.parse(micros))
                .set("id", 1L)
                .set("at", 5L)
                .build();
        assertRefused(() -> codec.values().fromRecord(row), "'at'");
        row.put("at", 5000L);
        assertThat(text(codec, codec.values().fromRecord(row))).isEqualTo("{'at':'1970-01-01T00:00:00.005Z'}");
    }

    @Test
    void aFirstSchemaMustBeSane() {
        Schemas none = codec().schemas();
        assertRefused(() -> none.checkNext(record("Row", "id 'double'")), "can't be a key column");
        assertRefused(() -> none.checkNext(row("next ['null','Row']")), "recursive");
        assertRefused(() -> none.checkNext("{"), "not valid Avro");
        assertRefused(() -> encode(codec(), "{}"), "no schema yet");
    }

    @Test
    void anotherWritersSchemaFindsTheRegisteredOne() {
        Schemas schemas = codec(FIRST, SECOND).schemas();
        assertThat(schemas.find(Schemas.parse(record("spark", "note 'string'", "n ['null','long']", "id 'int'"))))
                .hasValue(1);
        assertThat(schemas.find(Schemas.parse(row("n 'int'")))).hasValue(2);
        assertThat(schemas.find(Schemas.parse(row("n 'boolean'")))).isEmpty();
    }

    @Test
    void newColumnsOfAnInputAreAddedAsNullable() {
        String first = row("list {'type':'array','items':" + record("Item", "n 'long'") + "}");
        Schema input = Schemas.parse(row(
                "list {'type':'array','items':" + record("element", "n 'int'", "why 'string'") + "}",
                "click-rate " + record("Item", "x 'double'")));
        DatasetCodec evolved = codec(first, codec(first).schemas().evolve(input));
        assertThat(evolved.schemas().find(input)).hasValue(2);
        assertThat(text(evolved, encode(codec(first), "{'list':[{'n':1}]}")))
                .isEqualTo("{'list':[{'n':1,'why':null}],'click-rate':null}");
        assertRefused(() -> codec(first).schemas().evolve(Schemas.parse(row("list 'string'"))), "'list'");
    }

    @Test
    void updatesApplyInOrderAcrossSchemas() {
        DatasetCodec old = codec(FIRST);
        DatasetCodec both = codec(FIRST, SECOND);
        byte[] base = encode(old, "{'n':1,'note':'hi'}");
        FieldUpdates two = old.updates().fromJson(json("{'n':2,'note':null}"));
        FieldUpdates three = both.updates().fromJava(Map.of("n", Untyped.of("3"), "tier", Untyped.of("4")));
        assertThat(text(both, both.updates().merge(base, List.of(three, two)))).isEqualTo("{'tier':'4','n':2}");
        assertThat(both.updates().merge(base, List.of(two)))
                .as("the same bytes on a replica that doesn't know the second schema yet")
                .isEqualTo(old.updates().merge(base, List.of(two)))
                .isEqualTo(encode(old, "{'n':2}"));
    }

    @Test
    void anUpdateOfNothingNeedsEveryRequiredField() {
        DatasetCodec codec = codec(FIRST);
        FieldUpdates note = codec.updates().fromJson(json("{'note':'hi'}"));
        FieldUpdates n = codec.updates().fromJson(json("{'n':1}"));
        assertThat(codec.updates().merge(null, List.of(note))).isNull();
        assertThat(text(codec, codec.updates().merge(null, List.of(note, n)))).isEqualTo("{'n':1,'note':'hi'}");
    }

    @Test
    void badUpdatesAreRefused() {
        UpdateCodec updates = codec(FIRST).updates();
        FieldUpdates good = updates.fromJson(json("{'n':1}"));
        updates.validate(good);
        assertRefused(() -> updates.validate(good.toBuilder().clearFields().build()), "at least one field");
        assertRefused(
                () -> updates.validate(
                        good.toBuilder().putFields("n", ByteString.EMPTY).build()),
                "ends early");
        assertRefused(() -> updates.validate(good.toBuilder().setSchemaId(2).build()), "no schema 2");
        assertRefused(() -> updates.fromJson(json("{'id':1}")), "key column");
        assertRefused(() -> updates.fromJson(json("{}")), "at least one");
    }
}
