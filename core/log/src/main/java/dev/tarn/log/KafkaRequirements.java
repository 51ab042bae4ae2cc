package dev.tarn.log;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;

/** The settings of an existing Kafka that Tarn's promises rest on. Each check throws INVALID with what to change. */
final class KafkaRequirements {
    private static final String RACK_AWARE = "org.apache.kafka.common.replica.RackAwareReplicaSelector";

    private record Requirement(String setting, String wanted, Predicate<String> accepts, String otherwise) {
        Requirement(String setting, String wanted, String otherwise) {
            this(setting, wanted, wanted::equals, otherwise);
        }
    }

    private static final List<Requirement> OF_BROKERS = List.of(
            new Requirement(
                    "auto.create.topics.enable",
                    "false",
                    "a late write would bring a deleted topic back, without Tarn's settings"),
            new Requirement("delete.topic.enable", "true", "old pushes would fill the disks"),
            new Requirement("replica.selector.class", RACK_AWARE, "regions could not read their own copy of the log"),
            new Requirement(
                    "socket.request.max.bytes",
                    "at least " + 2 * KafkaLayout.MAX_BATCH_BYTES,
                    value -> value.matches("\\d{1,10}") && Long.parseLong(value) >= 2 * KafkaLayout.MAX_BATCH_BYTES,
                    "the largest values could not be written"));

    private KafkaRequirements() {}

    static void checkBroker(String id, Config actual) {
        OF_BROKERS.forEach(requirement -> check("broker " + id, requirement, actual));
    }

    static String value(Config config, String setting) {
        ConfigEntry entry = config.get(setting);
        return entry == null || entry.value() == null ? "nothing" : entry.value();
    }

    private static void check(String owner, Requirement requirement, Config actual) {
        String value = value(actual, requirement.setting());
        if (!requirement.accepts().test(value)) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Set %s to %s on Kafka's %s, which has %s. Otherwise %s"
                            .formatted(
                                    requirement.setting(),
                                    requirement.wanted(),
                                    owner,
                                    value,
                                    requirement.otherwise()));
        }
    }
}
