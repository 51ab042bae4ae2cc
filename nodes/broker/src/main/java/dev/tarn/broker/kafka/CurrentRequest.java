package dev.tarn.broker.kafka;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import kafka.server.KafkaRequestHandler$;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.network.Request;

/** The request that this thread serves, which Kafka doesn't hand on to an append. */
public final class CurrentRequest {
    private CurrentRequest() {}

    public static Optional<String> clientId() {
        return get().map(request -> request.header().clientId());
    }

    /** Unlike a client's id, it differs between processes. */
    static String connection() {
        return get().map(request -> request.context().connectionId).orElse("");
    }

    /** Since its last byte was read. */
    static long ageMs() {
        return get().map(request -> TimeUnit.NANOSECONDS.toMillis(Time.SYSTEM.nanoseconds() - request.startTimeNanos()))
                .orElse(0L);
    }

    private static Optional<Request> get() {
        return Optional.ofNullable(KafkaRequestHandler$.MODULE$
                .kafka$server$KafkaRequestHandler$$threadCurrentRequest()
                .get());
    }
}
