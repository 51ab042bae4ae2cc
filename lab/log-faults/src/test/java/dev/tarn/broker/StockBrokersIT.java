package dev.tarn.broker;

import static dev.tarn.broker.LogCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import dev.tarn.log.KafkaLog;
import dev.tarn.log.Log;
import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ExistingKafka;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Brokers without the guard, as those of an existing Kafka are. */
@Timeout(400)
@Tag("long")
class StockBrokersIT {
    @Test
    void aFlippedEpochInTheLastBatchReachesNoReader(@TempDir Path root) throws Exception {
        try (LogCluster cluster = new LogCluster(root, 3)) {
            cluster.start(0, 1, 2);
            cluster.awaitReady(0, 1, 2);
            Sample sample = new Sample(cluster, 0, 1, 2);
            cluster.kill(0, 1, 2);
            cluster.start(false, 0, 1, 2);
            cluster.awaitReady(0, 1, 2);
            cluster.awaitInSync(sample.topic, 3);
            Path last = sample.copy(0).segments().getLast().file();
            Sample.flip(last, Files.size(last) - sample.bytes(0).length / Sample.RECORDS + 15, 6);
            ExistingKafka kafka = new ExistingKafka(
                    cluster.config.nodes().getFirst().address(), ImmutableMap.of(), ImmutableMap.of());

            try (Log trusting = new KafkaLog(cluster.config, "east");
                    Log log = new KafkaLog(
                            new ClusterConfig(cluster.config.id(), cluster.config.nodes(), null, kafka), "east")) {
                eventually("a reader that trusts its broker gets the wrong epoch", () -> {
                    try (Log.Cursor cursor = trusting.open(sample.topic, 0, Sample.RECORDS - 1, 0)) {
                        return KafkaLogIT.read(cursor, 1).getFirst().epoch() >= 64;
                    }
                });
                Log.Cursor cursor = log.open(sample.topic, 0, Sample.RECORDS - 1, 0);
                assertThat(KafkaLogIT.read(cursor, 1).getFirst().epoch()).isZero();
                log.append(sample.topic, 0, new byte[1]).get();
                assertThat(KafkaLogIT.read(cursor, 1).getFirst().offset()).isEqualTo(Sample.RECORDS);
            }
        }
    }
}
