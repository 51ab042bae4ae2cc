package dev.tarn.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;

/** One session that writes new keys through all gateways in turn, and reads back what was saved. It speaks HTTP alone. */
final class HttpSession implements Callable<Integer> {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final HttpClient http = HttpClient.newHttpClient();
    private final List<URI> gateways;
    private final String dataset;
    private final Random random = new Random(1);
    private final Map<Integer, JsonNode> expected = new HashMap<>();
    private final List<Integer> keys = new ArrayList<>();
    private int nextKey;
    private int turn;
    private String session;
    volatile boolean running = true;

    HttpSession(List<URI> gateways, String dataset, int firstKey) {
        this.gateways = gateways;
        this.dataset = dataset;
        nextKey = firstKey;
    }

    /** Returns how many keys it has saved. */
    @Override
    public Integer call() throws InterruptedException {
        while (running) {
            writeKey();
            if (!keys.isEmpty()) {
                List<Integer> sample = new ArrayList<>(List.of(keys.getLast()));
                random.ints(20, 0, keys.size()).forEach(index -> sample.add(keys.get(index)));
                check(sample);
            }
        }
        return keys.size();
    }

    /** A put, and then nothing, a partial update or a delete. A key with a write of unknown outcome is left out. */
    void writeKey() throws InterruptedException {
        int key = nextKey++;
        Map<String, Object> put = Map.of("key", key, "value", Map.of("n", key, "text", "put"));
        Map<String, Object> then = switch (key % 3) {
            case 0 -> put;
            case 1 -> Map.of("key", key, "set", Map.of("text", "set"));
            default -> Map.of("key", key, "delete", true);
        };
        if (write(put) && write(then)) {
            keys.add(key);
            expected.put(
                    key,
                    key % 3 == 2
                            ? JSON.nullNode()
                            : JSON.valueToTree(Map.of("n", key, "text", key % 3 == 0 ? "put" : "set")));
        }
    }

    void checkAll() throws InterruptedException {
        assertThat(keys).isNotEmpty();
        for (int i = 0; i < gateways.size(); i++) {
            check(keys.subList(Math.max(0, keys.size() - 10_000), keys.size()));
        }
    }

    private boolean write(Map<String, Object> write) throws InterruptedException {
        try {
            HttpResponse<String> reply = post("write", "writes", List.of(write));
            assertThat(reply.statusCode()).as(reply.body()).matches(status -> status == 200 || status >= 500);
            if (reply.statusCode() == 200) {
                session = JSON.readTree(reply.body()).get("session").asText();
            }
            return reply.statusCode() == 200;
        } catch (IOException gatewayIsDown) {
            return false;
        }
    }

    private void check(List<Integer> sample) throws InterruptedException {
        JsonNode answer = read(sample, gateways.size());
        session = answer.get("session").asText();
        assertThat(answer.get("values"))
                .as("The keys %s", sample)
                .containsExactlyElementsOf(sample.stream().map(expected::get).toList());
    }

    /** Like a load balancer, it goes past a gateway that is down, but not past one that answers with an error. */
    private JsonNode read(List<Integer> sample, int tries) throws InterruptedException {
        try {
            HttpResponse<String> reply = post("get", "keys", sample);
            assertThat(reply.statusCode()).as(reply.body()).isEqualTo(200);
            return JSON.readTree(reply.body());
        } catch (IOException e) {
            assertThat(tries).as("No gateway answers: %s", e).isGreaterThan(1);
            return read(sample, tries - 1);
        }
    }

    private HttpResponse<String> post(String call, String field, List<?> items)
            throws IOException, InterruptedException {
        Map<String, Object> body = new HashMap<>(Map.of(field, items));
        if (session != null) {
            body.put("session", session);
        }
        URI gateway = gateways.get(turn++ % gateways.size());
        HttpRequest request = HttpRequest.newBuilder(gateway.resolve("/v1/datasets/" + dataset + "/" + call))
                .timeout(Duration.ofMinutes(1))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(body)))
                .build();
        return http.send(request, HttpResponse.BodyHandlers.ofString());
    }
}
