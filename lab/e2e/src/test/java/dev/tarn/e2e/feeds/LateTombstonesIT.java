package dev.tarn.e2e.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.TarnClient;
import dev.tarn.e2e.support.FedDataset;
import dev.tarn.log.Topic;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.KeyPlacement;
import dev.tarn.push.write.Change;
import dev.tarn.records.DatasetCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tombstone doesn't say when its delete was, so only its topic's order can place it among rows. */
@Tag("long")
class LateTombstonesIT extends FedDataset {
    private static final String CONFIRM = " --confirm=tombstone-times";

    @ParameterizedTest
    @CsvSource({"push, --as-of now", "push, --as-of now --patch", "write, --feed other --run 1"})
    void aLateTombstoneDeletesNoRowFromElsewhereUnasked(String command, String options) throws Exception {
        feedARow("tomb-" + options.length());
        tarn(command + " NAME " + madeAgain() + " " + options);
        if (command.equals("write")) {
            tarn("feeds NAME --forget other");
        }
        send(0, 1, null);

        assertThat(refusal(ingest(""))).contains(CONFIRM);
        assertThat(rows()).containsExactly("1=2");
        tarn(ingest(CONFIRM));
        assertThat(rows()).isEmpty();
    }

    @Test
    void aPushDoesNotSlipBeneathTombstonesThatNobodyVouchedFor() throws Exception {
        feedARow("tomb-beneath");
        String push = "push NAME " + madeAgain() + " --as-of 1m";
        send(0, 1, null);
        tarn(ingest(""));

        assertThat(refusal(push)).contains(CONFIRM);
        tarn(push + CONFIRM);
    }

    @Test
    void aTopicThatIsTheOnlyWriterNeedsNoConfirmationAfterRestoresAndReplays() throws Exception {
        feedARow("tomb-alone");
        Path backup = dir.resolve("all.backup");
        tarn("export NAME " + backup);
        send(0, 1, null);
        tarn(ingest(""));
        tarn("restore NAME --confirm " + backup);
        tarn(ingest(""));
        tarn("feeds NAME --forget " + tarn("feeds NAME").at("/feeds/0/name").asText());
        tarn("write NAME --add n --feed sums --run 1 " + file("add.csv", "id,n\n2,1\n"));
        tarn(ingest("--replay-from 0"));
        assertThat(rows()).containsExactly("2=1");

        create("tomb-copy", "--order-by at");
        tarn("restore NAME " + backup);
        tarn(ingest(""));
        assertThat(rows()).isEmpty();
    }

    /** A client of release 0.4.0 just appends its put. */
    @Test
    void aTombstoneJustAfterAPutOfTheLastReleaseStopsARunningFeed() throws Exception {
        feedARow("tomb-silent");
        send(0, 2, null);
        Path log = dir.resolve("ingest.log");
        Process feed = cluster.command(words(ingest("").replace("--once", "")))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try (TarnClient client = TarnClient.connect(cluster.config(), "east")) {
            Dataset dataset = TarnClient.await(client.admin()
                            .awaitState(
                                    state -> state.getDatasetsOrThrow(name)
                                            .getFeeds(0)
                                            .getUnvouchedTombstones(),
                                    Duration.ofMinutes(2)))
                    .getDatasetsOrThrow(name);
            DatasetCodec codec = DatasetCodec.of(dataset);
            byte[] key = codec.keys().fromJava(1L);
            byte[] put = Change.put(
                            key, codec.values().fromJava(Map.of("n", 2L, "at", Instant.parse("2026-01-03T00:00:00Z"))))
                    .write()
                    .record()
                    .toBuilder()
                    .setSchemaFingerprint(codec.schemas().fingerprint(1))
                    .build()
                    .toByteArray();
            TarnClient.await(client.log()
                    .append(
                            Topic.stream(dataset),
                            KeyPlacement.of(dataset.getSpec()).partition(key),
                            put));
            send(0, 1, null);

            assertThat(feed.waitFor(Duration.ofMinutes(1)))
                    .as("whether the feed has stopped")
                    .isTrue();
        } finally {
            feed.destroyForcibly().waitFor();
        }
        assertThat(log).content().contains(CONFIRM);
        assertThat(rows()).containsExactly("1=2");
    }

    private void feedARow(String dataset) throws Exception {
        create(dataset, "--order-by at");
        createTopic(1);
        send(0, 1, "{'n':1,'at':'2026-01-01T00:00:00Z'}");
        tarn(ingest(""));
    }

    private String madeAgain() throws IOException {
        return file("again.csv", "id,n,at\n1,2,2026-01-03T00:00:00Z\n");
    }
}
