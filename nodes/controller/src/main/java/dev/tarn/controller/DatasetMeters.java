package dev.tarn.controller;

import dev.tarn.proto.ClusterState;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetVitals;
import dev.tarn.proto.Push;
import dev.tarn.proto.RegionReport;
import dev.tarn.protocol.control.States;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/**
 * Each dataset's meters. Only a region's active controller has them, so that their number doesn't grow with that of
 * the servers.
 */
final class DatasetMeters {
    private record Figures(Dataset dataset, DatasetVitals vitals, long streamedKeys) {
        Push base() {
            return States.push(dataset, States.currentVersion(dataset).getPushId())
                    .orElse(Push.getDefaultInstance());
        }

        /** A checkpoint or a rollback makes a version too, but is no sign that the job has run. */
        long lastPushedVersion() {
            return dataset.getPushesList().stream()
                    .filter(push -> !push.hasCheckpointOf())
                    .mapToLong(Push::getVersion)
                    .max()
                    .orElse(0);
        }
    }

    private record Meter(MultiGauge gauge, ToDoubleFunction<Figures> value) {}

    private final MeterRegistry registry;
    private final List<Meter> meters = new ArrayList<>();
    private RegionReport shown = RegionReport.getDefaultInstance();
    /** By name. Scrapes read it. */
    private volatile Map<String, Figures> figures = Map.of();

    DatasetMeters(MeterRegistry registry) {
        this.registry = registry;
        add("read.requests.per.second", one -> one.vitals.getRequestsPerSecond());
        add("read.keys.per.second", one -> one.vitals.getKeysPerSecond());
        add("read.bytes.per.second", one -> one.vitals.getBytesPerSecond());
        add("read.p99.seconds", one -> one.vitals.getReadP99Micros() / 1e6);
        add(
                "hottest.key.reads.per.second",
                one -> one.vitals.getHotKeysCount() == 0
                        ? 0
                        : one.vitals.getHotKeys(0).getPerSecond());
        add("writes.per.second", one -> one.vitals.getWritesPerSecond());
        add("stream.records.per.second", one -> one.vitals.getStreamRecordsPerSecond());
        add("lag.ms", one -> (double) one.vitals.getLagMs());
        add("disk.bytes", one -> (double) one.vitals.getDiskBytes());
        add("keys", one -> (double) States.keys(one.dataset, one.base()));
        add("bytes", one -> (double) States.bytes(one.dataset, one.base()));
        add("streamed.keys", one -> (double) one.streamedKeys);
        add("last.pushed.version", one -> (double) one.lastPushedVersion());
        add("as.of.seconds", one -> States.currentVersion(one.dataset).getAsOfMs() / 1e3);
    }

    private void add(String name, ToDoubleFunction<Figures> value) {
        meters.add(new Meter(MultiGauge.builder("tarn.dataset." + name).register(registry), value));
    }

    @SuppressWarnings("ReferenceEquality") // Each census makes a new report, and comparing two would be slow.
    void show(RegionReport report, ClusterState state) {
        if (report == shown) {
            return;
        }
        shown = report;
        Map<String, Figures> next = new HashMap<>();
        for (DatasetVitals vitals : report.getDatasetsList()) {
            Dataset dataset = state.getDatasetsMap().get(vitals.getDataset());
            if (dataset != null) {
                next.put(
                        vitals.getDataset(),
                        new Figures(dataset, vitals, report.getStreamedKeysOrDefault(dataset.getId(), 0)));
            }
        }
        boolean sameNames = next.keySet().equals(figures.keySet());
        figures = next;
        if (!sameNames) {
            meters.forEach(meter -> meter.gauge.register(
                    next.keySet().stream().map(name -> row(meter, name)).toList()));
        }
    }

    private MultiGauge.Row<?> row(Meter meter, String name) {
        return MultiGauge.Row.of(Tags.of("dataset", name), () -> {
            Figures now = figures.get(name);
            return now == null ? Double.NaN : meter.value.applyAsDouble(now);
        });
    }
}
