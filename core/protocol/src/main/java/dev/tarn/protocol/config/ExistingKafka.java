package dev.tarn.protocol.config;

import com.google.common.collect.ImmutableMap;
import java.io.Serializable;

/**
 * A Kafka cluster that holds the log, and that Tarn doesn't run.
 *
 * @param bootstrap host:port pairs, with commas between them
 * @param racks the region of each {@code broker.rack}
 * @param properties for every Kafka client, such as how it logs in
 */
public record ExistingKafka(
        String bootstrap, ImmutableMap<String, String> racks, ImmutableMap<String, String> properties)
        implements Serializable {

    /** The rack from which a region reads. */
    public String rackOf(String region) {
        return racks.keySet().stream()
                .filter(rack -> region.equals(racks.get(rack)))
                .findFirst()
                .orElse(region);
    }

    /** Without the properties, which may hold passwords. */
    @Override
    public String toString() {
        return "Kafka at " + bootstrap;
    }
}
