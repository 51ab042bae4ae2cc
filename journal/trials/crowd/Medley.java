import static dev.tarn.client.TarnClient.await;

import dev.tarn.client.*;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.config.ClusterFile;
import dev.tarn.protocol.get.View;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.stream.IntStream;
import org.apache.avro.generic.GenericRecord;

/** Gets, projections, scores and lists of two datasets at once, beside writes. Every row names its key and its write, and each answer is checked. */
public class Medley {
    static final int ROWS = 1950, LONG_LIST = 1600;
    static final float[] QUERY = new float[19];
    record Saved(int seq, long atMs) {}
    static final AtomicReferenceArray<Saved> SAVED = new AtomicReferenceArray<>(4096);
    static final AtomicIntegerArray ISSUED = new AtomicIntegerArray(4096);
    static final Map<String, Integer> PUSH_OF_VERSION = new ConcurrentHashMap<>(), COUNTS = new ConcurrentSkipListMap<>();
    static final Session[] WRITERS = {new Session(), new Session()};
    static volatile boolean on = true;

    static long now() { return System.nanoTime() / 1_000_000; }
    static int member(int row) { return row < LONG_LIST ? 0 : 1 + (row - LONG_LIST) / 50; }
    static List<Object> key(int row) { return List.of((long) member(row), (long) row); }
    static String pad(int id, int seq) { return ("the row " + id + " has the write " + seq + ";").repeat(id < 2048 ? 10 : 200); }
    static void count(String what) { COUNTS.merge(what, 1, Integer::sum); }
    static void require(boolean holds, String otherwise) { if (!holds) count("WRONG " + otherwise); }

    static void write(RecordDataset dataset, int d, Random random) {
        int[] rows = random.ints(0, ROWS).filter(row -> row % 3 > 0).distinct().limit(12).toArray();
        List<RecordWrite> writes = new ArrayList<>();
        for (int row : rows) {
            int id = 2048 * d + row, seq = ISSUED.incrementAndGet(id);
            List<Float> vec = new ArrayList<>(Collections.nCopies(QUERY.length, 1f));
            vec.set(0, (float) id);
            vec.set(17, (float) seq);
            Map<String, Object> fields = Map.of("seq", (long) seq, "vec", vec, "pad", pad(id, seq));
            writes.add(row % 3 == 1 ? RecordWrite.set(key(row), fields) : RecordWrite.put(key(row), fields));
        }
        await(dataset.writeAsync(writes, WRITERS[d])).requireSaved();
        for (int row : rows) SAVED.set(2048 * d + row, new Saved(ISSUED.get(2048 * d + row), now()));
        count("writes");
    }

    static int check(int id, GenericRecord row) {
        int seq = ((Long) row.get("seq")).intValue();
        List<?> vec = (List<?>) row.get("vec");
        require(vec.get(0).equals((float) id) && vec.get(17).equals((float) seq), "vector");
        require(!row.hasField("pad") || row.get("pad").toString().equals(pad(id, seq)), "text");
        return seq;
    }

    static int check(int id, Float score) {
        require(score.intValue() / 4096 == id, "score");
        return score.intValue() % 4096;
    }

    static void read(RecordDataset dataset, int d, Random random, Session own, int[] seen) {
        int kind = random.nextInt(41) / 8, mode = random.nextInt(3), member = kind == 5 ? 0 : random.nextInt(8);
        kind = kind == 3 && member == 0 ? 4 : kind;
        Saved[] before = IntStream.range(0, ROWS).mapToObj(row -> SAVED.get(2048 * d + row)).toArray(Saved[]::new);
        ReadOptions options = mode == 0 ? ReadOptions.DEFAULT : ReadOptions.in(mode == 1 ? own : Session.fromToken(WRITERS[d].token()));
        int[] rows = kind < 3 ? random.ints(0, ROWS).distinct().limit(1 + random.nextInt(60)).toArray() : IntStream.range(0, ROWS).filter(row -> member(row) == member).toArray();
        List<?> keys = Arrays.stream(rows).mapToObj(Medley::key).toList();
        long startMs = now(), version, lagMs;
        List<?> values;
        if (kind < 2) {
            var got = (kind == 0 ? dataset : dataset.select("seq", "vec")).getAll(keys, options);
            values = got.values(); version = got.version(); lagMs = got.lagMs();
        } else if (kind == 2) {
            var got = await(dataset.scoreAsync(keys, "vec", View.Metric.DOT, QUERY, options));
            values = got.values(); version = got.version(); lagMs = got.lagMs();
        } else {
            ListResult<?> got = kind == 4 ? await(dataset.topAsync(20, (long) member, "vec", View.Metric.DOT, QUERY, options)) : dataset.list((long) member, Listing.ALL, options);
            int last = rows[rows.length - 1];
            rows = kind == 4 ? IntStream.range(0, 20).map(i -> last - i).toArray() : rows;
            require(got.keys().equals(Arrays.stream(rows).mapToObj(Medley::key).toList()), "list's keys");
            values = got.values(); version = got.version(); lagMs = got.lagMs();
        }
        for (int i = 0; i < rows.length; i++) {
            int row = rows[i], id = 2048 * d + row, seq = values.get(i) instanceof Float score ? check(id, score) : check(id, (GenericRecord) values.get(i));
            if (row % 3 == 0) {
                require(PUSH_OF_VERSION.computeIfAbsent(d + "/" + version, _ -> seq) == seq, "mix of versions");
                continue;
            }
            require(seq <= ISSUED.get(id), "unwritten");
            require(before[row] == null || seq >= before[row].seq || (mode < 2 && before[row].atMs >= startMs - lagMs), mode == 2 ? "own write" : "lag");
            require(mode != 1 || seq >= seen[row], "backward");
            seen[row] = mode == 1 ? seq : seen[row];
        }
        count("kind " + kind);
        if (lagMs > 5000) count("stale");
    }

    static Thread repeat(long restMs, Runnable step) {
        return Thread.ofPlatform().start(() -> {
            while (on) {
                long startMs = now();
                try { step.run(); } catch (TarnException e) { count(e.code() + " " + e.getMessage().replaceAll("[0-9]+", "N")); } catch (RuntimeException e) { count("WRONG " + e); }
                if (now() - startMs > 11_000) count("a call took over 11 s");
                java.util.concurrent.locks.LockSupport.parkNanos(restMs * 1_000_000);
            }
        });
    }

    public static void main(String[] args) throws Exception {
        QUERY[0] = 4096;
        QUERY[17] = 1;
        List<TarnClient> clients = new ArrayList<>();
        for (int i = 0; i < 3; i++) clients.add(TarnClient.connect(ClusterFile.read(Path.of(args[0])), "east", 1));
        List<Thread> threads = new ArrayList<>();
        for (int d : List.of(0, 1)) {
            Random random = new Random(d);
            write(clients.get(2).records("d" + d), d, random);
            threads.add(repeat(30, () -> write(clients.get(2).records("d" + d), d, random)));
        }
        for (int i = 0; i < 24; i++) {
            int d = i % 2;
            RecordDataset dataset = clients.get(i / 2 % 2).records("d" + d);
            Random random = new Random(100 + i);
            Session own = new Session();
            int[] seen = new int[ROWS];
            threads.add(repeat(20, () -> read(dataset, d, random, own, seen)));
        }
        System.out.println("ready");
        new Scanner(System.in).next();
        on = false;
        for (Thread thread : threads) thread.join();
        System.out.println(COUNTS + " " + new TreeMap<>(PUSH_OF_VERSION));
        Runtime.getRuntime().halt(0);
    }
}
