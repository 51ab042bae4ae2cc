package dev.tarn.broker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.log.KafkaLayout;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.KafkaLogAdmin;
import dev.tarn.log.LogAdmin;
import dev.tarn.log.ShareNotes;
import dev.tarn.log.Topic;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Fails if a new Kafka goes round the leader's window. */
@Timeout(400)
@Tag("long")
class SharesIT {
    private static final int PUSHERS = 12;
    private static final int BLOCKS = 8;

    @Test
    void aLeaderThatSavesNothingTakesLittleOfAPushAndThenAllOfItOnce(@TempDir Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, 3);
                LogAdmin admin = new KafkaLogAdmin(cluster.config)) {
            cluster.start(0, 1, 2);
            cluster.awaitReady(0, 1, 2);
            Topic push = Topic.batch(1, 1);
            LogCluster.create(admin, push, 1);
            cluster.awaitInSync(push, 3);
            String name = new KafkaLayout(cluster.config).name(push);
            int leaderId = cluster.describe(push).getFirst().leader().id();
            int leader = cluster.config.nodes().stream()
                    .map(KafkaLayout::brokerId)
                    .toList()
                    .indexOf(leaderId);
            try (RawCaller caller =
                    new RawCaller(cluster.config.nodes().get(leader).port(), "pusher")) {
                LogCluster.eventually("an ask gets a share", () -> {
                    PartitionProduceResponse answer = ask(caller, name);
                    return answer.errorCode() == Errors.INVALID_REQUIRED_ACKS.code()
                            && answer.errorMessage().matches(".* [1-9]\\d+");
                });
            }

            List<KafkaLog> pushers = Stream.generate(() -> new KafkaLog(cluster.config, "east"))
                    .limit(PUSHERS)
                    .toList();
            try {
                pushers.forEach(pusher -> pusher.append(push, 0, new byte[1]).join());
                // Their shares lapse.
                Thread.sleep(2_100);
                Path stalled = Files.createFile(root.resolve("log" + leader + ".stalled"));
                byte[] block = new byte[1 << 20];
                List<CompletableFuture<Long>> saves = pushers.stream()
                        .flatMap(pusher -> IntStream.range(0, BLOCKS).mapToObj(_ -> pusher.append(push, 0, block)))
                        .toList();
                Thread.sleep(2_000);
                Path segment = cluster.files(leader).dir().resolve(name + "-0/00000000000000000000.log");
                long unsaved = Files.size(segment);
                Files.delete(stalled);

                assertThat(unsaved).isLessThan((long) PUSHERS * block.length);
                assertThat(saves.stream().map(CompletableFuture::join))
                        .containsExactlyInAnyOrderElementsOf(LongStream.range(PUSHERS, PUSHERS * (BLOCKS + 1))
                                .boxed()
                                .toList());
            } finally {
                pushers.forEach(KafkaLog::close);
            }
        }
    }

    private static PartitionProduceResponse ask(RawCaller caller, String topic) throws Exception {
        ProduceRequestData data = new ProduceRequestData().setAcks(ShareNotes.ASKING_ACKS);
        MemoryRecords nothingYet = MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[Long.BYTES]));
        data.topicData()
                .add(new TopicProduceData()
                        .setName(topic)
                        .setPartitionData(List.of(new PartitionProduceData().setRecords(nothingYet))));
        ProduceResponse answer = (ProduceResponse) caller.call(new ProduceRequest(data, (short) 12));
        return answer.data().responses().iterator().next().partitionResponses().getFirst();
    }
}
