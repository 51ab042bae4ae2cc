package dev.tarn.controller;

import com.google.protobuf.ByteString;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetTraffic;
import dev.tarn.proto.DatasetVitals;
import dev.tarn.proto.HotKey;
import dev.tarn.proto.ReplicaReport;
import dev.tarn.proto.ServerReport;
import dev.tarn.protocol.LatencyBuckets;
import dev.tarn.protocol.control.Generations;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Sums up the servers' reports for each dataset. */
final class DatasetCensus {
    private static final int LISTED_KEYS = 10;

    private Map<Long, Sum> previous = Map.of();
    private long previousMs;

    /** In the order of the datasets. */
    List<DatasetVitals> take(Collection<Dataset> datasets, Stream<ServerReport> reports, long nowMs) {
        Map<Long, Sum> sums = new LinkedHashMap<>();
        datasets.forEach(dataset -> sums.put(dataset.getId(), new Sum(dataset)));
        reports.forEach(report -> {
            for (DatasetTraffic traffic : report.getTrafficList()) {
                sums.computeIfPresent(traffic.getDatasetId(), (_, sum) -> sum.add(traffic));
            }
            for (ReplicaReport replica : report.getReplicasList()) {
                sums.computeIfPresent(replica.getDatasetId(), (_, sum) -> sum.add(replica));
            }
        });
        double seconds = (nowMs - previousMs) / 1000.0;
        List<DatasetVitals> vitals = sums.entrySet().stream()
                .map(sum -> sum.getValue().since(previous.getOrDefault(sum.getKey(), sum.getValue()), seconds))
                .toList();
        previous = sums;
        previousMs = nowMs;
        return vitals;
    }

    private static List<HotKey> hottest(Map<ByteString, Double> rates) {
        return rates.entrySet().stream()
                .sorted(Map.Entry.<ByteString, Double>comparingByValue().reversed())
                .limit(LISTED_KEYS)
                .map(key -> HotKey.newBuilder()
                        .setKey(key.getKey())
                        .setPerSecond(key.getValue())
                        .build())
                .toList();
    }

    private static final class Sum {
        private final DatasetVitals.Builder vitals = DatasetVitals.newBuilder();
        private final double[] requests = new double[LatencyBuckets.COUNT];
        private final Map<ByteString, Double> hotKeys = new LinkedHashMap<>();
        private final Map<ByteString, Double> hotWrittenKeys = new LinkedHashMap<>();
        /** By partition, of the serving replica that is furthest, or 0. */
        private final long[] positions;

        Sum(Dataset dataset) {
            vitals.setDataset(dataset.getSpec().getName());
            positions = new long[dataset.getSpec().getPartitions()];
        }

        Sum add(DatasetTraffic traffic) {
            vitals.setKeysPerSecond(vitals.getKeysPerSecond() + traffic.getKeysPerSecond())
                    .setBytesPerSecond(vitals.getBytesPerSecond() + traffic.getBytesPerSecond())
                    .setWritesPerSecond(vitals.getWritesPerSecond() + traffic.getWritesPerSecond());
            for (int bucket = 0; bucket < Math.min(requests.length, traffic.getRequestsPerSecondCount()); bucket++) {
                requests[bucket] += traffic.getRequestsPerSecond(bucket);
            }
            traffic.getHotKeysList().forEach(key -> hotKeys.merge(key.getKey(), key.getPerSecond(), Double::sum));
            traffic.getHotWrittenKeysList()
                    .forEach(key -> hotWrittenKeys.merge(key.getKey(), key.getPerSecond(), Double::sum));
            return this;
        }

        Sum add(ReplicaReport replica) {
            vitals.setDiskBytes(vitals.getDiskBytes() + replica.getDiskBytes());
            if (replica.getServing()) {
                vitals.setLagMs(Math.max(vitals.getLagMs(), replica.getLagMs()));
                int inStream = replica.getPartition() % positions.length;
                positions[inStream] = Math.max(positions[inStream], Generations.ownOffset(replica.getPosition()));
            }
            return this;
        }

        DatasetVitals since(Sum earlier, double seconds) {
            long records = 0;
            for (int partition = 0; partition < positions.length; partition++) {
                if (earlier.positions[partition] > 0) {
                    records += Math.max(0, positions[partition] - earlier.positions[partition]);
                }
            }
            return vitals.addAllHotKeys(hottest(hotKeys))
                    .addAllHotWrittenKeys(hottest(hotWrittenKeys))
                    .setRequestsPerSecond(Arrays.stream(requests).sum())
                    .setReadP99Micros(LatencyBuckets.percentileMicros(requests, 0.99))
                    .setStreamRecordsPerSecond(records == 0 ? 0 : records / seconds)
                    .build();
        }
    }
}
