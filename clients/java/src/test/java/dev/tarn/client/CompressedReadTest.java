package dev.tarn.client;

import static dev.tarn.client.FakeCluster.keys;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.BaseCoding;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.Coding;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each version has a dictionary of its own, without which its values don't decode. */
class CompressedReadTest {
    private final FakeCluster cluster = new FakeCluster();
    private final RawDataset dataset = cluster.connect().raw("d");

    @BeforeEach
    void compressAll() {
        onAll(node -> {
            node.values = (key, version) -> Coding.zstd(dictionary(version)).encode(value(key, version));
            node.codings = version ->
                    BaseCoding.newBuilder().setDictionary(dictionary(version)).build();
        });
    }

    @Test
    void aVersionsDictionaryIsFetchedOnce() {
        CompletableFuture<ReadResult<byte[]>> other = read(3);
        assertReads(1);
        assertThat(cluster.await(other).values()).contains(value("k2", 1));
        assertReads(1);
        assertThat(codingCalls()).isEqualTo(1);
    }

    @Test
    void aVersionThatTheControlStateDoesNotShowYetIsDecodedWithItsOwnDictionary() {
        assertReads(1);
        onAll(node -> node.knownVersion = 2);
        assertReads(2);
    }

    @Test
    void aValueThatOnlyLooksCompressedStaysAsItIs() {
        byte[] frame = Coding.zstd(dictionary(1)).encode(value("k0", 1));
        onAll(node -> node.position = 5);
        assertThat(cluster.await(read(1)).values()).as("streamed").containsExactly(frame);
        assertThat(codingCalls()).isZero();

        onAll(node -> {
            node.position = 0;
            node.codings = version -> BaseCoding.getDefaultInstance();
        });
        assertThat(cluster.await(read(1)).values()).as("in a plain base").containsExactly(frame);
    }

    @Test
    void serversThatFallSilentAfterTheirAnswerCostLittleTime() {
        long startMs = cluster.loop.nowMs();
        CompletableFuture<ReadResult<byte[]>> read = read(1);
        cluster.loop.runFor(0);
        cluster.nodes("east").forEach(node -> node.silent = true);
        assertThat(cluster.await(read).values()).containsExactly(value("k0", 1));
        assertThat(cluster.loop.nowMs() - startMs).isLessThan(2 * FakeCluster.REMOTE_MS);
    }

    @Test
    void aReadStartsOverIfItsVersionGoesBeforeTheDictionaryComes() {
        onAll(node -> {
            var held = node.codings;
            node.codings = version -> {
                if (version == 1) {
                    onAll(any -> any.knownVersion = 3);
                    throw new TarnException(ErrorCode.UNAVAILABLE, "Gone");
                }
                return held.apply(version);
            };
        });
        assertReads(3);
    }

    @Test
    void anAnswerThatNeedsADictionaryWhichARewriteHasDroppedIsAskedForAgain() {
        Coding rewritten = Coding.zstd(ByteString.EMPTY);
        byte[] namesADictionary = HexFormat.of().parseHex("28b52ffd21070109000061");
        onAll(node -> {
            node.values = (key, version) -> namesADictionary;
            node.codings = version ->
                    BaseCoding.newBuilder().setDictionary(ByteString.EMPTY).build();
        });
        CompletableFuture<ReadResult<byte[]>> read = read(1);
        cluster.loop.runFor(50);
        onAll(node -> node.values = (key, version) -> rewritten.encode(value(key, version)));
        assertThat(cluster.await(read).values()).containsExactly(value("k0", 1));
    }

    @Test
    void theTimeoutCoversTheDictionary() {
        long startMs = cluster.loop.nowMs();
        var read = dataset.getAllAsync(keys(1), ReadOptions.DEFAULT.withTimeout(Duration.ofMillis(100)));
        cluster.loop.runFor(0);
        onAll(node -> node.silent = true);
        cluster.assertFails(read, ErrorCode.UNAVAILABLE);
        assertThat(cluster.loop.nowMs() - startMs).isLessThan(110);

        onAll(node -> node.silent = false);
        assertReads(1);
    }

    @Test
    void theLimitOnARequestCountsDecodedBytes() {
        byte[] frame = Coding.zstd(dictionary(1)).encode(new byte[Limits.VALUE_BYTES]);
        onAll(node -> node.values = (key, version) -> frame);
        assertThat(cluster.await(read(4)).values().get(3).length).isEqualTo(Limits.VALUE_BYTES);
        cluster.assertFails(read(5), ErrorCode.TOO_LARGE);
    }

    private void assertReads(long version) {
        ReadResult<byte[]> result = cluster.await(read(2));
        assertThat(result.version()).isEqualTo(version);
        assertThat(result.values()).containsExactly(value("k0", version), value("k1", version));
    }

    private CompletableFuture<ReadResult<byte[]>> read(int keys) {
        return dataset.getAllAsync(keys(keys), ReadOptions.DEFAULT);
    }

    private void onAll(Consumer<FakeNode> change) {
        cluster.nodes("").forEach(change);
    }

    private int codingCalls() {
        return cluster.nodes("").stream().mapToInt(node -> node.codingCalls).sum();
    }

    private static ByteString dictionary(long version) {
        return ByteString.copyFromUtf8(("Words of version " + version + ". ").repeat(10));
    }

    private static byte[] value(String key, long version) {
        return (key + dictionary(version).toStringUtf8()).getBytes(UTF_8);
    }
}
