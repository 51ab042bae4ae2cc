package dev.tarn.verify.traffic;

import dev.tarn.client.RecordWrite;
import dev.tarn.proto.DatasetSpec;
import dev.tarn.verify.history.Answer;
import dev.tarn.verify.history.Change;
import dev.tarn.verify.history.Tallies;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/** Test rows. Each field names what wrote it, and the filler follows from the key and the stamp. */
final class Rows {
    static final String SCHEMA = """
            {"type": "record", "name": "Stamped", "fields": [
              {"name": "key", "type": "long"},
              {"name": "whole", "type": "long", "default": 0},
              {"name": "x", "type": "long", "default": 0},
              {"name": "y", "type": "long", "default": 0},
              {"name": "count", "type": "long", "default": 0},
              {"name": "items", "type": {"type": "array", "items": "long"}, "default": []},
              {"name": "filler", "type": "bytes", "default": ""}]}""";

    private static final int FILLER_BYTES = 100;

    private Rows() {}

    static DatasetSpec spec(String dataset, int partitions, Duration timeToLive) {
        return DatasetSpec.newBuilder()
                .setName(dataset)
                .addKeyColumns("key")
                .setPartitions(partitions)
                .setTtlMs(timeToLive.toMillis())
                .build();
    }

    static Map<String, Object> fields(long key, long stamp) {
        return Map.of("whole", stamp, "x", stamp, "y", stamp, "filler", filler(key, stamp));
    }

    static Map<String, Object> tally(long pushId) {
        return Map.of("count", Tallies.pushedCount(pushId), "items", Tallies.pushedItems(pushId));
    }

    static RecordWrite write(long key, Change change, long stamp) {
        return switch (change) {
            case PUT -> RecordWrite.put(key, fields(key, stamp));
            case DELETE -> RecordWrite.delete(key);
            case SET_X -> RecordWrite.set(key, Map.of("x", stamp));
            case SET_Y -> RecordWrite.set(key, Map.of("y", stamp));
        };
    }

    static Answer answer(long key, @Nullable GenericRecord row) {
        if (row == null) {
            return Answer.all(key, Answer.EMPTY);
        }
        Answer answer = new Answer(key, (Long) row.get("whole"), (Long) row.get("x"), (Long) row.get("y"));
        boolean intact =
                filler(key, answer.whole()).equals(row.get("filler")) && !answer.equals(Answer.all(key, Answer.EMPTY));
        return intact ? answer : Answer.all(key, Answer.GARBLED);
    }

    private static ByteBuffer filler(long key, long stamp) {
        byte[] filler = new byte[stamp == Answer.EMPTY ? 0 : FILLER_BYTES];
        new SplittableRandom(31 * key + stamp).nextBytes(filler);
        return ByteBuffer.wrap(filler);
    }
}
