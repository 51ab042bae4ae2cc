package dev.tarn.broker.kafka;

import java.util.Optional;
import kafka.server.KafkaRequestHandler$;

/** The request that this thread serves, which Kafka doesn't hand on to an append. */
public final class CurrentRequest {
    private CurrentRequest() {}

    public static Optional<String> clientId() {
        return Optional.ofNullable(KafkaRequestHandler$.MODULE$
                        .kafka$server$KafkaRequestHandler$$threadCurrentRequest()
                        .get())
                .map(request -> request.header().clientId());
    }
}
