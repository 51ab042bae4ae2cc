package dev.tarn.bench;

import dev.tarn.client.*;
import dev.tarn.protocol.config.*;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.*;

/** The loads of bytes.py. It does each line of its input, and answers with a line that begins with the bytes that it wrote. */
public final class ByteLoad {
    static ClusterConfig config;
    static List<RawDataset> writers = new ArrayList<>();
    static long tag = -1;

    public static void main(String[] args) throws Exception {
        config = ClusterFile.read(Path.of(System.getenv("TARN_CLUSTER"))).asUser("admin");
        TarnTarget.holdValues(false);
        TarnTarget pushed = new TarnTarget(config, "east", "p", 1, List.of());
        Target.Reader streamed = new TarnTarget(config, "east", "s", 1, List.of()).readers().getFirst();
        for (int i = 0; i < 4; i++) writers.add(TarnClient.connect(config, "east").raw("s"));
        for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
            String verb = in.next();
            int count = in.nextInt(), bytes = in.nextInt(), seconds = in.nextInt();
            Workload workload = Workload.of("keys = " + (verb.equals("push") ? count : 1_000_000) + "\nvalue_bytes = " + bytes + "\nbatch_keys = 1\nreads_per_second = 0\nskew = 0.8");
            System.out.println(verb.equals("push") ? push(pushed, new Corpus(workload), count, bytes) : stream(streamed, workload, count, bytes, seconds));
        }
        System.exit(0);
    }

    static String push(TarnTarget target, Corpus corpus, int keys, int bytes) throws Exception {
        long own = 1000 - --tag, start = System.nanoTime();
        target.writePush(corpus, own).commit();
        double seconds = (System.nanoTime() - start) / 1e9;
        Map<Long, Long> sample = new HashMap<>();
        new Random().longs(200, 0, keys).forEach(number -> sample.put(number, own));
        return "%d served after %.1f s, %d wrong".formatted((long) keys * bytes, seconds, wrong(target.readers().getFirst(), corpus, sample));
    }

    /** An open loop with uneven keys, each of which has one writer. */
    static String stream(Target.Reader reader, Workload workload, int rate, int bytes, int seconds) throws Exception {
        Corpus corpus = new Corpus(workload);
        SplittableRandom random = new SplittableRandom();
        KeyPicker picker = new KeyPicker(workload, random, 8e6);
        Histogram millis = new ConcurrentHistogram(3);
        Map<Long, Long> last = new HashMap<>();
        List<CompletableFuture<?>> all = new ArrayList<>();
        for (long next = System.nanoTime(); all.size() < rate * seconds; ) {
            long due = next += (long) (random.nextExponential() * 1e9 / rate), number = picker.pick();
            LockSupport.parkNanos(due - System.nanoTime());
            RawDataset writer = writers.get((int) (number % writers.size()));
            writer.room().join();
            all.add(writer.writeAsync(List.of(Write.put(Corpus.key(number), corpus.value(number, --tag))))
                    .thenAccept(WriteResult::requireSaved).thenRun(() -> millis.recordValue(Math.max(0, System.nanoTime() - due) / 1_000_000)));
            if (number % 97 == 1) last.put(number, tag);
        }
        long failed = all.stream().filter(write -> write.handle((_, failure) -> failure != null).join()).count();
        return "%d saves p50 %d p99 %d ms, %d failed, %d wrong".formatted((long) all.size() * bytes, millis.getValueAtPercentile(50), millis.getValueAtPercentile(99), failed, wrong(reader, corpus, last));
    }

    static int wrong(Target.Reader reader, Corpus corpus, Map<Long, Long> tags) throws Exception {
        List<Long> left = new ArrayList<>(tags.keySet());
        for (int tries = 0; tries < 40 && !left.isEmpty(); tries++) {
            Thread.sleep(250);
            var answer = TarnClient.await(reader.read(left.stream().map(Corpus::key).toList()));
            int[] at = {0};
            left = left.stream().filter(number -> {
                ByteBuffer value = answer.value(at[0]++);
                return value == null || corpus.tagOf(number, value) != tags.get(number);
            }).toList();
        }
        return left.size();
    }
}
