package dev.tarn.cli.export;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tarn.log.Topic;
import dev.tarn.log.memory.MemoryConnection;
import dev.tarn.log.memory.MemoryLog;
import dev.tarn.net.ThreadLoop;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.LaterRecord;
import dev.tarn.proto.RowPage;
import dev.tarn.proto.StreamRecord;
import java.util.List;
import java.util.stream.Stream;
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
            List<ByteString> saved = Stream.of(put("new"), put("gone").setDelete(true), put("k").setId("repeat"))
                    .map(write -> write.build().toByteString())
                    .toList();
            saved.forEach(write -> log.append(STREAM, 0, write.toByteArray()).join());

            Dataset dataset = Dataset.newBuilder().setId(7).addTrim(0).build();
            RowPage held = RowPage.newBuilder().setPosition(5).setEpoch(epoch).build();
            assertThat(LaterWrites.read(log, dataset, 0, held, 6))
                    .extracting(LaterRecord::getValue)
                    .isEqualTo(saved);
        }
    }
}
