package dev.tarn.protocol.get;

/**
 * How busy a server was as it answered or refused a get. A server leaves it out if it has no cutoff, the get waited for under
 * {@link #LEAST_WAIT_NANOS}, and is not traced. One of 0.5.0 reports only waits of over 10 ms.
 *
 * @param cutoff the lowest {@link Priority} that it takes for the dataset
 * @param ofPrefix whether that cutoff holds only for the prefix that the get read
 * @param queueMicros about how long the get waited: in its socket, in its line, for its turn at the disk and, if traced, for its session
 * @param diskMicros 0 unless traced
 * @param workMicros 0 unless traced
 */
public record ServerLoad(int cutoff, boolean ofPrefix, int queueMicros, int diskMicros, int workMicros) {
    public static final ServerLoad IDLE = new ServerLoad(0, false, 0, 0, 0);

    public static final long LEAST_WAIT_NANOS = 100_000;

    public boolean isBusy() {
        return cutoff > 0 || queueMicros * 1000L > Line.TARGET_NANOS;
    }
}
