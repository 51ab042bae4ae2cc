package dev.tarn.push.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.records.Json;
import dev.tarn.records.Row;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RowWritesTest {
    private static final String FIELDS = """
            {'name':'id','type':'string'}, {'name':'n','type':'long','default':0},
            {'name':'seen','type':{'type':'array','items':'long'},'default':[]}""";
    private static final WriteRules EVENTS =
            WriteRules.of(false, false, false, List.of("n"), List.of("seen"), 9, "at", "event", "gone");

    @Test
    void noTwoWritesOfRowsWithDifferentIdsShareAnId() {
        RowWrites writes = new RowWrites(dataset("", FIELDS), EVENTS);
        assertThat(Stream.of("7", "7/1", "7\\u001f", "7\\u001fl", "7\\u001f\\u001fl")
                        .flatMap(id -> writes.of(event(id)).stream())
                        .map(Change::id))
                .hasSize(10)
                .doesNotHaveDuplicates()
                .startsWith("7");
    }

    @Test
    void aWriteKeepsItsIdWhenAColumnJoinsTheSchema() {
        List<Change> before = new RowWrites(dataset("", FIELDS), EVENTS).of(event("7"));
        List<Change> after = new RowWrites(dataset("", FIELDS + ",{'name':'at','type':'string','default':''}"), EVENTS)
                .of(event("7"));
        assertThat(after).hasSize(3);
        assertThat(after.stream().skip(1).map(Change::id))
                .containsExactlyElementsOf(before.stream().map(Change::id).toList());
    }

    @Test
    void takesQuotedIntegersAsAmountsItemsAndADeletesOrder() {
        RowWrites writes = new RowWrites(
                dataset("v", FIELDS + ",{'name':'v','type':'long'}"),
                WriteRules.of(false, false, false, List.of("n"), List.of("seen"), 9, null, null, "gone"));
        for (String row : List.of("{'id':'a','v':'1','n':'3','seen':['4']}", "{'id':'a','v':'2','gone':true}")) {
            assertThat(writes.of(row(row)))
                    .usingRecursiveComparison()
                    .isEqualTo(writes.of(row(row.replaceAll("'([0-9])'", "$1"))));
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "'n':1 | 'old':false | false",
                "'n':1 | 'old':true | true",
                "'old':0 | 'old':1 | true",
                "'old':7 | 'old':1 | false",
                "'Gone':null | 'old':true | false"
            })
    void doubtsAnUnseenFlagOnlyIfAnotherColumnMayBeIt(String first, String second, boolean doubts) {
        FlagCheck check = new FlagCheck(dataset("", FIELDS), EVENTS, false);
        Stream.of(first, second).forEach(cells -> check.note(row("{'id':'1'," + cells + "}")));
        assertThat(check.isInDoubt()).isEqualTo(doubts);
    }

    @Test
    void refusesARowWhoseOrderIsNotANumber() {
        Dataset dataset = dataset("v", "{'name':'id','type':'string'},{'name':'v','type':'double'}");
        for (boolean merge : List.of(false, true)) {
            RowWrites writes = new RowWrites(
                    dataset, WriteRules.of(merge, false, false, List.of(), List.of(), 0, null, null, null));
            assertThatThrownBy(() -> writes.of(row("{'id':'a','v':'NaN'}"))).hasMessageContaining("orders the dataset");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '"',
            value = {
                "  | whole |      | 'n':1,'v':1 | put, set or delete",
                "  | merge |      | 'n':1       | put, set or delete",
                "  | add   | gone | 'n':1       | put, set or delete",
                "  | add   |      | 'n':1,'v':1 | also sets",
                "v | add   | gone | 'n':1       | needs the order column",
                "  | add   |      | 'n':1       |",
                "v | add   | gone | 'n':1,'v':1 |",
                "v | whole | gone | 'n':1,'v':1 |"
            })
    void takesOwnIdsOnlyWhereAReplayCanUndoNothing(
            String orderBy, String mode, String deleteIf, String cells, String refusal) {
        Dataset dataset = dataset(
                orderBy == null ? "" : orderBy,
                "{'name':'id','type':'string'},{'name':'n','type':'long'},{'name':'v','type':'long'}");
        List<String> add = mode.equals("add") ? List.of("n") : List.of();
        WriteRules rules =
                WriteRules.of(mode.equals("merge"), false, false, add, List.of(), 0, null, "event", deleteIf);
        List<Change> changes = new RowWrites(dataset, rules).of(row("{'id':'a','event':'e'," + cells + "}"));
        var check = assertThatCode(() -> IdRules.of(dataset, rules).requireSafe(changes));
        if (refusal == null) {
            check.doesNotThrowAnyException();
        } else {
            check.hasMessageContaining(refusal);
        }
    }

    @Test
    void anAmountCountsOnceUnderEitherNameOfARenamedColumn() {
        RowWrites writes = new RowWrites(
                dataset("", "{'name':'id','type':'string'},{'name':'views','aliases':['hits'],'type':['null','long']}"),
                WriteRules.of(false, false, false, List.of("views"), List.of(), 0, null, null, "gone"));
        for (String cells : List.of("'hits':5,'views':null", "'hits':null,'views':5", "'hits':5,'views':5")) {
            assertThat(writes.of(row("{'id':'a'," + cells + "}")))
                    .usingRecursiveComparison()
                    .isEqualTo(writes.of(row("{'id':'a','views':5}")));
        }
        assertThat(writes.of(row("{'id':'a','GONE':true,'gone':null}")))
                .singleElement()
                .matches(change -> change.write().record().hasDelete());
        assertThatCode(() -> writes.of(row("{'id':'a','hits':5,'views':6}"))).hasMessageContaining("two spellings");
    }

    @ParameterizedTest
    @CsvSource({"millis,7", "micros,7999", "nanos,7999999"})
    void aTombstoneCoversItsWholeMillisecond(String unit, long bound) {
        RowWrites writes = new RowWrites(
                dataset(
                        "at",
                        "{'name':'id','type':'string'},{'name':'at','type':{'type':'long','logicalType':'timestamp-"
                                + unit + "'}}"),
                WriteRules.WHOLE_ROWS);
        assertThat(writes.tombstone(new byte[] {'a'}, Instant.ofEpochMilli(7))
                        .write()
                        .record()
                        .getDeletesUpTo())
                .isEqualTo(bound);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2030-01-01T00:00:00", "2030-01-01"})
    void anEventTimeWithoutAZoneIsNotTakenForUtcUnasked(String time) {
        Row event = row("{'id':'a','n':1,'event':'7','at':'" + time + "'}");
        assertThatCode(() -> new RowWrites(dataset("", FIELDS), EVENTS).of(event))
                .isInstanceOf(OptionNeeded.class)
                .hasMessageContaining("--confirm=utc-times");
        assertThat(new RowWrites(dataset("", FIELDS), EVENTS.with(Confirmed.of(Check.UTC_TIMES)))
                        .of(event)
                        .get(0)
                        .write()
                        .record()
                        .getEventMs())
                .isEqualTo(Instant.parse("2030-01-01T00:00:00Z").toEpochMilli());
    }

    private static Row event(String id) {
        return row("{'id':'a','n':1,'seen':2,'at':'2030-01-01T00:00:00Z','event':'" + id + "'}");
    }

    private static Row row(String json) {
        return new Row.Json(Json.parse(json.replace('\'', '"')));
    }

    private static Dataset dataset(String orderBy, String fields) {
        return Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder()
                        .setName("d")
                        .addKeyColumns("id")
                        .setOrderBy(orderBy))
                .addSchemas(("{'type':'record','name':'R','fields':[" + fields + "]}").replace('\'', '"'))
                .build();
    }
}
