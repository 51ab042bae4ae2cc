package dev.tarn.protocol;

import dev.tarn.proto.DatasetSpec;

/** The keys of one partition, among those of its stream. A replica's files may have others from before its dataset grew. */
public record KeyShare(KeyPlacement placement, int partition) {
    public static final KeyShare ALL = new KeyShare(new KeyPlacement(1, 0), 0);

    public static KeyShare of(DatasetSpec spec, int doublings, int partition) {
        return new KeyShare(KeyPlacement.of(spec, doublings), partition);
    }

    public boolean isAll() {
        return placement.doublings() == 0;
    }

    public boolean has(byte[] key) {
        return isAll() || placement.partition(key) == partition;
    }
}
