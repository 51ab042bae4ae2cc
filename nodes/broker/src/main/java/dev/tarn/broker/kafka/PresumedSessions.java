package dev.tarn.broker.kafka;

import com.google.common.reflect.Reflection;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.kafka.common.message.BrokerHeartbeatRequestData;
import org.apache.kafka.common.message.BrokerRegistrationRequestData;
import org.apache.kafka.controller.BrokerIdAndEpoch;
import org.apache.kafka.controller.Controller;

/**
 * Lets a restarted broker register at once if this voter has never heard its last process. A new leader of the quorum presumes a
 * fresh session for every broker, and would refuse each one for 3 s after a power cut. Only the timeout comes sooner, and no saved
 * record depends on that. See journal/start.md.
 */
final class PresumedSessions {
    private static final long LONG_AGO_NANOS = Duration.ofHours(1).toNanos();

    private final Set<BrokerIdAndEpoch> heard = ConcurrentHashMap.newKeySet();
    private final Supplier<Map<BrokerIdAndEpoch, Long>> contactNanos;

    PresumedSessions(Supplier<Map<BrokerIdAndEpoch, Long>> contactNanos) {
        this.contactNanos = contactNanos;
    }

    /**
     * Kafka must use the result in place of its own.
     *
     * @param next takes each request on to the stock controller
     */
    static Controller wrap(Controller stock, Controller next) {
        PresumedSessions sessions = new PresumedSessions(() -> contactNanosOf(stock));
        return Reflection.newProxy(Controller.class, (_, method, arguments) -> {
            if (arguments != null) {
                sessions.see(arguments[arguments.length - 1]);
            }
            try {
                return method.invoke(next, arguments);
            } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
            }
        });
    }

    /** Call it with each request, before Kafka acts on it. */
    void see(Object request) {
        if (request instanceof BrokerHeartbeatRequestData heartbeat) {
            heard.add(new BrokerIdAndEpoch(heartbeat.brokerId(), heartbeat.brokerEpoch()));
        } else if (request instanceof BrokerRegistrationRequestData registration) {
            // The entry stays, so that Kafka still fences the old process if the registration fails.
            contactNanos
                    .get()
                    .replaceAll((session, nanos) -> session.id() == registration.brokerId() && !heard.contains(session)
                            ? nanos - LONG_AGO_NANOS
                            : nanos);
        }
    }

    /** A concurrent map, which Kafka too changes from its request threads. Only the quorum's leader has one. */
    @SuppressWarnings("unchecked")
    private static Map<BrokerIdAndEpoch, Long> contactNanosOf(Controller stock) {
        Object heartbeats = Fields.get(Fields.get(stock, "clusterControl"), "heartbeatManager");
        return heartbeats == null
                ? new ConcurrentHashMap<>()
                : (Map<BrokerIdAndEpoch, Long>) Fields.get(Fields.get(heartbeats, "tracker"), "contactTimes");
    }
}
