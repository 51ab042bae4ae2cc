package dev.tarn.client;

import static dev.tarn.client.FakeCluster.keys;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.proto.BaseCoding;
import dev.tarn.protocol.batch.Coding;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValueViewsTest {
    private final FakeCluster cluster = new FakeCluster();
    private final RawDataset dataset = cluster.connect().raw("d");

    private ValueViews read(List<byte[]> keys) {
        return cluster.await(dataset.getViewsAsync(keys, ReadOptions.DEFAULT));
    }

    private static List<String> text(ValueViews views) {
        return IntStream.range(0, views.size())
                .mapToObj(index -> {
                    ByteBuffer copy = ByteBuffer.allocate(Math.max(0, views.length(index)));
                    ByteBuffer copied = views.copyTo(index, copy) ? copy.flip() : null;
                    assertThat(copied).isEqualTo(views.get(index));
                    return copied;
                })
                .map(value -> value == null ? "null" : UTF_8.decode(value).toString())
                .toList();
    }

    @Test
    void viewsFollowTheKeysWhetherTheyWereSentOrConfirmed() {
        cluster.nodes("")
                .forEach(node -> node.values = (key, version) -> key.equals("gone") ? null : key.getBytes(UTF_8));
        List<byte[]> keys = Stream.of("a", "gone", "", "a", "bc")
                .map(key -> key.getBytes(UTF_8))
                .toList();
        for (int round = 0; round < 4; round++) {
            try (ValueViews views = read(keys)) {
                assertThat(text(views)).containsExactly("a", "null", "", "a", "bc");
                assertThat(views.get(4)).matches(ByteBuffer::isReadOnly).matches(value -> value.capacity() == 2);
                assertThat(views.version()).isEqualTo(1);
                assertThat(views.lagMs()).isBetween(100L, 105L);
            }
        }
        assertThat(cluster.nodes("")).anyMatch(node -> node.confirmedKeys > 0);
    }

    @Test
    void aResultStaysRightUntilItIsClosedHoweverManyReadsFollow() {
        ValueViews kept = read(keys(3));
        List<byte[]> copied =
                cluster.await(dataset.getAllAsync(keys(3), ReadOptions.DEFAULT)).values();
        for (int i = 3; i < 50; i++) {
            ValueViews other = read(keys(i + 3).subList(i, i + 3));
            other.close();
            other.close();
        }
        assertThat(text(kept)).containsExactly("k0@1", "k1@1", "k2@1");
        assertThat(copied.get(2)).asString(UTF_8).isEqualTo("k2@1");
        kept.close();
        assertThatThrownBy(() -> kept.get(0)).hasMessageContaining("closed");
    }

    @Test
    void aBufferStaysRightAfterItsResultIsClosed() {
        ByteBuffer kept;
        try (ValueViews views = read(keys(1))) {
            kept = views.get(0).slice();
        }
        for (int i = 1; i < 50; i++) {
            read(keys(i + 1).subList(i, i + 1)).close();
        }
        assertThat(UTF_8.decode(kept).toString()).isEqualTo("k0@1");
    }

    @Test
    void compressedValuesAreDecoded() {
        ByteString dictionary = ByteString.copyFromUtf8("word ".repeat(50));
        cluster.nodes("").forEach(node -> {
            node.values = (key, version) ->
                    Coding.zstd(dictionary).encode((key + "word ".repeat(key.equals("k0") ? 50 : 0)).getBytes(UTF_8));
            node.codings =
                    version -> BaseCoding.newBuilder().setDictionary(dictionary).build();
        });
        assertThat(text(read(keys(2)))).containsExactly("k0" + "word ".repeat(50), "k1");
    }
}
