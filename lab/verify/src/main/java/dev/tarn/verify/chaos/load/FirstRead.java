package dev.tarn.verify.chaos.load;

import com.google.common.base.Stopwatch;
import dev.tarn.bench.Corpus;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.Session;
import dev.tarn.client.TarnClient;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/** A new application: it connects, reads 100 keys in a session, and prints how many milliseconds the read took. */
final class FirstRead {
    private FirstRead() {}

    /** Takes the cluster file, a region and a dataset. */
    @SuppressWarnings("SystemOut")
    static void main(String[] arguments) {
        List<byte[]> keys = LongStream.range(0, 100).mapToObj(Corpus::key).toList();
        Stopwatch watch = Stopwatch.createUnstarted();
        try (TarnClient client = TarnClient.connect(Path.of(arguments[0]), arguments[1])) {
            watch.start();
            List<byte[]> values = client.raw(arguments[2])
                    .getAll(keys, ReadOptions.in(new Session()))
                    .values();
            watch.stop();
            if (values.contains(null)) {
                throw new IllegalStateException("A key is missing");
            }
        }
        System.out.println(watch.elapsed().toNanos() / 1e6);
    }
}
