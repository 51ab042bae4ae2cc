package dev.tarn.status;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Strings;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.Partitions;
import dev.tarn.protocol.control.PushKind;
import dev.tarn.protocol.control.PushState;
import dev.tarn.protocol.control.States;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Locale;

/** Datasets, versions and pushes as the commands and the status page show them. */
public final class DatasetRows {
    private static final JsonNodeFactory JSON = JsonNodeFactory.instance;

    private DatasetRows() {}

    /** Its keys are those of its push or, if it has none, those that were streamed. */
    public static ObjectNode summary(Dataset dataset, long streamedKeys) {
        ObjectNode summary = summary(dataset).put("streamed_keys", streamedKeys);
        return States.neverPushed(dataset, States.currentVersion(dataset))
                ? summary.put("keys", Math.max(summary.path("keys").asLong(), streamedKeys))
                : summary;
    }

    public static ObjectNode summary(Dataset dataset) {
        DatasetSpec spec = dataset.getSpec();
        Version current = States.currentVersion(dataset);
        ObjectNode summary = JSON.objectNode().put("name", spec.getName());
        spec.getKeyColumnsList().forEach(summary.putArray("key")::add);
        spec.getKeyColumnsList().stream().limit(spec.getPlacingColumns()).forEach(summary.putArray("place_by")::add);
        summary.put("partitions", Partitions.read(dataset))
                .put("growing_to", dataset.hasGrowth() ? Integer.valueOf(Partitions.placed(dataset)) : null)
                .put("replicas", States.replicas(spec))
                .put("keep", spec.getKeep() == 0 ? 2 : spec.getKeep())
                .put("checkpoint_ms", spec.getCheckpointMs() == 0 ? null : Long.valueOf(spec.getCheckpointMs()))
                .put("purge_within_ms", spec.getPurgeMs() == 0 ? null : Long.valueOf(spec.getPurgeMs()))
                .put("retire_after_ms", spec.getRetireMs() == 0 ? null : Long.valueOf(spec.getRetireMs()))
                .put("home", spec.getHomeRegion().isEmpty() ? null : spec.getHomeRegion())
                .put("ttl_ms", spec.getTtlMs())
                .put("order_by", spec.getOrderBy().isEmpty() ? null : spec.getOrderBy())
                .put("group", Strings.emptyToNull(dataset.getGroup()))
                .put("version", current.getNumber());
        return withSize(summary, dataset, push(dataset, current));
    }

    public static ArrayNode versions(Dataset dataset) {
        ArrayNode versions = JSON.arrayNode();
        for (Version version : States.asServedIn(dataset, dataset.getCanary().getCanaryRegion())
                .getVersionsList()) {
            ObjectNode row = JSON.objectNode()
                    .put("version", version.getNumber())
                    .put("current", version.equals(States.currentVersion(dataset)))
                    .put("rollback", version.getRollback())
                    .put("label", Strings.emptyToNull(version.getLabel()))
                    .put("patches", version.getPatchesCount())
                    .put("canary", version.getCanaryRegion().isEmpty() ? null : version.getCanaryRegion())
                    .put("as_of", version.getAsOfMs() == 0 ? null : time(version.getAsOfMs()))
                    .put("push", version.getPushId() == 0 ? null : pushId(version.getPushId()))
                    .put("checkpointed", push(dataset, version).hasCheckpointOf());
            versions.add(withSize(row, dataset, push(dataset, version)));
        }
        return versions;
    }

    /** Those that are running, held or recently aborted. */
    public static ArrayNode pushes(Dataset dataset) {
        ArrayNode pushes = JSON.arrayNode();
        for (Push push : dataset.getPushesList()) {
            if (push.getStage() != Push.Stage.ACTIVATED) {
                ObjectNode row = JSON.objectNode()
                        .put("push", pushId(push.getId()))
                        .put("kind", PushKind.of(push).name().toLowerCase(Locale.ROOT))
                        .put("stage", stage(push))
                        .put("label", Strings.emptyToNull(push.getLabel()))
                        .put("failure", push.hasFailure() ? push.getFailure().getMessage() : null);
                pushes.add(withSize(row, dataset, push));
            }
        }
        return pushes;
    }

    public static String pushId(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    static String stage(Push push) {
        return switch (PushState.of(push)) {
            case HELD -> "held";
            case ON_TRIAL -> "canary";
            default -> push.getStage().name().toLowerCase(Locale.ROOT);
        };
    }

    private static String time(long epochMs) {
        return Instant.ofEpochMilli(epochMs).toString();
    }

    private static Push push(Dataset dataset, Version version) {
        return States.push(dataset, version.getPushId()).orElse(Push.getDefaultInstance());
    }

    private static ObjectNode withSize(ObjectNode row, Dataset dataset, Push push) {
        return row.put("keys", States.keys(dataset, push)).put("bytes", States.bytes(dataset, push));
    }
}
