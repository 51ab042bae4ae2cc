package dev.tarn.protocol.rules;

import com.google.protobuf.ByteString;
import dev.tarn.proto.DatasetOrBuilder;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.batch.KeySketch;
import dev.tarn.protocol.control.States;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Refuses a push with far fewer or far more keys than it replaces. */
public final class KeyCounts {
    /** Below this many keys, a large ratio between two versions says little. */
    static final long FEW_KEYS = 100;

    private KeyCounts() {}

    public static void check(DatasetOrBuilder dataset, Push push, long keys, Confirmed confirmed) {
        if (confirmed.has(keys == 0 ? Check.EMPTY : Check.KEY_COUNT)) {
            return;
        }
        Version current = States.currentVersion(dataset);
        if (keys == 0) {
            throw Rejections.conflict("The push is empty. If that is intended, add "
                    + Check.EMPTY.flagOrSparkOption(current.getNumber())
                    + (push.getPatch()
                            ? ". A job whose patches may be empty can keep " + Check.EMPTY_PATCH.flag()
                            : ""));
        }
        if (push.getPatch()) {
            return;
        }
        List<Push> patches = Patches.of(dataset, current);
        // The push may have the keys of the patches that stay on top of it, but needn't.
        List<Long> staying = Patches.prospect(dataset, push).getPatchesList();
        List<Push> dropped = patches.stream()
                .filter(patch -> !staying.contains(patch.getId()))
                .toList();
        long replaced = fewestKeysWith(dataset, dropped);
        long before = keys < replaced ? replaced : keysWith(dataset, patches);
        if (before > 0 && Math.max(keys, before) >= FEW_KEYS && (2 * keys < replaced || keys > 4 * before)) {
            throw Rejections.conflict("The push has " + keys + " keys, but version " + current.getNumber() + " has "
                    + (patches.isEmpty() ? "" : "about ") + before + ". If that is intended, add "
                    + Check.KEY_COUNT.flagOrSparkOption(current.getNumber()));
        }
    }

    /** Each delete is taken to remove a key. It counts for more than one, since the estimate's error would grow with the keys that come and go. */
    private static long fewestKeysWith(DatasetOrBuilder dataset, List<Push> patches) {
        long deletes = patches.stream()
                .mapToLong(patch -> patch.getManifest().getDeletedKeys())
                .sum();
        return Math.max(keysWith(dataset, List.of()), keysWith(dataset, patches) - deletes - deletes / 3);
    }

    /** About how many keys the served push and these patches have. It is never below the push's count, so no patch weakens the check. */
    private static long keysWith(DatasetOrBuilder dataset, List<Push> patches) {
        long baseId = States.currentVersion(dataset).getPushId();
        long counted = States.push(dataset, baseId)
                .map(base -> States.keys(dataset, base))
                .orElse(0L);
        Optional<Push> full = States.pushBeneath(dataset, baseId);
        List<Push> layers = new ArrayList<>(patches);
        full.ifPresent(layers::add);
        double pushed = sketchOf(full.stream().toList()).estimate();
        double all = sketchOf(layers).estimate();
        // Scaled by the push's true count, it is exact while the patches bring no new key.
        long named = Math.round(
                pushed == 0
                        ? all
                        : all / pushed * States.keys(full.orElseThrow().getManifest()));
        return patches.isEmpty() ? counted : Math.max(counted, named);
    }

    /** For a merge of these patches. */
    static ByteString mergedSketch(List<Push> patches) {
        return sketchOf(patches).toBytes();
    }

    /** A push of an earlier release has none, and so adds no key. */
    private static KeySketch sketchOf(List<Push> pushes) {
        KeySketch union = new KeySketch();
        pushes.stream().map(Push::getKeySketch).filter(KeySketch::isOne).forEach(union::addAll);
        return union;
    }
}
