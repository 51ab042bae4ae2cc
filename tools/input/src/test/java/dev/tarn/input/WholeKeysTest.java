package dev.tarn.input;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Delta;
import dev.tarn.proto.KeptKey;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WholeKeysTest {
    private static final DatasetSpec GROWN =
            DatasetSpec.newBuilder().setPartitions(1).setDoublings(6).build();

    private final List<List<KeptKey>> given = new ArrayList<>();
    private final WholeKeys keys = new WholeKeys(GROWN, given::add);

    @Test
    void piecesOfTwoPartitionsComeApart() {
        List<KeptKey> a = List.of(piece("a", false), piece("a", true), piece("a", true));
        List<KeptKey> b = List.of(piece("b", false), piece("b", true));

        List.of(a.get(0), b.get(0), a.get(1), b.get(1), a.get(2)).forEach(keys::add);
        keys.finish();

        assertThat(given).containsExactlyInAnyOrder(a, b);
    }

    @Test
    void aPieceWithoutItsStartIsRefused() {
        keys.add(piece("a", false));

        assertThatThrownBy(() -> keys.add(piece("b", true))).hasMessageContaining("without that key's start");
    }

    private static KeptKey piece(String key, boolean continues) {
        return KeptKey.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setDelta(Delta.getDefaultInstance())
                .setContinues(continues)
                .build();
    }
}
