package dev.tarn.e2e.push;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.e2e.support.FedDataset;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A name for --confirm stays in a service's command line. */
@Tag("long")
class StayingConfirmationsIT extends FedDataset {
    @Test
    void aLaterRunOfBadMessagesStopsTheFeedAgain() throws Exception {
        create("staying-confirmation", "");
        createTopic(1);
        String plain = "--add n --skip-bad";
        String service = plain + " --confirm=bad-run";
        sendBadRun();
        assertThat(refusal(ingest(plain))).contains("--confirm=bad-run");
        tarn(ingest(service));

        sendBadRun();
        assertThat(refusal(ingest(service))).contains("from offset 26", "Take it out");
        assertThat(rows()).containsExactly("1=1");

        assertThat(refusal(ingest(plain))).contains("--confirm=bad-run");
        tarn(ingest(service));
        assertThat(rows()).containsExactly("1=2");
    }

    private void sendBadRun() {
        IntStream.range(0, 25).forEach(_ -> send(0, 1, "junk"));
        send(0, 1, "{'n':1}");
    }
}
