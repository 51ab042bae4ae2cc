package dev.tarn.cli.write;

import com.google.common.collect.Maps;
import dev.tarn.cli.TextFile;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** Reads the options that say how to reach a user's Kafka cluster. */
final class KafkaSettings {
    private KafkaSettings() {}

    static Map<String, String> of(String brokers, @Nullable Path consumerConfig) throws IOException {
        Properties settings = new Properties();
        if (consumerConfig != null) {
            settings.load(new StringReader(TextFile.read(consumerConfig)));
        }
        settings.setProperty("bootstrap.servers", brokers);
        return Maps.fromProperties(settings);
    }
}
