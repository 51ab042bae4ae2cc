package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KafkaRequirementsTest {
    private final Map<String, String> settings = new HashMap<>(Map.of(
            "auto.create.topics.enable", "false",
            "delete.topic.enable", "true",
            "replica.selector.class", "org.apache.kafka.common.replica.RackAwareReplicaSelector",
            "socket.request.max.bytes", "104857600"));

    @ParameterizedTest
    @CsvSource({
        "auto.create.topics.enable, true",
        "delete.topic.enable, false",
        "replica.selector.class,",
        "socket.request.max.bytes, 1048576"
    })
    void aBrokerIsRefusedWithTheSettingToChange(String setting, String value) {
        KafkaRequirements.checkBroker("7", config());
        settings.put(setting, value);
        assertThatThrownBy(() -> KafkaRequirements.checkBroker("7", config()))
                .hasMessageStartingWith("Set " + setting + " to ")
                .hasMessageContaining("broker 7");
    }

    private Config config() {
        return new Config(settings.entrySet().stream()
                .map(entry -> new ConfigEntry(entry.getKey(), entry.getValue()))
                .toList());
    }
}
