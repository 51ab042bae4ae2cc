package dev.tarn.protocol.get;

/**
 * How busy a server was as it answered or refused a get. A server sends it only while it is busy, or if the get is traced.
 *
 * @param cutoff the lowest {@link Priority} that it takes for the dataset
 * @param ofPrefix whether that cutoff holds only for the prefix that the get read
 * @param queueMicros about how long the get waited: in its socket and, if traced, for a thread or for its session
 * @param diskMicros 0 unless traced
 * @param workMicros 0 unless traced
 */
public record ServerLoad(int cutoff, boolean ofPrefix, int queueMicros, int diskMicros, int workMicros) {
    public static final ServerLoad IDLE = new ServerLoad(0, false, 0, 0, 0);

    public boolean isBusy() {
        return cutoff > 0 || queueMicros * 1000L > Shedder.TARGET_NANOS;
    }
}
