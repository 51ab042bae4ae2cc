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
    /**
     * A collection needs a safepoint, and all other threads stand still until the last one has reached it. A fill that holds
     * safepoints up can never have one in its middle. One that doesn't may end while this thread has no core, so it gets more tries.
     */
    @Test
    void aLargeAllocationHoldsUpNoSafepoint() throws Exception {
        try (ExecutorService filler = Executors.newSingleThreadExecutor()) {
            Path stat = filler.submit(() -> {
                        // Loading classes takes faults too.
                        try (Arena arena = Arena.ofConfined()) {
                            NativeMemory.allocateZeroed(2 * Libc.HUGE_PAGE_BYTES, arena);
                        }
                        return Path.of("/proc/thread-self/stat").toRealPath();
                    })
                    .get();
            boolean seen = false;
            for (int fill = 0; fill < 50 && !seen; fill++) {
                seen = hasSafepointInItsMiddle(filler, stat);
            }
            assertThat(seen).as("a safepoint in the middle of a fill").isTrue();
        }
    }

    /** The filling thread's page faults before and after a safepoint. They show how far it had got, with no clock. */
    private record Safepoint(long asked, long over) {}

    private static boolean hasSafepointInItsMiddle(ExecutorService filler, Path stat) throws Exception {
        try (Arena arena = Arena.ofShared()) {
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
            return safepoints.stream().anyMatch(safepoint -> safepoint.asked > all / 3 && safepoint.over < all * 2 / 3);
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
