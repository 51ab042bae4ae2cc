package dev.tarn.protocol.migrate;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.protocol.control.States;
import java.util.stream.Stream;

/**
 * Release 0.4.0 ended a rewrite's empty partition before its dictionary, so later copies took that partition for a plain one. A
 * controller moves such an end past the dictionary. But if a copy without it was rewritten again, the partition has none for good.
 */
public final class DoubtfulRewrites {
    private DoubtfulRewrites() {}

    /** The stored rewrites that lack a partition's dictionary, or may. */
    public static Stream<Push> of(Dataset dataset) {
        return States.storedPushes(dataset).stream()
                .filter(push -> push.getRewrites() != 0 && push.getStage() == Push.Stage.ACTIVATED)
                .filter(push -> mayLackADictionary(push.getManifest()));
    }

    private static boolean mayLackADictionary(Manifest rows) {
        return (rows.getCompressed() || !rows.hasCompressed())
                && rows.getPartitionsList().stream().anyMatch(partition -> partition.getEndOffset() == 0);
    }
}
