import dev.tarn.protocol.get.*;
/** The thread's CPU that the queue adds to a calm get, with the copy and second parse of the sampled ones. */
public class QueueCalmCost implements GetQueue.Worker<Line.Get> {
    public long nowNanos() { return System.nanoTime(); }
    public void answer(Line.Get g, long w, int c, boolean p) {}
    public void refuse(Line.Get g, int c, boolean p) { throw new AssertionError(); }
    public void flush() {}
    public static void main(String[] a) {
        var q = new GetQueue<>(new QueueCalmCost()); var cpu = java.lang.management.ManagementFactory.getThreadMXBean();
        var buf = io.netty.buffer.Unpooled.buffer(); byte[][] keys = new byte[100][16];
        RequestCodec.write(new GetRequest(1, 1, keys, new long[100], 0, null), buf); var codec = new RequestCodec(); codec.read(buf);
        for (int r = 0; r < 6; r++) {
            long t = cpu.getCurrentThreadCpuTime(); int n = 20_000_000; long now = System.nanoTime();
            for (int i = 0; i < n; i++) if (q.takes(0, now)) { now = System.nanoTime(); var c = codec.copy(); q.add(new Line.Get(100, 1, 100000), 1, 0, now); q.work(); codec.read(c); now = System.nanoTime(); }
            System.out.printf("%.1f ns a get%n", (cpu.getCurrentThreadCpuTime() - t) / (double) n);
        }
    }
}
