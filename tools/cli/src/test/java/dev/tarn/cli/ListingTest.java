package dev.tarn.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ListingTest {
    @Test
    void aTableHasUnitsAndItsDocumentExactNumbers() {
        Listing load = new Listing("load", "disk_bytes", "p99_micros", "lag_ms");
        load.add(Output.object().put("disk_bytes", 0).put("p99_micros", 250).put("lag_ms", 12_480));
        load.add(Output.object().put("disk_bytes", 999_999).put("p99_micros", 0).put("lag_ms", Integer.MAX_VALUE));
        load.add(Output.object().put("disk_bytes", 1_234_567_890_123L).put("lag_ms", 7_200_000));

        assertThat(load.titled()).isEqualTo("""
                Load:
                DISK BYTES  P99      LAG
                0 B         0.25 ms  12.5 s
                1 MB        0 ms     unknown
                1.23 TB     -        2 h""");
        assertThat(load.document().at("/load/1/disk_bytes").asLong()).isEqualTo(999_999);
    }
}
