package dev.tarn.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.NodeConfig;
import dev.tarn.protocol.config.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** In a Spring Boot jar, the common pool's threads have a class loader that sees neither Tarn nor Kafka. */
class ClassLoaderTest {
    @Test
    void aCallersClassLoaderIsNeitherUsedNorChanged() {
        KafkaClients clients = new KafkaClients(new ClusterConfig(
                "test", List.of(new NodeConfig("l", Role.LOG, "east", "a", "127.0.0.1", "127.0.0.1", 1, "unused"))));
        Thread caller = Thread.currentThread();
        ClassLoader own = caller.getContextClassLoader();
        caller.setContextClassLoader(ClassLoader.getPlatformClassLoader());
        try {
            assertThat(LogThreads.daemon("test", () -> {}).getContextClassLoader())
                    .isEqualTo(LogThreads.class.getClassLoader());
            clients.producer(TrafficClass.LIVE, new ProducerHooks()).close(Duration.ZERO);
            clients.admin().close(Duration.ZERO);
            clients.sampler().close();
            assertThat(caller.getContextClassLoader()).isEqualTo(ClassLoader.getPlatformClassLoader());
        } finally {
            caller.setContextClassLoader(own);
        }
    }
}
