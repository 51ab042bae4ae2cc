package dev.tarn.store.io;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class NativeMemoryTest {
    /** The filling thread's page faults before and after a safepoint. They show how far it had got, with no clock. */
    private record Safepoint(long asked, long over) {}

    /** A collection needs a safepoint, and all other threads stand still until the last one has reached it. */
    @Test
    void aLargeAllocationHoldsUpNoSafepoint() throws Exception {
        try (Arena arena = Arena.ofShared();
                ExecutorService filler = Executors.newSingleThreadExecutor()) {
            Path stat = filler.submit(() -> {
                        // Loading classes takes faults too.
                        NativeMemory.allocateZeroed(2 * Libc.HUGE_PAGE_BYTES, arena);
                        return Path.of("/proc/thread-self/stat").toRealPath();
                    })
                    .get();
            long start = faults(stat);
            List<Safepoint> safepoints = new ArrayList<>();
            Future<?> fill = filler.submit(() -> NativeMemory.allocateZeroed(512 << 20, arena));
            while (!fill.isDone()) {
                long asked = faults(stat) - start;
                var _ = Thread.getAllStackTraces();
                safepoints.add(new Safepoint(asked, faults(stat) - start));
            }
            fill.get();

            long all = faults(stat) - start;
            assertThat(safepoints.stream()
                            .filter(safepoint -> safepoint.asked > all / 3 && safepoint.over < all * 2 / 3)
                            .count())
                    .as("the safepoints in the middle of the fill")
                    .isPositive();
        }
    }

    /** Once it has freed a large block, the C library serves the like from a heap that it shrinks only from the top. */
    @Test
    void freedMemoryGoesBackToTheKernel() {
        try (Arena first = Arena.ofConfined()) {
            NativeMemory.allocateZeroed(16 << 20, first);
        }
        try (Arena kept = Arena.ofConfined()) {
            long address;
            try (Arena freed = Arena.ofConfined()) {
                address = NativeMemory.allocateZeroed(8 << 20, freed).address();
                NativeMemory.allocateZeroed(8 << 20, kept);
            }
            assertThat(Libc.advise(address, 8 << 20, Libc.MADV_WILLNEED))
                    .as("the range is still mapped")
                    .isFalse();
        }
    }

    private static long faults(Path stat) throws IOException {
        String line = Files.readString(stat);
        return Long.parseLong(Splitter.on(' ')
                .splitToList(line.substring(line.lastIndexOf(')')))
                .get(8));
    }
}
