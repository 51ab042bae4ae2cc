package dev.tarn.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.ValueCodec;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RenderedValuesTest {
    private static final String ROW_START = "{'type':'record','name':'R','fields':[{'name':'id','type':'long'},"
            + "{'name':'v','type':{'type':'array','items':'float'}}";

    @Test
    void aTextIsKeptFromItsSecondReadAndServesOnlyItsOwnBytesAndSchema() {
        RenderedValues rendered = new RenderedValues(1 << 20);
        ValueCodec first = codec("");
        ValueCodec later = codec("", ",{'name':'n','type':'int','default':7}");
        byte[] value = first.fromJava(Map.of("v", new float[100]));
        byte[] other = value.clone();
        other[50] = 1;

        assertThat(rendered.jsonOf(first.reader(), value)).isNull();
        byte[] text = rendered.jsonOf(first.reader(), value);

        assertThat(text).isEqualTo(first.reader().toJson(value));
        assertThat(rendered.jsonOf(first.reader(), value.clone())).isSameAs(text);
        assertThat(rendered.jsonOf(first.reader(), other)).isNull();
        assertThat(rendered.jsonOf(later.reader(), value)).asString().endsWith("\"n\":7}");
    }

    private static ValueCodec codec(String... additions) {
        Dataset.Builder dataset =
                Dataset.newBuilder().setSpec(DatasetSpec.newBuilder().addKeyColumns("id"));
        for (String added : additions) {
            dataset.addSchemas((ROW_START + added + "]}").replace('\'', '"'));
        }
        return DatasetCodec.of(dataset.build()).values();
    }
}
