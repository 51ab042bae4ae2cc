package dev.tarn.server.layer;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.base.Preconditions;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Delta;
import dev.tarn.proto.KeptKey;
import dev.tarn.proto.Push;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.records.StreamRecords;
import dev.tarn.server.delta.DeltaBuilder;
import dev.tarn.server.delta.DeltaStore;
import dev.tarn.server.delta.WriteEncoder;
import dev.tarn.server.work.Resources.Sizes;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Turns the deltas that {@link KeptKeys} gave a backup into the entries of a checkpoint. It holds one key at a time. */
public final class RestoredKeys {
    private final Dataset dataset;
    private final Push layer;
    private final Output output;
    private final WriteEncoder encoder;
    private final CheckpointDeltas layout;
    private byte[] key = new byte[0];
    private @Nullable DeltaBuilder delta;

    public interface Output {
        /** The entry belongs in the owner's partition. */
        void accept(byte[] owner, byte[] key, byte[] stored);
    }

    public RestoredKeys(Dataset dataset, Push layer, Output output) {
        this.dataset = dataset;
        this.layer = layer;
        this.output = output;
        encoder = new WriteEncoder(dataset);
        layout = new CheckpointDeltas(
                layer.getId(), DeltaStore.inlineBytes(Sizes.DEFAULT), (_, part) -> part.getInline());
    }

    /** A key's pieces must come together, and in order. Throws if one is unsound. */
    public void add(KeptKey piece) {
        if (delta == null || !piece.getContinues()) {
            finish();
            key = piece.getKey().toByteArray();
            delta = new DeltaBuilder(Delta.getDefaultInstance(), () -> false, OptionalLong::empty, (_, _) -> false);
        }
        Preconditions.checkArgument(piece.getKey().equals(unsafeWrap(key)), "A piece continues another key");
        long beforeCut = Partitions.at(
                        layer.getRowCutsCount() > 0 ? layer.getRowCutsList() : layer.getCutList(),
                        KeyPlacement.of(dataset.getSpec(), dataset.getSpec().getDoublings())
                                .partition(key))
                - 1;
        delta.apply(encoder.restoring(
                StreamRecords.restoring(piece.getKey(), piece.getDelta(), layer.getId(), dataset)
                        .getRestored(),
                beforeCut));
    }

    /** Writes the last key. */
    public void finish() {
        if (delta != null) {
            output.accept(key, key, layout.value(key, delta.build()));
            while (layout.hasParts()) {
                layout.writePart((partKey, part) -> output.accept(key, partKey, part));
            }
            delta = null;
        }
    }
}
