package dev.tarn.protocol.migrate;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Command;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.Found;
import dev.tarn.proto.Push;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.States;
import java.time.Instant;
import java.util.Optional;

/** What releases 0.1.0 and 0.2.0 left unrecorded about their pushes. */
public final class OldPushes {
    private OldPushes() {}

    /** For the record that ends format 1. A push that has ended is known by its last touch, but these may be touched again. */
    public static void markRunningAsOfFirstFormat(ClusterState.Builder state, Found found) {
        // Release 0.2.0 has folded its own record, and marked nothing.
        if (found.getKnownFormat() < 3) {
            return;
        }
        state.build().getDatasetsMap().forEach((name, dataset) -> {
            Dataset.Builder marked = dataset.toBuilder();
            marked.getPushesBuilderList().stream()
                    .filter(push -> States.running(push.build()))
                    .forEach(push -> push.setEventsUnknownBeforeMs(push.getAsOfMs()));
            state.putDatasets(name, marked.build());
        });
    }

    /**
     * For the record that starts format 4, in a log that began in format 1. If release 0.2.0 ended that format, a push that
     * ran at the time looks like a later one as of {@code now}. So each is marked that nothing shows to be later.
     */
    public static void markDoubtful(ClusterState.Builder state) {
        state.build().getDatasetsMap().forEach((name, dataset) -> {
            Dataset.Builder marked = dataset.toBuilder();
            marked.getPushesBuilderList().stream()
                    // Format 1 has neither, and pushes are listed in the order in which they began.
                    .takeWhile(push -> !push.hasEventsFromMs() && !push.hasOver())
                    .filter(push -> !push.hasEventsUnknownBeforeMs())
                    .forEach(push -> push.setEventsUnknownBeforeMs(push.getAsOfMs()));
            state.putDatasets(name, marked.build());
        });
    }

    /**
     * Why an add or an append of an event at this time is refused, if it is. Format 1 didn't record whether a push was as of a time,
     * and so has the earlier events, or as of now. Either guess could give a wrong sum, in any push that may yet be served.
     */
    public static Optional<TarnException> refusalOfEvent(ClusterState state, String name, long eventMs) {
        return States.dataset(state, name).stream()
                .flatMap(dataset -> States.neededPushes(dataset).stream()
                        .flatMap(push -> eventsUnknownBeforeMs(state, dataset, push.getId()).stream()))
                .max(Long::compare)
                .filter(ms -> eventMs < ms)
                .map(ms -> TarnException.remote(
                        ErrorCode.CONFLICT,
                        "Dataset " + name
                                + " has a push that doesn't record which keys have the events before "
                                + Instant.ofEpochMilli(ms)
                                + ". That is so for exported JSON Lines, for a push of release 0.1.0, for an export of release 0.3.0, and for a patched version that was exported as Avro or by release 0.4.0"
                                + ". Push it again until no such version is kept, or"
                                + " leave the event time out of a write that should count"));
    }

    /** Set if the rows beneath a push or a checkpoint come from a push of format 1 or exported JSON Lines, be it through a backup. */
    public static Optional<Long> eventsUnknownBeforeMs(ClusterState state, Dataset dataset, long pushId) {
        return States.pushBeneath(dataset, pushId)
                .flatMap(push -> push.getTouchedOffset() < state.getFoundedOffset()
                        ? Optional.of(push.getAsOfMs())
                        : Optional.of(push.getEventsUnknownBeforeMs()).filter(ms -> push.hasEventsUnknownBeforeMs()));
    }

    /**
     * For a seal in an old control log. Its pusher took the last schema for a shown one, and so brought none for its
     * columns. What that schema was derived from is not known.
     */
    public static void adoptUnshown(Dataset.Builder dataset, Command seal) {
        int last = dataset.getSchemasCount();
        if (seal.getSeen().getKnownFormat() < 3
                && dataset.getUnshownSchemasList().contains(last)) {
            dataset.getPushesBuilderList().stream()
                    .filter(push -> push.getId() == seal.getSealPush().getPushId()
                            && push.getStage() == Push.Stage.WRITING
                            && !push.hasCheckpointOf()
                            && push.getSchemasCount() == 0)
                    .forEach(push -> push.addSchemas(last));
        }
    }
}
