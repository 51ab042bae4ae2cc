package dev.tarn.input;

import static dev.tarn.input.Loaded.keyedBy;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.common.primitives.Bytes;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.TarnException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextInputTest {
    private static final String CSV = "id,name,score\n1,Zoë,1.5\n2,,2\n";
    private static final Map<String, String> ROWS =
            Map.of("1", "{'name':'Zoë','score':1.5}", "2", "{'name':null,'score':2.0}");

    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                CSV,
                "\uFEFFid,name,score\r\n1,Zoë,1.5\r\n2,,2",
                "id;name;score\n1;Zoë;1.5\n2;;2\n",
                "sep=;\nid;name;score\n1;Zoë;1.5\n2;;2\n",
                "id\tname\tscore\n1\tZoë\t1.5\n2\t\t2\n",
                "\n\nid,name,score\n\n1,Zoë,1.5\n,,\n2,,2\n\n",
                "ID,name,score,\n1,Zoë,1.5,\n2,,2,\n",
                "id, name, score\n1, Zoë, 1.5\n2, , 2\n",
                "\"id\",\"name\",\"score\"\n\"1\",\"Zoë\",\"1.5\"\n\"2\",,\"2\"\n",
                "{\"id\":1,\"name\":\"Zoë\",\"score\":1.5}\n{\"id\":2,\"score\":2}",
                "{\"id\":1,\"name\":\"Zoë\",\"score\":1.5}\r{\"id\":2,\"score\":2}\r",
                "\uFEFF\r\n{\"id\":1,\"name\":\"Zoë\",\"score\":1.5}\r\n \r\n{\"id\":2,\"name\":null,\"score\":2}\r\n"
            })
    void readsTextAsPeopleSaveIt(String text) throws IOException {
        Loaded inferred = load(keyedBy("id"), text);
        assertThat(inferred.rows()).isEqualTo(ROWS);
        assertThat(load(inferred.dataset(), text).rows()).isEqualTo(ROWS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"n/a", "NULL", "#DIV/0!", "(0.25)", "0.25-", "\u22120.25", "\uFF10\uFF0E\uFF15"})
    void aStandInDoesntTurnNumbersIntoTextForGood(String cell) throws IOException {
        assertThatThrownBy(() -> load(keyedBy("id"), "id,x\n1,1.5\n2," + cell))
                .hasMessageContainingAll("line 3", "'x'");
        Path words = Files.writeString(dir.resolve("words.csv"), "id,x\n1,word\n2," + cell);
        assertThat(Loaded.from(keyedBy("id"), List.of(words), null, List.of("")).rows())
                .hasSize(2);
    }

    @Test
    void readsTheInfinityOfPandasOnlyAmongNumbers() throws IOException {
        assertThat(load(keyedBy("id"), "id,x,y\n1,1.5,word\n2,-inf,inf").rows())
                .isEqualTo(Map.of("1", "{'x':1.5,'y':'word'}", "2", "{'x':'-Infinity','y':'inf'}"));
    }

    @Test
    void refusesASpreadsheetsDayNumber() throws IOException {
        Dataset dataset = keyedBy("id").toBuilder().addSchemas("""
                {"type": "record", "name": "R", "fields": [
                  {"name": "id", "type": "long"}, {"name": "day", "type": {"type": "int", "logicalType": "date"}}]}""").build();
        assertThat(load(dataset, "id,day\n1,2024-01-31\n").rows()).containsValue("{'day':'2024-01-31'}");
        assertThatThrownBy(() -> load(dataset, "id,day\n1,45322\n"))
                .hasMessageContainingAll("'day'", "45322", "ISO-8601");
    }

    @Test
    void takesTheDatasetsSpellingOfAHeader() throws IOException {
        Dataset dataset = load(keyedBy("id"), CSV).dataset();
        assertThat(load(dataset, "SCORE,Name,Id\n1.5,Zoë,1\n2,,2\n").rows()).isEqualTo(ROWS);
    }

    @Test
    void readsCompressedAndUtf16Text() throws IOException {
        byte[] twoMembers = Bytes.concat(gzip("id,name,score\n1,Zoë,1.5\n"), gzip("2,,2\n"));
        for (byte[] content :
                new byte[][] {twoMembers, Zstd.compress(CSV.getBytes(UTF_8)), ("\uFEFF" + CSV).getBytes(UTF_16LE)}) {
            assertThat(load(keyedBy("id"), content).rows()).isEqualTo(ROWS);
        }
    }

    @Test
    void refusesCompressedTextThatIsCutShort() throws IOException {
        String text = lines(50_000);
        for (byte[] whole : new byte[][] {gzip(text), Zstd.compress(text.getBytes(UTF_8))}) {
            assertThatThrownBy(() -> load(keyedBy("id"), Arrays.copyOf(whole, whole.length - 9)))
                    .hasMessageContaining("rows can't be read");
        }
    }

    @Test
    void keepsWhatAGuessWouldLose() throws IOException {
        String text = "zip,big,exact,phone,note,first name\n"
                + "01234,9007199254740993,0.12345678901234567890123,+4912,\"\",\"a,\n\"\"b\"\"\"\n"
                + "1234,-1,1.5,5,,NaN\n";
        assertThat(load(keyedBy("zip"), text).rows())
                .containsEntry(
                        "01234",
                        "{'big':9007199254740993,'exact':'0.12345678901234567890123','phone':'+4912','note':'',"
                                + "'first name':'a,\\n\\'b\\''}")
                .containsEntry("1234", "{'big':-1,'exact':'1.5','phone':'5','note':null,'first name':'NaN'}");
    }

    @Test
    void infersFromEveryRowOfABigFile() throws IOException {
        String last = "{\"id\":0,\"n\":0.5,\"tags\":[{\"a\":[]},null,{\"a\":[1]}],\"x\":NaN}\n";
        Map<String, String> rows = load(keyedBy("id"), lines(100_000) + last).rows();
        assertThat(rows)
                .hasSize(100_001)
                .containsEntry("7", "{'n':7.0,'tags':null,'x':null}")
                .containsEntry("0", "{'n':0.5,'tags':[{'a':[]},null,{'a':[1]}],'x':'NaN'}");
    }

    @Test
    void takesAnObjectWithCountlessNamesForAMap() throws IOException {
        String text = IntStream.range(0, 3000)
                .mapToObj(i -> "{\"id\":" + i + ",\"m\":{\"k" + i + "\":1}}\n")
                .collect(joining());
        assertThat(load(keyedBy("id"), text).rows()).containsEntry("5", "{'m':{'k5':1}}");
    }

    @Test
    void namesTheLineAndTheCause() throws IOException {
        Dataset fresh = keyedBy("id");
        Dataset typed = load(fresh, CSV).dataset();
        refuses(typed, "id,name,score\n1,\"a\nb\",1\n\n007,c,2\n", "line 5", "leading zeros");
        refuses(typed, "id;name;score\n1;a;1,5\n", "line 2", "score", "1,5");
        refuses(fresh, "id;score\n1;2\n2;1,5\n", "line 3", "score", "decimal comma");
        refuses(fresh, "id,score\n1,\"1,234.5\"\n", "line 2", "score", "grouped digits");
        refuses(fresh, "id,score\n1.0,2\n", "line 2", "key column", "without a point");
        refuses(typed, "id,name,score\n1,a\n", "line 2", "2 cells", "header has 3");
        refuses(typed, "id,name,score\n1,a,\n2,b,7,\n", "line 3", "more cells", "than line 2");
        refuses(typed, "id,name,score\n1,a,,\n2,b,7,,\n", "line 3", "more cells", "than line 2");
        refuses(typed, "id,name,score\n2,b,7,\n1,a,\n", "line 2", "more cells", "than line 3");
        refuses(typed, "id,name,score\n1,\"a,1\n", "line 2", "EOF");
        refuses(typed, "Report\nid,name,score\n", "line 1", "header", "'id'");
        refuses(typed, "id,name,name\n", "line 1", "two columns");
        refuses(typed, "id,name,score\n,a,1\n", "line 2", "null");
        refuses(typed, "{\"id\":1,\"colour\":2}", "line 1", "colour");
        refuses(fresh, lines(60_000) + "{\"id\":1,\n", "line 60001", "Not valid JSON");
        refuses(fresh, "[{\"id\":1}]", "line 1", "one JSON object", "lines=True");
        refuses(fresh, "{\"id\":1}\r\n\r\n{\"id\"\r\n", "line 3", "Not valid JSON");
        refuses(fresh, lines(2) + "{\"id\":3,\"n\":\"x\"}", "'n'", "integer at", "line 1", "text at", "line 3");
        assertThatThrownBy(() -> load(typed, CSV.getBytes(ISO_8859_1))).hasMessageContaining("UTF-8");
    }

    @Test
    void takesKeyAndValueForADatasetOfBytes() throws IOException {
        assertThat(load(keyedBy(), "Key,Value\n007,AQI=\n").rows()).isEqualTo(Map.of("007", "'AQI='"));
        refuses(keyedBy(), "{\"key\":\"a\",\"value\":\"\",\"more\":1}", "line 1", "key and value");
    }

    private void refuses(Dataset dataset, String text, String... words) {
        assertThatThrownBy(() -> load(dataset, text))
                .isInstanceOf(TarnException.class)
                .hasMessageContaining(dir.resolve("rows").toString())
                .hasMessageContainingAll(words);
    }

    private Loaded load(Dataset dataset, String text) throws IOException {
        return load(dataset, text.getBytes(UTF_8));
    }

    private Loaded load(Dataset dataset, byte[] content) throws IOException {
        return Loaded.from(dataset, Files.write(dir.resolve("rows"), content));
    }

    private static String lines(int count) {
        return IntStream.rangeClosed(1, count)
                .mapToObj(i -> "{\"id\":" + i + ",\"n\":" + i + "}\n")
                .collect(joining());
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }
}
