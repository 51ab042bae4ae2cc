import dev.tarn.client.*;
import dev.tarn.protocol.config.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Does each line of its input as one user, and answers with a line. */
public class Driver {
    static byte[] value(int key, long seq) {
        Random r = new Random(key * 1000003L + seq);
        byte[] b = new byte[8 + r.nextInt(1 << (4 + r.nextInt(15)))];
        r.nextBytes(b);
        java.nio.ByteBuffer.wrap(b).putLong(seq);
        return b;
    }
    static String load(RawDataset d, String prefix, int seconds) throws Exception {
        long end = System.currentTimeMillis() + seconds * 1000L;
        AtomicLong saved = new AtomicLong(), failed = new AtomicLong(), reads = new AtomicLong(), unread = new AtomicLong(), wrong = new AtomicLong(), worst = new AtomicLong();
        Map<String, Integer> why = new ConcurrentHashMap<>();
        List<Thread> threads = new ArrayList<>();
        for (int t = 0; t < 6; t++) {
            int key = t;
            Thread th = new Thread(() -> {
                Session s = new Session();
                for (long seq = 1; System.currentTimeMillis() < end; seq++) {
                    byte[] k = (prefix + key + "-" + seq % 40).getBytes();
                    long t0 = System.currentTimeMillis();
                    WriteResult w = d.writeAsync(List.of(Write.put(k, value(key, seq))), s).join();
                    worst.accumulateAndGet(System.currentTimeMillis() - t0, Math::max);
                    if (!w.saved()) { failed.incrementAndGet(); why.merge(String.valueOf(w.failure()), 1, Integer::sum); continue; }
                    saved.incrementAndGet();
                    try {
                        byte[] got = d.get(k, ReadOptions.in(s)).value();
                        reads.incrementAndGet();
                        if (!Arrays.equals(got, value(key, seq))) wrong.incrementAndGet();
                        Thread.sleep(25);
                    } catch (Exception e) { unread.incrementAndGet(); why.merge(e.toString(), 1, Integer::sum); }
                }
            });
            th.start(); threads.add(th);
        }
        for (Thread th : threads) th.join();
        String text = why.toString();
        return "saved " + saved + " failed " + failed + " slowest " + worst + " reads " + reads + " unread " + unread + " WRONG " + wrong + " " + text.substring(0, Math.min(600, text.length()));
    }
    public static void main(String[] a) throws Exception {
        TarnClient c = TarnClient.connect(ClusterFile.read(Path.of(a[0])).asUser(a[1]), "east");
        RawDataset d = c.raw("s");
        System.out.println("ready");
        for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
            String[] w = in.nextLine().split(" ");
            try {
                switch (w[0]) {
                    case "put" -> { WriteResult r = d.writeAsync(List.of(Write.put(w[1].getBytes(), w[2].getBytes()))).join(); System.out.println(r.saved() ? "saved" : "not saved: " + r.failure()); }
                    case "get" -> { byte[] v = d.get(w[1].getBytes()).value(); System.out.println(v == null ? "absent" : new String(v)); }
                    case "load" -> System.out.println(load(d, w[1], Integer.parseInt(w[2])).replace('\n', ' '));
                }
            } catch (RuntimeException e) { System.out.println("failed: " + e.toString().replace('\n', ' ')); }
        }
        System.exit(0);
    }
}
