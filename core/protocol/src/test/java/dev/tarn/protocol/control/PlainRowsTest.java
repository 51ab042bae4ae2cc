package dev.tarn.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Command;
import dev.tarn.proto.ControlRecord;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.LogPosition;
import org.junit.jupiter.api.Test;

/** Programs of 0.4.0 don't say that their rows are no feed's. */
class PlainRowsTest {
    private final DatasetSpec.Builder ordered =
            DatasetSpec.newBuilder().addKeyColumns("id").setOrderBy("at");
    private final Command.Builder open = Command.newBuilder().setOpenStream(Operator.NOTHING);

    @Test
    void aStreamWithoutFeedsFromBeforeTheUpgradeHasThem() {
        Operator operator = new Operator(4, ordered);
        operator.run("a", open);
        operator.fold(ControlRecord.newBuilder()
                .setFormat(5)
                .setRaiseFormat(Operator.NOTHING)
                .build());
        assertThat(operator.dataset("a").getTakesPlainRows()).isTrue();
        assertThat(operator.dataset("b").getTakesPlainRows()).isFalse();
    }

    @Test
    void soDoesOneThatSuchAProgramOpens() {
        Operator operator = new Operator(5, ordered);
        operator.run("a", open.setSeen(LogPosition.newBuilder().setLogId(1).setKnownFormat(4)));
        operator.run("b", open.setSeen(LogPosition.newBuilder().setLogId(1).setKnownFormat(5)));
        assertThat(operator.dataset("a").getTakesPlainRows()).isTrue();
        assertThat(operator.dataset("b").getTakesPlainRows()).isFalse();
    }
}
