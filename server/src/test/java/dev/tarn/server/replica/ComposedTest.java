package dev.tarn.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.proto.Dataset;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.records.DatasetCodec;
import dev.tarn.store.LogClock;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamState;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ComposedTest {
    private static final List<String> FIELDS = List.of("x", "y", "z");
    private static final DatasetCodec CODEC = DatasetCodec.of(Dataset.newBuilder()
            .setSpec(DatasetSpec.newBuilder().addKeyColumns("id"))
            .addSchemas("""
                    {"type": "record", "name": "Row", "fields": [{"name": "id", "type": "string"},
                      {"name": "x", "type": "int"}, {"name": "y", "type": "int"},
                      {"name": "z", "type": "int", "default": -1}]}""")
            .build());

    @Test
    void noCheckpointChangesWhatLaterUpdatesReadAs() {
        for (int seed = 0; seed < 300; seed++) {
            Random random = new Random(seed);
            Composed key = Composed.of(null);
            byte[] base = null;
            long cut = 0;
            for (int offset = 0; offset < 30; offset++) {
                key = random.nextInt(5) == 0
                        ? Composed.of(new StreamEntry(new byte[1], offset, StreamEntry.Kind.DELETE, new byte[0]))
                        : key.update(offset, set(FIELDS.get(random.nextInt(3)), offset), LogClock.at(0));
                StreamState state = state(offset + 1, LogClock.at(0));
                assertThat(key.resolve(cut, base, state, CODEC).value())
                        .as("seed %d at offset %d", seed, offset)
                        .isEqualTo(key.resolve(0, null, state, CODEC).value());
                if (random.nextBoolean()) {
                    base = key.toBaseValue(cut, base, state, CODEC);
                    cut = random.nextLong(cut, offset + 2);
                }
            }
        }
    }

    @Test
    void aWriteExpiresByLaterRecordsAloneAndStaysExpired() {
        byte[] row = CODEC.values().fromJava(Map.of("x", 1, "y", 1));
        Composed key = Composed.of(new StreamEntry(new byte[1], 5, StreamEntry.Kind.PUT, row))
                .expiringAt(110);
        LogClock wasAhead = LogClock.at(900);
        LogClock atTheWrite = wasAhead.then(5, 100);
        LogClock steppedBack = atTheWrite.then(6, 110).then(7, 50);

        assertThat(key.resolve(0, null, state(5, wasAhead), CODEC).value()).isEqualTo(row);
        assertThat(key.resolve(0, null, state(6, atTheWrite), CODEC).value()).isEqualTo(row);
        assertThat(key.resolve(0, null, state(8, steppedBack), CODEC).value()).isNull();
    }

    private static FieldUpdates set(String field, int value) {
        return CODEC.updates().fromJava(Map.of(field, value));
    }

    private static StreamState state(long position, LogClock clock) {
        return new StreamState(position, 0, clock, 0, 0);
    }
}
