package dev.tarn.protocol.get;
import java.nio.file.*; import java.util.*; import java.lang.management.*;
/** Variants take turns of 25 ms in one server. The control file has: stall in us, period in us, and the variants' bits. */
public final class Exp {
    public static int v; static volatile int[] ctl = {0, 0, 0}; static int[] cur = ctl; static int at, gets; static long turn, cpu0, stalled;
    static final ThreadMXBean T = ManagementFactory.getThreadMXBean();
    static List<List<Double>> res = new ArrayList<>();
    static { Thread t = new Thread(() -> { String last = ""; while (true) try { Thread.sleep(500); Path p = Path.of(System.getenv("WORK"), "exp.ctl"); String s = Files.readString(p).trim();
        if (!s.equals(last)) { last = s; var old = res; int[] o = ctl; ctl = Arrays.stream(s.split(" ")).mapToInt(Integer::parseInt).toArray(); Thread.sleep(300);
          if (o.length > 3) { StringBuilder b = new StringBuilder(); int n = old.getLast().size();
          for (int i = 0; i < old.size(); i++) { double[] r = new double[n], a = new double[n]; for (int j = 0; j < n; j++) { a[j] = old.get(i).get(j); r[j] = a[j] / old.get(0).get(j); } Arrays.sort(r); Arrays.sort(a);
            b.append(String.format("bits %d: %.1f us, ratio %.3f (quartiles %.3f %.3f), %d turns%n", o[2 + i], a[n / 2] / 1000, r[n / 2], r[n / 4], r[3 * n / 4], n)); }
          Files.writeString(Path.of(System.getenv("WORK"), "exp.out"), b); } } } catch (Exception e) {} }); t.setDaemon(true); t.start(); }
    public static void onGet(long now) {
        gets++;
        if (cur[0] > 0 && now - stalled > cur[1] * 1000L) { stalled = now; java.util.concurrent.locks.LockSupport.parkNanos(cur[0] * 1000L); }
        if (now - turn < 25_000_000) return;
        turn = now; long cpu = T.getCurrentThreadCpuTime();
        if (cur != ctl) { cur = ctl; res = new ArrayList<>(); for (int i = 2; i < cur.length; i++) res.add(new ArrayList<>()); at = 0; }
        else if (cur.length > 3) { res.get(at).add((double) (cpu - cpu0) / gets); at = (at + 1) % (cur.length - 2); }
        v = cur[2 + at]; cpu0 = cpu; gets = 0;
    }
    public static boolean on(int bit) { return (v & bit) != 0; }
}
