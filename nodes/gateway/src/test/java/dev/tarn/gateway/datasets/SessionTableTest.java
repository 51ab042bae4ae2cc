package dev.tarn.gateway.datasets;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.client.Session;
import dev.tarn.proto.Dataset;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.Test;

/** The gateway learns late that a dataset was deleted and made again. */
class SessionTableTest {
    private long knownId = 1;
    private final SessionTable sessions = new SessionTable((Datasets) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Datasets.class},
            (_, _, _) -> Dataset.newBuilder().setId(knownId).build()));

    @Test
    void aTokenOfTheSuccessorIsKeptUntilThatIsDeletedToo() {
        Session given = Session.fromToken("AZFkpWjajDVLAAAJTAMP1Q");
        sessions.give("d", given, 0);
        for (long id : new long[] {1, 0, given.datasetId(), given.datasetId()}) {
            knownId = id;
            assertThat(sessions.get("d", id)).as("with the id %d", id).isSameAs(given);
        }
        knownId = 3;
        assertThat(sessions.get("d", 3).datasetId()).isZero();
    }
}
