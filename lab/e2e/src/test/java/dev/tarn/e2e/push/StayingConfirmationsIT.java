package dev.tarn.e2e.push;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.e2e.support.FedDataset;
import dev.tarn.testing.Advice;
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
        sendBadRun();
        String advised = Advice.flagIn(refusal(ingest(plain)));
        assertThat(advised).startsWith("--confirm=bad-run@0:0-25/");
        String service = plain + " " + advised;
        tarn(ingest(service));

        sendBadRun();
        String second = refusal(ingest(service));
        assertThat(second).contains("from offset 26", "--confirm=bad-run@0:26-51/");
        assertThat(rows()).containsExactly("1=1");

        tarn(ingest(service + " " + Advice.flagIn(second)));
        assertThat(rows()).containsExactly("1=2");
    }

    private void sendBadRun() {
        IntStream.range(0, 25).forEach(_ -> send(0, 1, "junk"));
        send(0, 1, "{'n':1}");
    }
}
