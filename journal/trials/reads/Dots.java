import java.nio.*;

/** Ways to take a dot product of 256 floats in double precision without the Vector API. Run with `java Dots.java`. */
public class Dots {
    static float[] f = new float[256], qf = new float[256];
    static double[] q = new double[256], p = new double[256];

    static double oneSum(ByteBuffer b, int s, int n) {
        double sum = 0;
        double[] q = Dots.q;
        for (int i = 0; i + 4 <= n; i += 4) {
            int at = s + i * 4;
            sum += (b.getFloat(at) * q[i] + b.getFloat(at + 4) * q[i + 1]) + (b.getFloat(at + 8) * q[i + 2] + b.getFloat(at + 12) * q[i + 3]);
        }
        return sum;
    }

    static double copied(ByteBuffer b, int s, int n) {
        float[] f = Dots.f;
        double[] q = Dots.q;
        b.slice(s, n * 4).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(f, 0, n);
        double sum = 0;
        for (int i = 0; i < n - 3; i += 4) {
            sum += (f[i] * q[i] + f[i + 1] * q[i + 1]) + (f[i + 2] * q[i + 2] + f[i + 3] * q[i + 3]);
        }
        return sum;
    }

    static double folded(ByteBuffer b, int s, int n) {
        float[] f = Dots.f, q = qf;
        double[] p = Dots.p;
        b.slice(s, n * 4).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(f, 0, n);
        int k = n / 4;
        for (int i = 0; i < k; i++) {
            p[i] = ((double) f[i] * q[i] + (double) f[i + k] * q[i + k]) + ((double) f[i + 2 * k] * q[i + 2 * k] + (double) f[i + 3 * k] * q[i + 3 * k]);
        }
        return total(p, k);
    }

    static double products(ByteBuffer b, int s, int n) {
        float[] f = Dots.f, q = qf;
        double[] p = Dots.p;
        b.slice(s, n * 4).order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().get(f, 0, n);
        for (int i = 0; i < n; i++) p[i] = (double) f[i] * q[i];
        return total(p, n);
    }

    static double total(double[] p, int k) {
        double sum = 0;
        for (int i = 0; i < k - 7; i += 8) sum += ((p[i] + p[i + 1]) + (p[i + 2] + p[i + 3])) + ((p[i + 4] + p[i + 5]) + (p[i + 6] + p[i + 7]));
        return sum;
    }

    public static void main(String[] args) {
        ByteBuffer b = ByteBuffer.allocate(1100).order(ByteOrder.LITTLE_ENDIAN);
        for (int round = 0; round < 12; round++) {
            long start = System.nanoTime();
            double sum = 0;
            for (int i = 0, way = round % 4, n = f.length; i < 1_000_000; i++) {
                sum += way == 0 ? oneSum(b, i & 31, n) : way == 1 ? copied(b, i & 31, n) : way == 2 ? folded(b, i & 31, n) : products(b, i & 31, n);
            }
            System.out.printf("%d: %.0f ns%n", round % 4, (System.nanoTime() - start + sum) / 1e6);
        }
    }
}
