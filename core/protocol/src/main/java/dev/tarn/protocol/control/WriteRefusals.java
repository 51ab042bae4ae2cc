package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.RegionProgress;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Says when a dataset takes no writes. A saved write is never skipped, so what can't be kept is refused before. */
public final class WriteRefusals {
    /** What a dataset has outgrown when it is overwritten faster than its servers free the old values. */
    public static final String COMPACTION = "compaction";

    private WriteRefusals() {}

    /** Why the dataset of that name takes no writes in this state, if it doesn't. */
    public static Optional<TarnException> of(ClusterState state, String name) {
        Dataset dataset = state.getDatasetsOrDefault(name, Dataset.getDefaultInstance());
        return switch (dataset.getLogFault().getKind()) {
            case UNSAFE ->
                refuse(ErrorCode.UNAVAILABLE, name, dataset.getLogFault().getMessage());
            case STREAM_LOST ->
                refuse(ErrorCode.CONFLICT, name, dataset.getLogFault().getMessage());
            default -> byServers(state, name, dataset.getId());
        };
    }

    /**
     * The same for an add or an append of an event at this time. Format 1 didn't record whether a push was as of a time,
     * and so has the earlier events, or as of now. Either guess could give a wrong sum, in any push that may yet be served.
     */
    public static Optional<TarnException> ofEvent(ClusterState state, String name, long eventMs) {
        return States.dataset(state, name).stream()
                .flatMap(dataset -> States.neededPushes(dataset).stream()
                        .flatMap(push -> eventsUnknownBeforeMs(state, dataset, push.getId()).stream()))
                .max(Long::compare)
                .filter(ms -> eventMs < ms)
                .map(ms -> TarnException.remote(
                        ErrorCode.CONFLICT,
                        "Dataset " + name + " was pushed by release 0.1.0, which didn't record whether the push has the"
                                + " events before " + Instant.ofEpochMilli(ms)
                                + ". Push it again until no such version is kept, or"
                                + " leave the event time out of a write that should count"));
    }

    /** Set if the rows beneath a push or a checkpoint come from a push of format 1, be it through a backup. */
    public static Optional<Long> eventsUnknownBeforeMs(ClusterState state, Dataset dataset, long pushId) {
        return States.pushBeneath(dataset, pushId)
                .flatMap(push -> push.getTouchedOffset() < state.getFoundedOffset()
                        ? Optional.of(push.getAsOfMs())
                        : Optional.of(push.getEventsUnknownBeforeMs()).filter(ms -> push.hasEventsUnknownBeforeMs()));
    }

    /** One region that is out of room falls behind alone. Writes stop once most would. */
    private static Optional<TarnException> byServers(ClusterState state, String name, long id) {
        SortedMap<String, String> outgrown = new TreeMap<>();
        int alive = 0;
        for (String region : state.getRegionsMap().keySet()) {
            if (!States.alive(state, region)) {
                continue;
            }
            alive++;
            RegionProgress progress = state.getRegionsOrThrow(region).getProgress();
            if (progress.getLostDatasetsList().contains(id)) {
                return refuse(
                        ErrorCode.CONFLICT,
                        name,
                        "its log has lost records that replicas in " + region + " hold. See `tarn status`");
            }
            if (progress.containsOutgrown(id)) {
                outgrown.put(region, progress.getOutgrownOrThrow(id));
            }
        }
        if (2 * outgrown.size() <= alive) {
            return Optional.empty();
        }
        String cure = outgrown.values().stream().allMatch(COMPACTION::equals)
                ? ", as they overwrite values faster than the old ones can be freed. Write more slowly, or add servers"
                : ". Add servers, or push a new version so that the stream can be trimmed";
        return refuse(
                ErrorCode.CONFLICT,
                name,
                "its streamed writes have outgrown the servers' " + describe(outgrown) + cure);
    }

    private static String describe(Map<String, String> outgrown) {
        return String.join(" and ", outgrown.values().stream().distinct().toList()) + " in "
                + String.join(", ", outgrown.keySet());
    }

    private static Optional<TarnException> refuse(ErrorCode code, String name, String cause) {
        return Optional.of(TarnException.remote(code, "Dataset " + name + " takes no writes: " + cause));
    }
}
