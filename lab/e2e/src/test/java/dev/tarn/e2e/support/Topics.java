package dev.tarn.e2e.support;

import java.util.Map;

/** For the tests' own clients of Kafka. */
public final class Topics {
    private Topics() {}

    /** One request at a time: if a new topic refused a first batch and took the second, the first would never be saved. */
    public static Map<String, Object> settings(String brokers) {
        return Map.of("bootstrap.servers", brokers, "max.in.flight.requests.per.connection", 1);
    }
}
