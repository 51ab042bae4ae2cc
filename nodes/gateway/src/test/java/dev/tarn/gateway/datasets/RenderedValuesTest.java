package dev.tarn.gateway.datasets;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.ValueCodec;
import dev.tarn.records.ValueReader;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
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

    @Test
    void aTextDoesNotKeepItsReaderAlive() {
        RenderedValues rendered = new RenderedValues(1 << 20);
        ValueCodec codec = codec(IntStream.range(0, 1000)
                .mapToObj(i -> ",{'name':'f" + i + "','type':'null','default':null}")
                .collect(joining()));
        byte[] value = codec.fromJava(Map.of("v", new float[100]));
        WeakReference<ValueReader> reader = new WeakReference<>(codec.reader(List.of("v")));
        assertThat(rendered.jsonOf(reader.get(), value)).isNull();
        assertThat(rendered.jsonOf(reader.get(), value)).isNotNull();

        IntStream.range(0, 1000).forEach(i -> codec.reader(List.of("f" + i)));
        System.gc();

        assertThat(reader.get()).isNull();
        assertThat(rendered.jsonOf(codec.reader(List.of("v")), value)).isNotNull();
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
