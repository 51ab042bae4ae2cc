package dev.tarn.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tombstone doesn't say when its delete was, so only its topic's order can place it among rows. */
@Tag("long")
class LateTombstonesIT extends FedDataset {
    private static final String CONFIRM = " --confirm=tombstone-times";

    @ParameterizedTest
    @CsvSource({"push, --as-of now", "push, --as-of now --patch", "write, --feed other"})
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
        tarn("write NAME --add n " + file("add.csv", "id,n\n2,1\n"));
        tarn(ingest("--replay-from 0"));
        assertThat(rows()).containsExactly("2=1");

        create("tomb-copy", "--order-by at");
        tarn("restore NAME " + backup);
        tarn(ingest(""));
        assertThat(rows()).isEmpty();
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
