package dev.tarn.protocol.batch;

import dev.tarn.proto.Manifest;
import dev.tarn.proto.PartitionManifest;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.SealPush;
import java.util.List;

/** Seals a push together with the ordered deletes that replicas have appended to it. */
public final class DeleteSeals {
    private DeleteSeals() {}

    /**
     * Adds the deletes to the seal's manifest.
     *
     * @param seal names the rows alone
     * @param parts by partition, the last page of the scan that carried the deletes
     */
    public static SealPush.Builder with(SealPush seal, List<RowPage> parts) {
        Manifest rows = seal.getManifest();
        SealPush.Builder whole = seal.toBuilder();
        for (int partition = 0; partition < parts.size(); partition++) {
            whole.addMinPosition(parts.get(partition).getPosition());
            PartitionManifest deletes = parts.get(partition).getDeletes();
            if (deletes.getKeys() > 0) {
                PartitionManifest own = rows.getPartitions(partition);
                whole.setRows(rows)
                        .getManifestBuilder()
                        .addAttempts(parts.get(partition).getAttempt())
                        .setPartitions(
                                partition,
                                BlockTotals.of(own)
                                        .plus(BlockTotals.of(deletes))
                                        .toManifest(deletes.getEndOffset())
                                        .toBuilder()
                                        .setDeletes(deletes.getKeys())
                                        .setDeletesFrom(own.getEndOffset()));
            }
        }
        return whole;
    }
}
