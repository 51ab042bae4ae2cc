package dev.tarn.status;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetVitals;
import dev.tarn.proto.HotKey;
import dev.tarn.records.DatasetCodec;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;

/** Each dataset's traffic, latency, lag and size in each region, and the hottest keys. */
final class TrafficRows {
    private static final int LISTED_KEYS = 20;

    private record Row(String region, Dataset dataset, DatasetVitals vitals) {
        ObjectNode start(ArrayNode rows) {
            return rows.addObject().put("dataset", vitals.getDataset()).put("region", region);
        }
    }

    private record KeyRow(Row in, HotKey key) {}

    private TrafficRows() {}

    static void addTo(ObjectNode json, Overview overview) {
        List<Row> rows = overview.cluster().regions().stream()
                .flatMap(region -> overview.report(region).getDatasetsList().stream()
                        .filter(vitals -> overview.state().containsDatasets(vitals.getDataset()))
                        .map(vitals ->
                                new Row(region, overview.state().getDatasetsOrThrow(vitals.getDataset()), vitals)))
                .sorted(Comparator.comparing(row -> row.vitals.getDataset()))
                .toList();
        ArrayNode traffic = json.putArray("traffic");
        rows.forEach(row -> row.start(traffic)
                .put("requests_per_second", Math.round(row.vitals.getRequestsPerSecond()))
                .put("keys_per_second", Math.round(row.vitals.getKeysPerSecond()))
                .put("bytes_per_second", Math.round(row.vitals.getBytesPerSecond()))
                .put("read_p99_micros", row.vitals.getReadP99Micros())
                .put("writes_per_second", Math.round(row.vitals.getWritesPerSecond()))
                .put("stream_records_per_second", Math.round(row.vitals.getStreamRecordsPerSecond()))
                .put("lag_ms", row.vitals.getLagMs())
                .put("disk_bytes", row.vitals.getDiskBytes()));
        addHottest(json.putArray("hot_keys"), rows, DatasetVitals::getHotKeysList, "reads_per_second");
        addHottest(json.putArray("hot_written_keys"), rows, DatasetVitals::getHotWrittenKeysList, "writes_per_second");
    }

    private static void addHottest(
            ArrayNode hotKeys, List<Row> rows, Function<DatasetVitals, List<HotKey>> keys, String rate) {
        rows.stream()
                .flatMap(row -> keys.apply(row.vitals).stream().map(key -> new KeyRow(row, key)))
                .sorted(Comparator.comparingDouble(row -> -row.key.getPerSecond()))
                .limit(LISTED_KEYS)
                .forEach(row -> row.in
                        .start(hotKeys)
                        .put("key", text(row.in.dataset, row.key.getKey().toByteArray()))
                        .put(rate, Math.round(row.key.getPerSecond())));
    }

    /** As JSON, so that no character of a key acts on a terminal. A Java client may ask for any bytes. */
    private static String text(Dataset dataset, byte[] key) {
        try {
            JsonNode json = DatasetCodec.of(dataset).keys().toJson(key);
            return json.toString();
        } catch (RuntimeException notAKey) {
            return "0x" + HexFormat.of().formatHex(key);
        }
    }
}
