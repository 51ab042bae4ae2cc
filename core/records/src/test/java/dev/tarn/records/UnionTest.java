package dev.tarn.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.junit.jupiter.api.Test;

/** Avro's generic data keeps the branch that Avro gives it, though an earlier one could take it as something else. */
class UnionTest {
    private static final String DATE = "{'type':'int','logicalType':'date'}";
    private static final String TIMESTAMP = "{'type':'long','logicalType':'timestamp-millis'}";
    private static final String DECIMAL = "{'type':'fixed','name':'D','size':1,'logicalType':'decimal','precision':2}";

    @Test
    void aDateIsNoTimestamp() {
        assertThat(stored(TIMESTAMP + "," + DATE, 1)).isEqualTo("{'u':'1970-01-02'}");
    }

    @Test
    void bytesAreNoDecimal() {
        assertThat(stored(DECIMAL + ",'bytes'", ByteBuffer.wrap(new byte[] {7})))
                .isEqualTo("{'u':'Bw=='}");
    }

    @Test
    void aDecimalIsNoBytes() {
        Schema decimal = new Schema.Parser().parse(DECIMAL.replace('\'', '"'));
        assertThat(stored("'bytes'," + DECIMAL, new GenericData.Fixed(decimal, new byte[] {7})))
                .isEqualTo("{'u':'7'}");
    }

    @Test
    void anIntegerStillPrefersLongToDouble() {
        assertThat(stored("'double','long'", 1)).isEqualTo("{'u':1}");
    }

    private static String stored(String branches, Object value) {
        DatasetCodec codec = Fixtures.codec(Fixtures.row("u [" + branches + "]"));
        GenericData.Record row = new GenericData.Record(codec.schemas().row(1));
        row.put("u", value);
        return Fixtures.text(codec, codec.values().fromRecord(row));
    }
}
