package dev.tarn.push;

/**
 * A finished push.
 *
 * @param version the number under which the healthy regions serve it, or 0 if it is loaded and held
 */
public record PushResult(long pushId, long version, long keys, long bytes) {
    public boolean held() {
        return version == 0;
    }
}
