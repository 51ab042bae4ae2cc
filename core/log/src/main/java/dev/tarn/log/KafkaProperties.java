package dev.tarn.log;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;

/** A user's properties name Kafka's classes, such as its login modules, and the jars for applications rename those. */
final class KafkaProperties {
    private static final String ACTUAL = KafkaException.class.getPackageName() + ".";
    private static final Pattern WRITTEN = Pattern.compile("(?<![\\w.])org[.]apache[.]kafka[.]common[.]");

    private KafkaProperties() {}

    /** A secret that a provider supplies may name a class too. */
    static Map<String, Object> resolve(Map<String, String> given) {
        return renamed(LogThreads.withOwnClassLoader(() -> new AbstractConfig(new ConfigDef(), renamed(given), false))
                .originals());
    }

    private static Map<String, Object> renamed(Map<String, ?> properties) {
        return Maps.transformValues(
                properties, value -> WRITTEN.matcher(value.toString()).replaceAll(ACTUAL));
    }
}
