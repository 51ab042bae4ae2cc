package dev.tarn.client.read;

import dev.tarn.client.RawDataset;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.runtime.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads whose outcome is ignored, so that the caller's first doesn't pay for loading classes and for the interpreter. */
public final class PracticeReads {
    private static final int READS = 30;
    private static final int KEYS = 100;
    /** Keys are hashed in different ways by their length. */
    private static final int LONGEST_KEY = 40;

    private static final AtomicBoolean PROCESS_IS_WARM = new AtomicBoolean();

    private PracticeReads() {}

    /** Blocks. Only a process's first client needs the reads that go to stand-ins. */
    public static void run(@Nullable RawDataset real, Function<Transport, RawDataset> over, Duration timeout) {
        if (!PROCESS_IS_WARM.getAndSet(true)) {
            RawDataset standIn = over.apply(new StandInServers());
            List<byte[]> keys = IntStream.range(0, KEYS)
                    .mapToObj(i -> new byte[1 + i % LONGEST_KEY])
                    .toList();
            for (int i = 0; i < READS; i++) {
                read(standIn, keys, timeout);
            }
            TarnClient.await(standIn.getAllAsync(keys, options(timeout)).handle((result, failure) -> true));
        }
        if (real != null) {
            read(real, List.of(new byte[1]), timeout);
        }
    }

    private static void read(RawDataset dataset, List<byte[]> keys, Duration timeout) {
        try {
            dataset.getAll(keys, options(timeout));
        } catch (TarnException e) {
            // The caller's own reads will tell.
        }
    }

    private static ReadOptions options(Duration timeout) {
        return ReadOptions.in(new Session()).withTimeout(timeout);
    }
}
