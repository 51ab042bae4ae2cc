package dev.tarn.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.records.Json;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnnamedFieldsTest {
    private static final Schema POINT = SchemaBuilder.record("Point")
            .fields()
            .optionalLong("x")
            .optionalLong("y")
            .endRecord();
    private static final Schema ROW = SchemaBuilder.record("Row")
            .fields()
            .optionalLong("n")
            .name("at")
            .type()
            .optional()
            .type(POINT)
            .name("path")
            .type()
            .optional()
            .array()
            .items(POINT)
            .endRecord();

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            {'N':1}                                                  | at path
            {'n':null,'at':null,'path':[]}                           | ""
            {'at':{'x':1},'path':[{'y':1}]};{'n':1}                  | at.y path.x
            {'at':{'x':1},'path':[{'y':1},{'x':1}]};{'at':{'y':null}} | n
            """)
    void findsWhatNoRowNames(String rows, String paths) {
        UnnamedFields unnamed = new UnnamedFields(ROW);
        for (String row : rows.split(";", -1)) {
            unnamed.note(Json.parse(row.replace('\'', '"').getBytes(UTF_8)));
        }
        assertThat(String.join(" ", unnamed.paths().sorted().toList())).isEqualTo(paths);
    }

    @Test
    void findsTheFieldsOfRecordsThatAreOnlyNull() {
        UnnamedFields unnamed = new UnnamedFields(ROW);
        unnamed.note(Json.parse("{\"path\":[]}".getBytes(UTF_8)));
        assertThat(unnamed.withinNulls()).containsExactlyInAnyOrder("path.x", "path.y");
    }
}
