package dev.tarn.client.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import dev.tarn.client.read.Answers;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.get.View;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CacheTableTest {
    private static final int MAX_BYTES = 1 << 20;

    private final CacheTable table = new CacheTable(MAX_BYTES);

    private void put(int number, long hash, int valueBytes) {
        Answers answers = new Answers(1, 1);
        answers.arrays[0] = new byte[valueBytes];
        answers.lengths[0] = valueBytes;
        table.put(new CacheEntry(1, null, Ints.toByteArray(number), answers, 0), hash);
    }

    private CacheEntry find(long dataset, View view, int number, long hash) {
        return table.find(dataset, view, new byte[][] {Ints.toByteArray(number)}, new long[] {hash})[0];
    }

    private static long hash(int number) {
        return KeyHash.of(Ints.toByteArray(number));
    }

    @Test
    void aScanOfColdKeysStaysWithinTheBoundAndLeavesTheHotOnes() {
        for (int hot = 0; hot < 100; hot++) {
            put(hot, hash(hot), 1000);
        }
        for (int cold = 100; cold < 50_000; cold++) {
            put(cold, hash(cold), 1000);
            assertThat(table.bytes()).isLessThanOrEqualTo(MAX_BYTES);
            assertThat(find(1, null, cold % 100, hash(cold % 100))).isNotNull();
        }
        int held = IntStream.range(0, 50_000)
                .mapToObj(number -> find(1, null, number, hash(number)))
                .filter(Objects::nonNull)
                .mapToInt(CacheEntry::bytes)
                .sum();
        assertThat(held).isBetween(MAX_BYTES / 10 * 9, MAX_BYTES);
        put(-1, hash(-1), MAX_BYTES);
        assertThat(find(1, null, -1, hash(-1))).isNull();
    }

    @Test
    void anEntryAnswersOnlyForItsOwnKeyDatasetAndView() {
        put(1, 7, 10);
        put(1, 7, 20);
        assertThat(find(1, null, 1, 7).keyAndValue).hasSize(Integer.BYTES + 20);
        assertThat(table.bytes()).isEqualTo(find(1, null, 1, 7).bytes());
        assertThat(find(1, null, 2, 7)).isNull();
        assertThat(find(2, null, 1, 7)).isNull();
        assertThat(find(1, new View.Fields(List.of("a")), 1, 7)).isNull();
    }
}
