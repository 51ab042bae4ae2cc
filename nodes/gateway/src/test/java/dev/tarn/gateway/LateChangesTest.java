package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.known.KnownBug;
import dev.tarn.proto.Dataset;
import java.io.IOException;
import java.net.Socket;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LateChangesTest {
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
    @KnownBug(value = "S58", failsWith = "the later dataset")
    void aCallerWhoseClosingNeverArrivesDeletesNoLaterDataset() throws IOException {
        gateway.datasets.putDataset("d", "{'name':'first','type':'long'}");
        String request =
                "DELETE /v1/datasets/d HTTP/1.1\r\nConnection: close\r\nContent-Length: 16\r\n\r\n{\"confirm\":true}";
        try (Socket socket = TestGateway.send(gateway.httpPort, request)) {
            gateway.datasets.putDataset("d", "{'name':'later','type':'long'}");
            Dataset later = gateway.datasets.known("d");
            gateway.datasets.woken.complete(null);
            answer(socket);
            assertThat(gateway.datasets.known("d")).as("the later dataset").isEqualTo(later);
        }
    }

    private static String answer(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    }
}
