package dev.tarn.protocol.control;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.RegionProgress;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.rules.ResendRules;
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
            default ->
                dataset.getLossUnmarked()
                        ? refuse(
                                ErrorCode.UNAVAILABLE,
                                name,
                                "a loss of its log is being accepted. Try again in a moment")
                        : byServers(state, name, dataset.getId());
        };
    }

    /** Why it takes no writes but its feeds' messages. */
    public static Optional<TarnException> ofPlainWrites(ClusterState state, String name) {
        return of(state, name)
                .or(() -> ResendRules.refusalOfWrites(state.getDatasetsOrDefault(name, Dataset.getDefaultInstance())));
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
