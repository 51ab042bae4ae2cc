package dev.tarn.client;

import static dev.tarn.client.FakeCluster.keys;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.DatasetSpec;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client keeps the values of keys that repeat, and servers confirm them. */
class HeldValuesTest {
    private static final List<byte[]> KEYS = keys(20);

    private final FakeCluster cluster = new FakeCluster();
    private final TarnClient client = cluster.connect();

    /** Checks the first value, spoils all as a careless caller might, and returns how many were confirmed. */
    private int read(String first) {
        cluster.nodes("").forEach(node -> node.confirmedKeys = 0);
        List<byte[]> values = cluster.await(client.raw("d").getAllAsync(KEYS, ReadOptions.DEFAULT))
                .values();
        assertThat(values.get(0)).asString(UTF_8).isEqualTo(first);
        values.forEach(value -> Arrays.fill(value, (byte) 0));
        return cluster.nodes("").stream().mapToInt(node -> node.confirmedKeys).sum();
    }

    private void warm() {
        assertThat(read("k0@1")).isZero();
        assertThat(read("k0@1")).isZero();
        assertThat(read("k0@1")).isEqualTo(KEYS.size());
        assertThat(read("k0@1")).isEqualTo(KEYS.size());
    }

    @Test
    void aWriteOrASwapHasTheValueSentOnce() {
        warm();
        cluster.nodes("").forEach(node -> {
            node.position = 5;
            node.values = (key, version) -> ("written@" + version).getBytes(UTF_8);
        });
        assertThat(read("written@1")).isZero();
        assertThat(read("written@1")).isEqualTo(KEYS.size());

        cluster.nodes("").forEach(node -> node.knownVersion = 2);
        read("written@2");
        assertThat(read("written@2")).isEqualTo(KEYS.size());
    }

    @Test
    void aNewDatasetOfTheSameNameSharesNothing() {
        warm();
        cluster.putDataset(2, DatasetSpec.newBuilder().setName("d"));
        cluster.nodes("").forEach(node -> node.values = (key, version) -> "other".getBytes(UTF_8));
        assertThat(read("other")).isZero();
    }
}
