package dev.tarn.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.input.InputOptions.Quotes;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.Check;
import dev.tarn.protocol.Confirmed;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.SchemaPlan;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Row;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/** What a dataset would hold after a push of some files: each key's text, and its value as JSON. */
record Loaded(Dataset dataset, Map<String, String> rows, List<String> warnings) {
    static Dataset keyedBy(String... columns) {
        return Dataset.newBuilder()
                .setSpec(DatasetSpec.newBuilder().setName("test").addAllKeyColumns(List.of(columns)))
                .build();
    }

    static Loaded from(Dataset before, Path path) {
        return from(before, List.of(path), null, null);
    }

    static Loaded from(Dataset before, List<Path> paths, Quotes quotes, List<String> nulls) {
        return from(before, paths, quotes, nulls, Confirmed.NONE);
    }

    static Loaded confirming(Check check, Path path) {
        return from(keyedBy("id"), List.of(path), null, null, Confirmed.of(check));
    }

    private static Loaded from(
            Dataset before, List<Path> paths, Quotes quotes, List<String> nulls, Confirmed confirmed) {
        List<String> warnings = new ArrayList<>();
        InputOptions options = new InputOptions(quotes, nulls, false, confirmed, new Warnings(warnings::add));
        try (InputFiles files = new InputFiles(paths, options).open(false)) {
            files.requireAllShards(Confirmed.NONE);
            Input input = new Input(files, before);
            try {
                return read(before, input, files, warnings);
            } catch (TarnException e) {
                return read(before, input.withNewTypes(false).orElseThrow(() -> e), files, warnings);
            }
        }
    }

    private static Loaded read(Dataset before, Input input, InputFiles files, List<String> warnings) {
        Dataset dataset = new SchemaPlan(before, input.schemas()).dataset();
        DatasetCodec codec = DatasetCodec.of(dataset);
        Map<String, String> rows = new ConcurrentSkipListMap<>();
        Receiver<Row> collect = (row, place) -> {
            String key = new String(row.key(codec), UTF_8);
            byte[] value = row.value(codec);
            byte[] json = Json.write(out -> codec.values().writeJson(value, out));
            assertThat(rows.put(key, new String(json, UTF_8).replace('"', '\'')))
                    .isNull();
        };
        AtomicLong progress = new AtomicLong();
        input.read(Collections.nCopies(4, collect), progress::addAndGet);
        assertThat(progress).hasValue(files.bytes());
        return new Loaded(dataset, rows, warnings);
    }
}
