import java.lang.invoke.*;
import java.nio.*;

/** More ways to take a dot product in double precision without the Vector API. Run with `java Dots.java FLOATS`. */
public class Dots {
    static int N;
    static float[] f, qf;
    static double[] q, p;
    static final VarHandle F = MethodHandles.byteArrayViewVarHandle(float[].class, ByteOrder.LITTLE_ENDIAN);

    static double before(ByteBuffer b, int s, int n) {
        float[] f = Dots.f, q = qf;
        double[] p = Dots.p;
        b.slice(s, n * 4).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(f, 0, n);
        for (int i = 0; i < n; i++) p[i] = (double) f[i] * q[i];
        return total(p, n);
    }

    static double widened(ByteBuffer b, int s, int n) {
        float[] f = Dots.f;
        double[] p = Dots.p, q = Dots.q;
        b.slice(s, n * 4).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(f, 0, n);
        for (int i = 0; i < n; i++) p[i] = f[i] * q[i];
        return total(p, n);
    }

    static double at(byte[] b, int at) { return (float) F.get(b, at); }

    static double inPlace(ByteBuffer buffer, int s, int n) {
        byte[] b = buffer.array();
        double[] q = Dots.q;
        double sum = 0;
        for (int i = 0; i < n - 7; i += 8) {
            int a = s + 4 * i;
            sum += ((at(b, a) * q[i] + at(b, a + 4) * q[i + 1]) + (at(b, a + 8) * q[i + 2] + at(b, a + 12) * q[i + 3]))
                    + ((at(b, a + 16) * q[i + 4] + at(b, a + 20) * q[i + 5]) + (at(b, a + 24) * q[i + 6] + at(b, a + 28) * q[i + 7]));
        }
        return sum;
    }

    static double scalar(ByteBuffer b, int s, int n) {
        float[] f = Dots.f;
        double[] q = Dots.q;
        b.slice(s, n * 4).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(f, 0, n);
        double sum = 0;
        for (int i = 0; i < n - 7; i += 8) {
            sum += ((f[i] * q[i] + f[i + 1] * q[i + 1]) + (f[i + 2] * q[i + 2] + f[i + 3] * q[i + 3]))
                    + ((f[i + 4] * q[i + 4] + f[i + 5] * q[i + 5]) + (f[i + 6] * q[i + 6] + f[i + 7] * q[i + 7]));
        }
        return sum;
    }

    static double total(double[] p, int k) {
        double sum = 0;
        for (int i = 0; i < k - 7; i += 8) sum += ((p[i] + p[i + 1]) + (p[i + 2] + p[i + 3])) + ((p[i + 4] + p[i + 5]) + (p[i + 6] + p[i + 7]));
        return sum;
    }

    public static void main(String[] args) {
        N = Integer.parseInt(args[0]);
        f = new float[N]; qf = new float[N]; q = new double[N]; p = new double[N];
        ByteBuffer b = ByteBuffer.allocate(4 * N + 99).order(ByteOrder.LITTLE_ENDIAN);
        var cpu = java.lang.management.ManagementFactory.getThreadMXBean();
        for (int round = 0; round < 16; round++) {
            long start = cpu.getCurrentThreadCpuTime();
            double sum = 0;
            for (int i = 0, way = round % 4; i < 500_000; i++) {
                sum += way == 0 ? before(b, i & 31, N) : way == 1 ? widened(b, i & 31, N) : way == 2 ? inPlace(b, i & 31, N) : scalar(b, i & 31, N);
            }
            if (round >= 8) System.out.printf("%d: %.0f ns; ", round % 4, (cpu.getCurrentThreadCpuTime() - start + sum) / 5e5);
        }
        System.out.println();
    }
}
