package dev.tarn.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tarn.client.RecordWrite;
import dev.tarn.embedded.ChangeListener;
import dev.tarn.embedded.EmbeddedCore;
import dev.tarn.embedded.EmbeddedOptions;
import dev.tarn.embedded.Row;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ListenerOfLargeRowTest {
    private static final List<String> FIELDS = List.of("a", "b", "c", "d", "e");

    private final Map<Integer, String> told = new HashMap<>();
    private boolean catches;

    private final ChangeListener listener = new ChangeListener() {
        @Override
        public void onSwap(long version) {}

        @Override
        public void onChanges(List<Row> rows) {
            for (Row row : rows) {
                told.put(row.key().asInt(), "refused");
                try {
                    told.put(row.key().asInt(), row.valueBytes() == null ? "absent" : "read");
                } catch (TarnException refusal) {
                    if (!catches) {
                        throw refusal;
                    }
                    told.put(row.key().asInt(), "dropped");
                }
            }
        }
    };

    @Test
    void isToldOfARowThatHasOutgrownAnyReadAndGoesOn(@TempDir Path dir) {
        Quiet.play(quiet -> {
            String schema = FIELDS.stream()
                    .map(field -> ",{'name':'" + field + "','type':'string','default':''}")
                    .collect(Collectors.joining(
                            "", "{'type':'record','name':'R','fields':[{'name':'id','type':'int'}", "]}"));
            DatasetSpec.Builder spec =
                    DatasetSpec.newBuilder().setName("wide").addKeyColumns("id").setPartitions(1);
            quiet.await(quiet.admin().createDataset(spec.build(), schema.replace('\'', '"')));
            SimApplication application = new SimApplication(quiet.world, "app", "east", List.of(0));
            application.start();
            EmbeddedCore reader =
                    application.embed(application.process(), application.client(), EmbeddedOptions.of("wide", dir));
            reader.listen(listener);
            quiet.await(reader.ready());
            quiet.runFor(1_000);

            FIELDS.forEach(field -> set(quiet, 1, field, "x".repeat(13 << 20)));
            set(quiet, 2, "a", "small");
            quiet.runFor(3_000);
            assertThat(told).isEqualTo(Map.of(1, "refused", 2, "read"));
            assertThat(reader.status().troubles()).singleElement().asString().contains("TOO_LARGE");
            catches = true;
            quiet.runFor(5_000);
            assertThat(told).isEqualTo(Map.of(1, "dropped", 2, "read"));
            assertThat(reader.status().troubles()).isEmpty();
            Map<Integer, Row> scanned = new HashMap<>();
            reader.scan(row -> scanned.put(row.key().asInt(), row), quiet::await);
            quiet.await(reader.close());

            assertThat(scanned).containsOnlyKeys(1, 2);
            assertThat(scanned.get(2).valueBytes()).isNotEmpty();
            assertThatThrownBy(scanned.get(1)::valueBytes)
                    .isInstanceOfSatisfying(
                            TarnException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.TOO_LARGE));
        });
    }

    private static void set(Quiet quiet, int key, String field, String text) {
        quiet.await(quiet.client.tarn().records("wide").writeAsync(List.of(RecordWrite.set(key, Map.of(field, text)))))
                .requireSaved();
    }
}
