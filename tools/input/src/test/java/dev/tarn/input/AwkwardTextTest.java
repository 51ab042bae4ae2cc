package dev.tarn.input;

import static dev.tarn.input.Loaded.keyedBy;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.input.InputOptions.Quotes;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Limits;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text as databases, warehouses, pandas and shell scripts write it. */
class AwkwardTextTest {
    private static final String TIMESTAMP = "{\"type\": \"long\", \"logicalType\": \"timestamp-millis\"}";

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id\tsize\n1\t\"tall\n2\twide\n3\t5\"\n",
                "id,size\r\na,\"tall\r\n\r\nb,wide\r\nc,5\"",
                "size;id;n\n\"tall;1;1\nwide;2;2\n5\";3;3\n"
            })
    void aStrayQuoteSwallowsNoRows(String text) throws IOException {
        assertThatThrownBy(() -> load(text)).hasMessageContainingAll("line 2", "quote", "--quotes none");
        assertThat(load(text, Quotes.NONE, null).rows().values())
                .satisfiesExactly(
                        row -> assertThat(row).startsWith("{'size':'\\'tall'"),
                        row -> assertThat(row).startsWith("{'size':'wide'"),
                        row -> assertThat(row).startsWith("{'size':'5\\''"));
        assertThat(load(text, Quotes.STANDARD, null).rows()).hasSize(1);
    }

    @Test
    void aCellMaySpanLines() throws IOException {
        assertThat(load("id,address\n1,\"Main St 1\nOslo, Norway\"\n2,\"a\nb\"\n")
                        .rows())
                .isEqualTo(Map.of("1", "{'address':'Main St 1\\nOslo, Norway'}", "2", "{'address':'a\\nb'}"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"a \\\"b\\\" c\"", "\"5\\\"\"\n2,\"x\"", "\"Heroes\" again"})
    void namesOtherWaysOfQuoting(String cell) {
        assertThatThrownBy(() -> load("id,v\n1," + cell + "\n"))
                .hasMessageContainingAll("line 2", "backslash", "--quotes none");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,n", "\uFEFFid,n", "\uFEFF\"id\",\"n\"", "ID, N "})
    void skipsARepeatedHeader(String header) throws IOException {
        assertThat(load("id,n\na,1\n" + header + "\nb,2\n").rows()).isEqualTo(Map.of("a", "{'n':1}", "b", "{'n':2}"));
    }

    @Test
    void doesntGuessAtALineThatIsNearlyTheHeader() throws IOException {
        assertThatThrownBy(() -> load("id,v\na,b\nv,id\nd,c\n")).hasMessageContainingAll("line 3", "another order");
        for (String other : List.of("id,city,rank", "city,rank,id", "id,rank,city")) {
            assertThatThrownBy(() -> load("id,city,tier\na,b,c\n" + other + "\nd,e,f\n"))
                    .hasMessageContainingAll("line 3", "second header");
        }
        assertThat(load("id,n\na,1\nid,5\n").rows()).containsEntry("id", "{'n':5}");
        assertThatThrownBy(() -> load("id,2022,2023\na,1,2\nid,2024,2025\n")).hasMessageContaining("second-header");
        String joined = "id,city\na,b\nid,town\n";
        assertThatThrownBy(() -> load(joined)).hasMessageContainingAll("line 3", "--confirm=second-header");
        Loaded renamed = Loaded.confirming(Check.SECOND_HEADER, Files.writeString(dir.resolve("joined.csv"), joined));
        assertThat(renamed.rows()).containsEntry("id", "{'city':'town'}");
        assertThat(renamed.warnings()).singleElement().asString().contains("line 3", "second header");
    }

    @ParameterizedTest
    @ValueSource(strings = {"id,name,score\n1,Zoë,1.5,\n", "id,name,score\n1,Zoë,1.5,\n2,,2,\n"})
    void asksWhetherRowsWithSpareCellsAreAllShifted(String text) throws IOException {
        assertThatThrownBy(() -> load(text)).hasMessageContainingAll("line 2", "--confirm=spare-cells");
        assertThat(Loaded.confirming(Check.SPARE_CELLS, Files.writeString(dir.resolve("spare.csv"), text))
                        .rows())
                .isEqualTo(load(text.replace(",\n", "\n")).rows());
    }

    @Test
    @KnownBug(value = "H887", failsWith = "second header")
    void aRowWhoseKeyIsItsColumnsNameNeedsNoConfirmation() {
        assertThatCode(() -> load("id,name\nde,Germany\nid,Indonesia\n")).doesNotThrowAnyException();
    }

    @Test
    void readsTheNullsOfDatabases() throws IOException {
        Loaded loaded = load("id\tcity\tn\n1\t\\N\t\\\\N\n2\tC:\\North\t2\n");
        assertThat(loaded.rows()).isEqualTo(Map.of("1", "{'city':null,'n':null}", "2", "{'city':'C:\\\\North','n':2}"));
        assertThat(loaded.warnings()).isEmpty();
        assertThat(load("id,v\n1,\\N\n2,a\\tb\n").warnings())
                .singleElement()
                .asString()
                .contains("line 3", "backslash escape");
    }

    @Test
    void takesAWordForNullOnlyWhenTold() throws IOException {
        String text = "id,country\n1,NA\n2,NULL\n3,\\N\n";
        assertThatThrownBy(() -> load(text)).hasMessageContainingAll("line 2", "'country'", "--null 'NA'", "--null ''");
        assertThat(load(text, null, List.of("")).rows().values())
                .containsExactly("{'country':'NA'}", "{'country':'NULL'}", "{'country':'\\\\N'}");

        Loaded told = load(text, null, List.of("NULL"));
        assertThat(told.rows().values()).containsExactly("{'country':'NA'}", "{'country':null}", "{'country':'\\\\N'}");
        assertThat(told.warnings()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            id,v~1,                          | id,v~1,0.5                        | 0.5
            id,v~1,\\N                       | id,V~1,true                       | true
            id,v~1,                          | id,v~1,007                        | '007'
            {'id':1,'v':null}                | id,v~1,3                          | 3
            {'id':1,'v':[]}                  | {'id':1,'v':[{'a':1}]}            | [{'a':1}]
            {'id':1,'v':{'a':null,'b':1}}    | {'id':1,'v':{'a':2.5,'b':1}}      | {'a':2.5,'b':1}
            """)
    void aColumnGetsItsTypeFromItsFirstValues(String first, String second, String value) throws IOException {
        Dataset empty = load(first.replace('~', '\n').replace('\'', '"')).dataset();
        assertThat(load(empty, second.replace('~', '\n').replace('\'', '"')).rows())
                .isEqualTo(Map.of("1", "{'v':" + value + "}"));
    }

    @Test
    void saysWhenQuotedBlanksWouldFixAColumnAsText() throws IOException {
        String text = "\"id\",\"v\"\n\"1\",\"\"\n";
        assertThat(load(text).warnings()).singleElement().asString().contains("'v'", "--null");
        assertThat(load(load(text, null, List.of("\"\"")).dataset(), "id,v\n1,0.5\n")
                        .rows())
                .containsEntry("1", "{'v':0.5}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2026-03-04 13:06:07 UTC", "2026-03-04 05:06:07.000 -0800", "2026-03-04 14:06:07+01"})
    void readsTimesAsWarehousesWriteThem(String time) throws IOException {
        assertThat(load(typed(TIMESTAMP), "id,v\n1," + time).rows()).containsEntry("1", "{'v':'2026-03-04T13:06:07Z'}");
    }

    @Test
    void takesNoNumberForAnotherThanItIs() throws IOException {
        assertThatThrownBy(() -> load(typed(TIMESTAMP), "id,v\n1,20260101120000"))
                .hasMessageContainingAll("line 2", "20260101120000");
        assertThatThrownBy(() -> load(typed("\"long\""), "id,v\n1,1.5839201746502392e+18"))
                .hasMessageContainingAll("line 2", "'v'", "digits");
        assertThat(load(typed("\"long\""), "id,v\n1,3.0").rows()).containsEntry("1", "{'v':3}");
        assertThat(load(typed("\"long\""), "{\"id\":\"1\",\"v\":\"3\"}").rows()).containsEntry("1", "{'v':3}");
    }

    @Test
    void skipsTheRowNumbersOfPandasAndR() throws IOException {
        Map<String, String> rows = Map.of("7", "{'v':0.5}");
        assertThat(load(",id,v\n0,7,0.5\n").rows()).isEqualTo(rows);
        assertThat(load("\"\",\"id\",\"v\"\n\"1\",7,0.5\n").rows()).isEqualTo(rows);
        assertThatThrownBy(() -> load(",id,v\nann,7,0.5\n")).hasMessageContainingAll("line 2", "index=False");
        assertThatThrownBy(() -> load(",v\n7,0.5\n")).hasMessageContainingAll("'id'", "index_label");
    }

    @ParameterizedTest
    @ValueSource(strings = {"bzip2", "xz", "deflate", "lz4-framed", "snappy-framed"})
    void readsEveryCodecToItsEnd(String codec) throws IOException {
        Path file = dir.resolve("rows");
        try (OutputStream out =
                new CompressorStreamFactory().createCompressorOutputStream(codec, Files.newOutputStream(file))) {
            out.write("id,v\n1,x\n2,y\n".getBytes(UTF_8));
        }
        assertThat(Loaded.from(keyedBy("id"), file).rows()).isEqualTo(Map.of("1", "{'v':'x'}", "2", "{'v':'y'}"));

        byte[] whole = Files.readAllBytes(file);
        Files.write(file, Arrays.copyOf(whole, whole.length - 3));
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), file)).hasMessageContaining("rows can't be read");
    }

    @ParameterizedTest
    @CsvSource({"a.xlsx,spreadsheet", "a.csv.zip,zip", "a.orc,ORC", "a.feather,Feather", "a.csv.snappy,Snappy"})
    void namesAFormatThatItDoesntRead(String name, String format) throws IOException {
        Path file = Files.write(dir.resolve(name), new byte[] {1, (byte) 0xff, 2});
        assertThatThrownBy(() -> Loaded.from(keyedBy("id"), file)).hasMessageContainingAll(name, format);
    }

    @Test
    void holdsNoMoreOfAFileThanOneLineMayBe() {
        assertThatThrownBy(() -> load("id,v\n1,\"" + "2,open\n".repeat(Limits.REQUEST_BYTES / 6)))
                .hasMessageContainingAll("line 2", "longer than", "quote");
        assertThatThrownBy(() -> load("id,".repeat(1 << 20))).hasMessageContainingAll("line 1", "longer than");
    }

    @Test
    void refusesRowsWhoseColumnsHaveNoEnd() {
        String text = IntStream.range(0, 300_000)
                .mapToObj(i -> "{\"id\":" + i + ",\"k" + i + "\":1}\n")
                .collect(joining());
        assertThatThrownBy(() -> load(text)).hasMessageContainingAll("different fields", "map");
    }

    private static Dataset typed(String type) {
        return keyedBy("id").toBuilder().addSchemas("""
                {"type": "record", "name": "R", "fields": [{"name": "id", "type": "long"}, {"name": "v", "type": %s}]}
                """.formatted(type)).build();
    }

    private Loaded load(Dataset dataset, String text) throws IOException {
        return Loaded.from(dataset, Files.writeString(dir.resolve("rows"), text));
    }

    private Loaded load(String text) throws IOException {
        return load(text, null, null);
    }

    private Loaded load(String text, Quotes quotes, List<String> nulls) throws IOException {
        return Loaded.from(keyedBy("id"), List.of(Files.writeString(dir.resolve("rows"), text)), quotes, nulls);
    }
}
