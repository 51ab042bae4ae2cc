package dev.tarn.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.known.KnownBug;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.MemoryConnection;
import dev.tarn.log.memory.MemoryLog;
import dev.tarn.net.ThreadLoop;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.StreamRecord;
import java.util.List;
import org.junit.jupiter.api.Test;

class LaterWritesTest {
    private static final Topic STREAM = Topic.stream(7);

    private static ByteString bytes(String text) {
        return ByteString.copyFromUtf8(text);
    }

    private static StreamRecord.Builder put(String key) {
        return StreamRecord.newBuilder().setFormat(1).setKey(bytes(key)).setPut(bytes("row"));
    }

    @Test
    @KnownBug(value = "S14", failsWith = "the keys that the export can't work out")
    void appliesAWriteThatDependsOnEarlierOnes() {
        try (ThreadLoop loop = new ThreadLoop("log")) {
            MemoryLog memory = new MemoryLog(loop);
            MemoryConnection log = memory.connect();
            log.create(STREAM, 1).join();
            log.append(STREAM, 0, put("lost").build().toByteArray()).join();
            int epoch = log.open(STREAM, 0, 0, -1).next().join().getFirst().epoch();
            memory.truncate(STREAM, 0, 0);
            log.append(STREAM, 0, put("k").setFormat(2).setId("first").build().toByteArray())
                    .join();

            Dataset dataset = Dataset.newBuilder().setId(7).addTrim(0).build();
            RowPage held = RowPage.newBuilder().setPosition(1).setEpoch(epoch).build();
            assertThat(LaterWrites.read(log, dataset, 0, held, 1).unapplied)
                    .as("the keys that the export can't work out")
                    .isEmpty();
        }
    }

    @Test
    void takesOnlyWhatFollowsTheLoss() {
        try (ThreadLoop loop = new ThreadLoop("log")) {
            MemoryLog memory = new MemoryLog(loop);
            MemoryConnection log = memory.connect();
            log.create(STREAM, 1).join();
            for (String key : List.of("kept", "kept", "kept", "lost", "lost")) {
                log.append(STREAM, 0, put(key).build().toByteArray()).join();
            }
            int epoch = log.open(STREAM, 0, 4, -1).next().join().getFirst().epoch();
            memory.truncate(STREAM, 0, 3);
            for (StreamRecord.Builder write : List.of(
                    put("new"),
                    put("gone"),
                    put("gone").setDelete(true),
                    put("perhaps").setFormat(2).setId("repeat"))) {
                log.append(STREAM, 0, write.build().toByteArray()).join();
            }

            Dataset dataset = Dataset.newBuilder().setId(7).addTrim(0).build();
            RowPage held = RowPage.newBuilder().setPosition(5).setEpoch(epoch).build();
            LaterWrites later = LaterWrites.read(log, dataset, 0, held, 7);
            assertThat(later.rows).containsOnlyKeys(bytes("new"));
            assertThat(later.replaced).containsOnly(bytes("new"), bytes("gone"));
            assertThat(later.unapplied).containsOnly(bytes("perhaps"));
        }
    }
}
