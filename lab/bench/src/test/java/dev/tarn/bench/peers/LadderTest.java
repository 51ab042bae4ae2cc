package dev.tarn.bench.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LadderTest {
    @Test
    void readsStepsAndNamesABadOne() {
        assertThat(Step.parse("3000:4s")).isEqualTo(new Step(Store.TARN, 3000, false, 4, false, false));
        assertThat(Step.parse("bare:500k:push:profile"))
                .isEqualTo(new Step(Store.BARE, 500_000, true, 30, true, false));
        assertThatThrownBy(() -> Step.parse("500k:push:5s")).hasMessageContaining("500k:push:5s");
        assertThatThrownBy(() -> Step.parse("redis:5k")).hasMessageContaining("[tarn, valkey, memcached, bare]");
    }

    @Test
    void threadsAreGroupedByTheirNamesWithoutNumbers() {
        assertThat(Stream.of("tarn-reader-11-\n", "tarn-listener-2", "C2 CompilerThre", "GC Thread#3")
                        .map(CpuSample::groupOf))
                .containsExactly("reader", "listener", "C2", "GC");
    }

    @Test
    void usageIsTheGrowthForEachKey() {
        CpuSample first = new CpuSample(0, Map.of("reads", 1000L), Map.of(), Map.of(0, 5.0, 1, 5.0, 2, 5.0));
        CpuSample last = new CpuSample(
                2_000_000_000,
                Map.of("reads", 7000L, "C2", 2000L),
                Map.of("driver", 400L),
                Map.of(0, 6.0, 1, 7.0, 2, 5.1));

        Usage usage = Usage.between(first, last, new Cores(List.of(0), List.of(1), List.of(2)), 10, 2);

        assertThat(usage.threadLines())
                .isEqualTo("  server: reads 300, C2 100; without compilers 300\n  client: driver 20");
        assertThat(usage.summary()).endsWith("servers 50 readers 95 writers 0 log 0");
        assertThat(usage.readersWereSaturated()).isTrue();
    }

    @Test
    void aProfileSplitsTheReadThreadByCause() {
        String samples = """
                        swapper [003]  ffffffff81e0 pv_native_safe_halt ([kernel.kallsyms])
                tarn-listener-1 [003]  ffffffff81e1 try_to_wake_up ([kernel.kallsyms])
                tarn-listener-1 [003]      7f00 void dev.tarn.store.lookup.Probe.find(io.netty.buffer.ByteBuf) (/tmp/perf-1.map)
                tarn-listener-2 [004]      7f01 dev.tarn.store.lookup.Probe dev.tarn.server.Read.open(int) (/tmp/perf-2.map)
                    tarn-live-1 [003]      7f02 Interpreter (/tmp/perf-1.map)
                """;

        assertThat(Profile.summarize(samples.lines(), 1000))
                .contains(
                        "kernel-wake 500",
                        "look-up 500",
                        "request 500",
                        "other-threads 500",
                        " Probe.find 500",
                        "live:Interpreter 500")
                .doesNotContain("halt");
    }
}
