package dev.tarn.e2e.feeds;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.e2e.support.FedDataset;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A new group reads a topic that grew from one partition to two before it began. */
@Tag("long")
class GrownTopicsIT extends FedDataset {
    private static final int KEYS = 400_000;

    @Test
    void oneMovedKeyIsFoundUnderAProducersOwnRule() throws Exception {
        create("grown-own-rule", "");
        createTopic(2);
        LongStream.range(0, KEYS).forEach(key -> send(0, key, "{'n':1}"));
        LongStream.range(KEYS, KEYS + 100).forEach(key -> send(1, key, "{'n':1}"));
        send(1, KEYS - 2, null);

        assertThat(refusal(ingest("--replace"))).contains("--grown-at");
        tarn(ingest("--replace --grown-at " + KEYS + ",0"));
        assertThat(rows()).hasSize(KEYS + 99).doesNotContain(KEYS - 2 + "=1");
    }

    @Test
    void aMovedRowIsFoundInMessagesWithoutKeys() throws Exception {
        create("grown-keyless", "");
        createTopic(2);
        sendWithoutKey(0, "{'id':1,'n':1}");
        sendWithoutKey(1, "{'id':1,'n':2}");

        assertThat(refusal(ingest("--replace"))).contains("--grown-at");
        tarn(ingest("--replace --grown-at 1,0"));
        assertThat(rows()).containsExactly("1=2");

        create("added-keyless", "");
        tarn(ingest("--add n"));
        assertThat(rows()).containsExactly("1=3");
    }

    /** Kafka's keys lie where the usual partitioner puts them, but they name no rows. */
    @Test
    void oneMovedRowIsFoundDespiteAGivenFormatOfKeys() throws Exception {
        create("grown-foreign", "");
        createTopic(2);
        LongStream.range(0, KEYS).forEach(row -> send(0, keyIn(0), "{'id':" + row + ",'n':1}"));
        send(1, keyIn(1), "{'id':" + (KEYS - 2) + ",'n':2}");

        assertThat(refusal(ingest("--replace --keys text"))).contains("in another partition", "--grown-at");
        tarn(ingest("--replace --keys text --grown-at " + KEYS + ",0"));
        assertThat(rows()).hasSize(KEYS).contains(KEYS - 2 + "=2");
    }

    private static long keyIn(int partition) {
        return LongStream.iterate(-1, key -> key - 1)
                .filter(key ->
                        BuiltInPartitioner.partitionForKey(String.valueOf(key).getBytes(UTF_8), 2) == partition)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void keysThatAreEachWrittenOnceNeedNoOption() throws Exception {
        create("grown-once", "");
        createTopic(2);
        for (int key = 0; key < 1_000; key++) {
            send(
                    key < 500
                            ? 0
                            : BuiltInPartitioner.partitionForKey(
                                    String.valueOf(key).getBytes(UTF_8), 2),
                    key,
                    "{'n':1}");
        }

        tarn(ingest("--replace"));
        assertThat(rows()).hasSize(1_000);
    }
}
