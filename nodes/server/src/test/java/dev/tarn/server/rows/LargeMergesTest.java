package dev.tarn.server.rows;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LargeMergesTest {
    /** H2070. */
    @Test
    void aScanThatHoldsItsTurnTakesNoneFromGets() {
        List<LargeMerges.Turn> gets = new ArrayList<>();
        LargeMerges.inTurn(Long.MAX_VALUE, scan -> {
            scan.beforeMerging(LargeMerges.SMALL_ROW_BYTES + 1);
            CompletableFuture<Void> taken = CompletableFuture.runAsync(() -> {
                for (int i = 0; i < LargeMerges.turns(Runtime.getRuntime().maxMemory()); i++) {
                    gets.add(new LargeMerges.Turn(Long.MAX_VALUE));
                    gets.getLast().beforeMerging(LargeMerges.SMALL_ROW_BYTES + 1);
                }
                gets.forEach(LargeMerges.Turn::close);
            });
            return assertThat(taken).succeedsWithin(Duration.ofSeconds(30));
        });
    }
}
