package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Push;
import dev.tarn.proto.PushFailure;
import java.util.Set;

/**
 * What the control state says of why a user aborted a push. A pusher's own words may quote a row, and no purge reaches the control log, so only
 * these reasons are kept.
 */
public final class AbortReasons {
    public static final String BY_COMMAND = "Stopped with tarn abort";
    public static final String OVER_HTTP = "Stopped over HTTP";
    public static final String WITH_GROUP = "The trial of its group was aborted";
    public static final String SIGNAL = "The push command was stopped";
    public static final String BEGUN_AGAIN = "The input is a backup, so the push began again with its age";
    public static final String RESTORE_UNDONE = "Its restore was given up";
    public static final String UNWRITTEN = "The Spark job ended without writing it";

    private static final Set<String> KEPT = Set.of(BY_COMMAND, OVER_HTTP, WITH_GROUP, SIGNAL, BEGUN_AGAIN, UNWRITTEN);
    private static final String WITHHELD = "Its pusher gave it up. The reason is in the pusher's output";

    private AbortReasons() {}

    public static PushFailure screened(PushFailure given) {
        return PushFailure.newBuilder()
                .setMessage(KEPT.contains(given.getMessage()) ? given.getMessage() : WITHHELD)
                .build();
    }

    /** For the record that starts format 5. Purges then wait until the control log has been trimmed past it, since the state lists only the last few failures. */
    public static void dropEarlier(ClusterState.Builder state) {
        state.build().getDatasetsMap().forEach((name, before) -> {
            Dataset.Builder dataset = before.toBuilder();
            for (Push.Builder push : dataset.getPushesBuilderList()) {
                if (push.hasFailure() && !KEPT.contains(push.getFailure().getMessage())) {
                    push.setFailure(PushFailure.newBuilder().setMessage("It failed before the cluster was upgraded"));
                }
            }
            state.putDatasets(
                    name,
                    dataset.setQuotedBelow(state.getNextOffset())
                            .setUnchangedFrom(state.getNextOffset())
                            .build());
        });
    }
}
