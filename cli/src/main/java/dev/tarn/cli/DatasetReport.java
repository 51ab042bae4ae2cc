package dev.tarn.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.Manifest;
import dev.tarn.proto.Push;
import dev.tarn.proto.Version;
import dev.tarn.protocol.control.States;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Locale;
import java.util.TreeMap;

/** Datasets, versions and pushes as the commands show them. */
final class DatasetReport {
    private DatasetReport() {}

    static Listing listing(ClusterState state) {
        Listing datasets = new Listing("datasets", "name", "key", "partitions", "version", "keys", "bytes");
        new TreeMap<>(state.getDatasetsMap()).values().forEach(dataset -> datasets.add(summary(dataset)));
        return datasets;
    }

    static ObjectNode summary(Dataset dataset) {
        DatasetSpec spec = dataset.getSpec();
        Version current = States.currentVersion(dataset);
        ObjectNode summary = Output.object().put("name", spec.getName());
        spec.getKeyColumnsList().forEach(summary.putArray("key")::add);
        summary.put("partitions", spec.getPartitions())
                .put("rewind_ms", spec.hasRewindMs() ? Long.valueOf(spec.getRewindMs()) : null)
                .put("ttl_ms", spec.getTtlMs())
                .put("version", current.getNumber());
        return withSize(summary, manifest(dataset, current));
    }

    static Listing versions(Dataset dataset) {
        Listing versions = new Listing("versions", "version", "current", "keys", "bytes", "as_of", "rollback", "push");
        for (Version version : dataset.getVersionsList()) {
            ObjectNode row = Output.object()
                    .put("version", version.getNumber())
                    .put("current", version.equals(States.currentVersion(dataset)))
                    .put("rollback", version.getRollback())
                    .put("as_of", version.getAsOfMs() == 0 ? null : time(version.getAsOfMs()))
                    .put("push", version.getPushId() == 0 ? null : pushId(version.getPushId()));
            versions.add(withSize(row, manifest(dataset, version)));
        }
        return versions;
    }

    /** Those that are running, held or recently aborted. */
    static Listing pushes(Dataset dataset) {
        Listing pushes = new Listing("pushes", "push", "stage", "keys", "bytes", "failure");
        for (Push push : dataset.getPushesList()) {
            if (push.getStage() != Push.Stage.ACTIVATED) {
                ObjectNode row = Output.object()
                        .put("push", pushId(push.getId()))
                        .put("stage", stage(push))
                        .put("failure", push.hasFailure() ? push.getFailure().getMessage() : null);
                pushes.add(withSize(row, push.getManifest()));
            }
        }
        return pushes;
    }

    static String pushId(long id) {
        return HexFormat.of().toHexDigits(id);
    }

    private static String stage(Push push) {
        return push.getHeld() && States.running(push)
                ? "held"
                : push.getStage().name().toLowerCase(Locale.ROOT);
    }

    private static String time(long epochMs) {
        return Instant.ofEpochMilli(epochMs).toString();
    }

    private static Manifest manifest(Dataset dataset, Version version) {
        return States.push(dataset, version.getPushId()).map(Push::getManifest).orElse(Manifest.getDefaultInstance());
    }

    private static ObjectNode withSize(ObjectNode row, Manifest manifest) {
        return row.put("keys", States.keys(manifest)).put("bytes", States.bytes(manifest));
    }
}
