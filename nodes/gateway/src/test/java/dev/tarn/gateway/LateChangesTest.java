package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.gateway.Catalog.Snapshot;
import dev.tarn.known.KnownBug;
import dev.tarn.proto.Dataset;
import java.io.IOException;
import java.net.Socket;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateChangesTest {
    private record Call(String method, String body) {}

    private static final Call DELETE = new Call("DELETE", "{\"confirm\":true}");
    private static final Call DEFINE = new Call("PUT", "{\"key\":[\"id\"]}");

    @AutoClose
    private final TestGateway gateway = new TestGateway();

    @ParameterizedTest
    @CsvSource({"DELETE, confirm", "PUT, bytes"})
    void aDatasetIsChangedOnlyForACallerThatStillWaits(String method, String flag) throws IOException {
        String body = "{\"" + flag + "\":true}";
        String request = method + " /v1/datasets/blobs HTTP/1.1\r\nConnection: close\r\nContent-Length: "
                + body.length() + "\r\n\r\n" + body;
        Dataset before = gateway.datasets.known("blobs");
        // As at a gateway that was frozen, it goes on only once its caller has hung up.
        try (Socket socket = TestGateway.send(gateway.httpPort, request)) {
            socket.shutdownOutput();
            gateway.datasets.woken.complete(null);
            assertThat(answer(socket)).startsWith("HTTP/1.1 400").contains("has closed");
        }
        assertThat(gateway.datasets.known("blobs")).isEqualTo(before);

        try (Socket socket = TestGateway.send(gateway.httpPort, request)) {
            assertThat(answer(socket)).startsWith("HTTP/1.1 200");
        }
        assertThat(gateway.datasets.known("blobs")).isNotEqualTo(before);
    }

    @Test
    void aCallerWhoseClosingNeverArrivesDeletesNoLaterDataset() throws IOException {
        Dataset later = members().setId(9).build();
        assertThat(afterAFreeze(DELETE, later)).startsWith("HTTP/1.1 409").contains("has changed meanwhile");
        assertThat(gateway.datasets.known("members")).as("the later dataset").isEqualTo(later);
    }

    @Test
    void norDoesItTakeALaterSchemaBack() throws IOException {
        Dataset later = members().addSchemas("a later one").build();
        assertThat(afterAFreeze(DEFINE, later)).startsWith("HTTP/1.1 409");
        assertThat(gateway.datasets.known("members")).isEqualTo(later);
    }

    @Test
    @KnownBug(value = "S58", failsWith = "the dataset that was made during a short wait")
    void aDeletionThatHasWaitedBrieflySparesALaterDataset() throws IOException {
        Dataset later = members().setId(9).build();
        afterAFreeze(DELETE, "members", () -> gateway.datasets.changeAfter(2_000, later));
        assertThat(gateway.datasets.known("members"))
                .as("the dataset that was made during a short wait")
                .isEqualTo(later);
    }

    @Test
    @KnownBug(value = "W113", failsWith = "the dataset that was deleted")
    void aLateDefinitionBringsNoDeletedDatasetBack() throws IOException {
        Dataset.Builder meanwhile = members();
        meanwhile.getSpecBuilder().setName("brief");
        afterAFreeze(DEFINE, "brief", () -> {
            gateway.datasets.changeInAMinute(meanwhile.build());
            gateway.datasets.deleteInAMinute("brief");
        });
        assertThat(gateway.datasets.known("brief").getId())
                .as("the dataset that was deleted")
                .isZero();
    }

    @Test
    void aLateDeletionStillDeletesTheDatasetThatItMeant() throws IOException {
        assertThat(afterAFreeze(DELETE, members().addSchemas("a later one").build()))
                .startsWith("HTTP/1.1 200");
    }

    @Test
    void aLateDefinitionIsCarriedOutIfNoOtherCameBetween() throws IOException {
        assertThat(afterAFreeze(DEFINE, members().setStreamed(true).build())).startsWith("HTTP/1.1 200");
    }

    @Test
    void aRequestCountsAsOldUntilAWokenGatewayHasRunForAWhile() {
        Arrivals arrivals = new Arrivals(gateway.datasets::snapshot);
        Snapshot before = gateway.datasets.snapshot();
        for (int freezes = 0; freezes < 2; freezes++) {
            gateway.datasets.changeInAMinute(members().setId(9 + freezes).build());
            IntStream.range(0, 30).forEach(_ -> arrivals.tick());
            assertThat(arrivals.earliest()).isEqualTo(before);
        }
        IntStream.range(0, 11).forEach(_ -> arrivals.tick());
        assertThat(arrivals.earliest()).isEqualTo(gateway.datasets.snapshot());
    }

    private Dataset.Builder members() {
        Dataset.Builder members = gateway.datasets.known("members").toBuilder();
        members.getSpecBuilder().setName("members");
        return members;
    }

    private String afterAFreeze(Call call, Dataset later) throws IOException {
        return afterAFreeze(call, "members", () -> gateway.datasets.changeInAMinute(later));
    }

    /** The gateway has taken the request's head, as its leave to go on shows. The connection stays open. */
    private String afterAFreeze(Call call, String name, Runnable meanwhile) throws IOException {
        String head =
                call.method() + " /v1/datasets/" + name + " HTTP/1.1\r\nConnection: close\r\nExpect: 100-continue\r\n"
                        + "Content-Length: " + call.body().length() + "\r\n\r\n";
        try (Socket socket = TestGateway.send(gateway.httpPort, head + call.body())) {
            socket.getInputStream().skipNBytes("HTTP/1.1 100 Continue\r\n\r\n".length());
            meanwhile.run();
            gateway.datasets.woken.complete(null);
            return answer(socket);
        }
    }

    private static String answer(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
}
