import dev.tarn.client.*;
import dev.tarn.protocol.config.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import org.apache.avro.generic.GenericRecord;

/** Each thread adds 1 to its eight keys in a session and reads them. Every push has n = 0 and its own tag, as of before all writes. */
public class Swaps {
    public static void main(String[] a) throws Exception {
        TarnClient c = TarnClient.connect(ClusterFile.read(Path.of(a[0])).asUser(a[1]), "east");
        RecordDataset d = c.records("s");
        AtomicBoolean stop = new AtomicBoolean();
        Map<String, Integer> seen = new ConcurrentSkipListMap<>();
        Map<Long, String> tags = new ConcurrentSkipListMap<>();
        List<Thread> threads = new ArrayList<>();
        for (int t = 0; t < 8; t++) {
            List<Long> keys = new ArrayList<>();
            for (long i = 0; i < 8; i++) keys.add(t * 8 + i);
            Thread th = new Thread(() -> {
                Session s = new Session();
                long n = 0, version = 0;
                while (!stop.get()) {
                    WriteResult w = d.writeAsync(keys.stream().map(k -> RecordWrite.add(k, Map.of("n", 1))).toList(), s).join();
                    if (!w.saved()) { seen.merge("thread ends: " + w.failure(), 1, Integer::sum); return; }
                    n++;
                    for (int i = 0; i < 5; i++) try {
                        var r = d.getAll(keys, ReadOptions.in(s));
                        String verdict = r.version() < version ? "WRONG version" : "right";
                        version = r.version();
                        for (GenericRecord row : r.values()) {
                            if (row == null || (Long) row.get("n") != n) verdict = "WRONG sum";
                            else if (!tags.computeIfAbsent(version, _ -> row.get("tag").toString()).equals(row.get("tag").toString())) verdict = "WRONG tag";
                        }
                        if (!verdict.equals("right")) System.err.println(verdict + " " + n + " " + version + " " + r.values());
                        seen.merge(verdict, 1, Integer::sum);
                        Thread.sleep(3);
                    } catch (Exception e) { seen.merge(e.toString(), 1, Integer::sum); }
                }
            });
            th.start(); threads.add(th);
        }
        System.out.println("ready");
        new Scanner(System.in).nextLine();
        stop.set(true);
        for (Thread th : threads) th.join();
        System.out.println((seen + " " + tags).replace('\n', ' '));
        System.exit(0);
    }
}
