package dev.tarn.e2e.feeds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.e2e.support.FedDataset;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A tombstone doesn't say when its delete was, so the user must say what it means. */
@Tag("long")
class LateTombstonesIT extends FedDataset {
    private static final String BY_TIMESTAMP = " --tombstones=timestamp";

    @ParameterizedTest
    @CsvSource({"push, --as-of CUT", "push, --as-of CUT --patch", "write, --feed other --run 1"})
    void aLateTombstoneDeletesNoRowFromElsewhereUnasked(String command, String options) throws Exception {
        feedARow("tomb-" + options.length());
        tarn(command + " NAME " + madeAgain() + " " + options.replace("CUT", cluster.cut(name)));
        if (command.equals("write")) {
            tarn("feeds NAME --forget other");
        }
        send(0, 1, null);

        assertThat(refusal(ingest(""))).contains(BY_TIMESTAMP);
        assertThat(rows()).containsExactly("1=2");
        tarn(ingest(BY_TIMESTAMP));
        assertThat(rows()).isEmpty();
    }

    @Test
    void aTopicThatIsTheOnlyWriterStopsToo() throws Exception {
        feedARow("tomb-alone");
        send(0, 2, "{'n':1,'at':'2026-01-01T00:00:00Z'}");
        send(0, 1, null);

        assertThat(refusal(ingest(""))).contains("offset 2", BY_TIMESTAMP, "--tombstones=skip");
        assertThat(rows()).containsExactly("1=1", "2=1");
    }

    @Test
    void deletesAsRowsKeepTheirOrderWhileTheirTombstonesAreSkipped() throws Exception {
        feedARow("tomb-skipped");
        send(0, 2, "{'n':1,'at':'2026-01-01T00:00:00Z'}");
        tarn("write NAME " + madeAgain());
        for (long key : List.of(1L, 2L)) {
            send(0, key, "{'gone':true,'at':'2026-01-02T00:00:00Z'}");
            send(0, key, null);
        }

        assertThat(tarn(ingest("--delete-if gone --tombstones=skip"))
                        .get("skipped")
                        .asInt())
                .isEqualTo(2);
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
