package dev.tarn.bench.peers;

import java.util.Locale;

/** The stores that can be measured. */
enum Store {
    TARN,
    VALKEY,
    MEMCACHED,
    BARE;

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
