package dev.tarn.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.GetRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Requests that arrive together share their look-ups, and each must still get its own answer. */
class GroupedReadTest {
    /** In turn pushed, streamed over, deleted, and never written. */
    private static final List<String> KEYS = Rig.keys(200);

    private Rig rig;

    @BeforeEach
    void start(@TempDir Path dir) {
        rig = new Rig(dir, DatasetSpec.newBuilder());
        rig.pushVersion(
                1,
                IntStream.range(0, KEYS.size())
                        .filter(key -> key % 4 != 3)
                        .mapToObj(key -> Map.entry(KEYS.get(key), ("pushed " + key).getBytes(UTF_8)))
                        .toList(),
                "a",
                "b",
                "c");
        for (int key = 0; key < KEYS.size(); key += 4) {
            rig.put(KEYS.get(key + 1), "streamed " + (key + 1));
            rig.append(Rig.record(KEYS.get(key + 2)).setDelete(true));
        }
        rig.loop.runFor(1_000);
    }

    @AfterEach
    void stop() {
        rig.close();
    }

    private static GetRequest get(long dataset, long version, long minPosition, boolean asStored, int... keys) {
        long[] positions = new long[keys.length];
        Arrays.fill(positions, minPosition);
        byte[][] encoded = Arrays.stream(keys)
                .mapToObj(key -> KEYS.get(key).getBytes(UTF_8))
                .toArray(byte[][]::new);
        return new GetRequest(
                dataset,
                version,
                encoded,
                positions,
                500,
                null,
                asStored,
                GetRequest.NO_TIMEOUT,
                0,
                false,
                GetRequest.NONE_HELD);
    }

    private static List<String> texts(GetReply reply) {
        return Arrays.stream(reply.values())
                .map(value -> value == null ? null : new String(value, UTF_8))
                .toList();
    }

    private static String expected(int key) {
        return key % 4 > 1 ? null : (key % 4 == 0 ? "pushed " : "streamed ") + key;
    }

    @Test
    void requestsOfAllSizesGetTheirOwnValues() {
        Random random = new Random(1);
        List<int[]> keys = new ArrayList<>();
        List<GetRequest> gets = new ArrayList<>();
        for (int i = 0; i < 300; i++) {
            keys.add(random.ints(i % 50 == 49 ? 150 : random.nextInt(4), 0, KEYS.size())
                    .toArray());
            gets.add(get(Rig.DATASET, 1, 0, random.nextBoolean(), keys.getLast()));
        }
        List<CompletableFuture<GetReply>> replies = rig.server("b").serveTogether(gets);
        for (int i = 0; i < gets.size(); i++) {
            assertThat(texts(rig.await(replies.get(i))))
                    .isEqualTo(Arrays.stream(keys.get(i))
                            .mapToObj(GroupedReadTest::expected)
                            .toList());
        }
    }

    @Test
    void onlyAWritersQuestionCountsAsNoKeyOfAQuota() {
        rig.change(dataset -> dataset.getQuotaBuilder().setKeysPerSecond(1));
        rig.loop.runFor(1_000);
        byte[] question = question();
        assertThat(isRefusedAtLast(question)).isFalse();
        assertThat(isRefusedAtLast(get(Rig.DATASET, 1, 0, true, 0)))
                .as("an ordinary get")
                .isTrue();
        assertThat(isRefusedAtLast(KEYS.get(0).getBytes(UTF_8)))
                .as("a key that exists")
                .isTrue();
        assertThat(isRefusedAtLast(KEYS.get(3).getBytes(UTF_8)))
                .as("an absent key")
                .isTrue();

        rig.append(Rig.record("").setKey(ByteString.copyFrom(question)).setPut(ByteString.copyFromUtf8("a user's")));
        assertThat(isRefusedAtLast(question))
                .as("a user's key of the same form")
                .isTrue();
    }

    @Test
    void norIsItAmongTheHottestKeys() {
        byte[] read = KEYS.get(0).getBytes(UTF_8);
        for (int i = 0; i < 120; i++) {
            rig.server("b").serveTogether(List.of(withAWritersWait(question()), withAWritersWait(read)));
            rig.loop.runFor(100);
        }
        assertThat(rig.server("b").report().getTraffic(0).getHotKeysList())
                .extracting(hot -> hot.getKey().toByteArray())
                .containsExactly(read);
    }

    private byte[] question() {
        KeyPlacement placement = KeyPlacement.of(rig.dataset().getSpec());
        return IntStream.range(0, 100)
                .mapToObj(GetRequest::handoverKey)
                .filter(key -> placement.partition(key) == 0)
                .findFirst()
                .orElseThrow();
    }

    private static GetRequest withAWritersWait(byte[] key) {
        return new GetRequest(Rig.DATASET, 1, new byte[][] {key}, new long[1], GetRequest.HANDOVER_WAIT_MS, null);
    }

    private boolean isRefusedAtLast(byte[] key) {
        return isRefusedAtLast(withAWritersWait(key));
    }

    private boolean isRefusedAtLast(GetRequest get) {
        rig.loop.runFor(3_000);
        for (int i = 0; i < 5; i++) {
            rig.server("b").serveTogether(List.of(get));
        }
        return rig.server("b").serveTogether(List.of(get)).getFirst().isCompletedExceptionally();
    }

    @Test
    void aRequestThatWaitsOrFailsHoldsUpNoOther() {
        List<CompletableFuture<GetReply>> replies = rig.server("b")
                .serveTogether(List.of(
                        get(Rig.DATASET, 1, 0, true, 0),
                        get(Rig.DATASET, 1, rig.logEnd() + 1, true, 4),
                        get(Rig.DATASET + 1, 1, 0, true, 8),
                        get(Rig.DATASET, 2, 0, true, 12),
                        get(Rig.DATASET, 1, 0, true, 17)));

        assertThat(texts(replies.get(0).resultNow())).containsExactly("pushed 0");
        assertThat(replies.get(1)).isNotDone();
        assertThat(replies.get(2).exceptionNow()).hasMessageContaining("doesn't know the dataset");
        assertThat(texts(replies.get(4).resultNow())).containsExactly("streamed 17");
        rig.put(KEYS.get(4), "awaited");
        assertThat(texts(rig.await(replies.get(1)))).containsExactly("awaited");
        assertThat(rig.await(replies.get(3)).outcomes()).containsExactly(Outcome.NO_VERSION);
    }
}
