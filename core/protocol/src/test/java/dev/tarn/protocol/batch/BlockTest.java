package dev.tarn.protocol.batch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class BlockTest {
    @Test
    void readsBackWhatWasAdded() {
        Block block = Block.parse(block("a=1", "=no key", "empty="));
        List<String> entries = new ArrayList<>();
        block.forEach((key, value) -> entries.add(new String(key, UTF_8) + "=" + new String(value, UTF_8)));
        assertThat(entries).containsExactly("a=1", "=no key", "empty=");
        assertThat(block.attempt()).isEqualTo(7);
        assertThat(block.totals().keys()).isEqualTo(3);
        assertThat(block.totals().bytes()).isEqualTo(13);
    }

    @Test
    void totalsDependOnTheEntriesButNotOnTheirOrder() {
        BlockTotals whole = totals("a=1", "b=2", "c=3");
        assertThat(totals("c=3").plus(totals("b=2", "a=1"))).isEqualTo(whole);
        assertThat(totals("a=2", "b=1", "c=3")).isNotEqualTo(whole);
    }

    @Test
    void refusesEveryFlippedByteAndEveryTruncation() {
        byte[] block = block("a=1", "bb=22");
        for (int at = 0; at < block.length; at++) {
            byte[] flipped = block.clone();
            flipped[at] ^= (byte) (1 << at % 8);
            byte[] cut = Arrays.copyOf(block, at);
            assertThatThrownBy(() -> Block.parse(flipped)).isInstanceOf(TarnException.class);
            assertThatThrownBy(() -> Block.parse(cut)).isInstanceOf(TarnException.class);
        }
    }

    @Test
    void theLargestEntryFitsALogRecordAndALargerIsRefused() {
        BlockBuilder builder = new BlockBuilder(7);
        assertThatThrownBy(() -> builder.add(new byte[1], new byte[EntryLayout.BASE.maxValueBytes() + 1]))
                .isInstanceOf(TarnException.class);
        builder.add(new byte[Limits.KEY_BYTES], new byte[EntryLayout.BASE.maxValueBytes()]);
        assertThat(builder.fits(new byte[1], new byte[1])).isFalse();
        byte[] block = builder.finish();
        assertThat(block.length).isLessThan(Limits.LOG_RECORD_BYTES);
        assertThat(Block.parse(block).totals()).isEqualTo(builder.totals());
    }

    private static BlockTotals totals(String... entries) {
        return Block.parse(block(entries)).totals();
    }

    private static byte[] block(String... entries) {
        BlockBuilder builder = new BlockBuilder(7);
        for (String entry : entries) {
            String[] parts = entry.split("=", -1);
            builder.add(parts[0].getBytes(UTF_8), parts[1].getBytes(UTF_8));
        }
        return builder.finish();
    }
}
