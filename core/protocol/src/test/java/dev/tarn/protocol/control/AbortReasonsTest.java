package dev.tarn.protocol.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LedgerState;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import dev.tarn.protocol.rules.ControlFold;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class AbortReasonsTest {
    @Test
    void theUpgradeDropsReasonsThatMayQuoteRows() {
        PushFailure.Builder failure =
                PushFailure.newBuilder().setMessage("Elm Street").setDuplicateKey(ByteString.copyFromUtf8("member-7"));
        ClusterState before = ControlFold.EMPTY.toBuilder()
                .setLogId(1)
                .setRaisedFormat(4)
                .setNextOffset(90)
                .putDatasets("whose-failures-are-forgotten", Dataset.getDefaultInstance())
                .putDatasets(
                        "d",
                        Dataset.newBuilder()
                                .addPushes(Push.newBuilder().setFailure(failure))
                                .setStreamed(true)
                                .setLedger(LedgerState.getDefaultInstance())
                                .build())
                .build();

        ClusterState after =
                ControlFold.apply(before, 90, ControlFold.RAISE_FORMAT).state();

        assertThat(after.toByteString().toString(StandardCharsets.ISO_8859_1)).doesNotContain("Elm", "member-7");
        assertThat(after.getDatasetsOrThrow("d").getLedger().getAwaitsUnnoted()).isTrue();
        assertThat(after.getDatasetsOrThrow("d").getQuotedBelow()).isEqualTo(91);
        assertThat(after.getDatasetsOrThrow("whose-failures-are-forgotten").getQuotedBelow())
                .isEqualTo(91);
    }
}
