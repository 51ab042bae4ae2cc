package dev.tarn.input;

import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.KeptKey;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.protocol.TarnException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Consumer;

/**
 * Brings the pieces of each of a backup's keys together. An export writes a few partitions at once, so other partitions' keys can lie
 * between them.
 */
final class WholeKeys {
    /** Far more partitions than an export of any release writes beside one. */
    private static final int MOST_OPEN = 16;

    private final KeyPlacement placement;
    private final Consumer<List<KeptKey>> output;
    /** By partition, the least recent first: the key that may go on. */
    private final SequencedMap<Integer, List<KeptKey>> open = new LinkedHashMap<>();

    /** @param saved as the file has it */
    WholeKeys(DatasetSpec saved, Consumer<List<KeptKey>> output) {
        placement = KeyPlacement.of(saved, saved.getDoublings());
        this.output = output;
    }

    void add(KeptKey piece) {
        if (!piece.hasDelta()) {
            output.accept(List.of(piece));
            return;
        }
        int partition = placement.partition(piece.getKey().toByteArray());
        List<KeptKey> last = open.remove(partition);
        if (!piece.getContinues()) {
            Optional.ofNullable(last).ifPresent(output);
            last = new ArrayList<>();
        } else if (last == null || !last.getFirst().getKey().equals(piece.getKey())) {
            throw new TarnException(ErrorCode.INVALID, "The backup has a piece of a key without that key's start");
        }
        last.add(piece);
        open.put(partition, last);
        if (open.size() > MOST_OPEN) {
            output.accept(open.pollFirstEntry().getValue());
        }
    }

    void finish() {
        open.values().forEach(output);
        open.clear();
    }
}
