package dev.tarn.spark;

import dev.tarn.protocol.config.ClusterConfig;
import dev.tarn.protocol.config.ClusterFile;
import java.io.Serializable;
import java.nio.file.Path;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The dataset that a job writes, and from where. It is read on the driver, so executors need no cluster file. */
record Target(ClusterConfig cluster, String region, String dataset) implements Serializable {
    static Target of(CaseInsensitiveStringMap options) {
        ClusterConfig read = ClusterFile.read(Path.of(require(options, "cluster")));
        String user = options.get("user");
        String region = options.get("region");
        return new Target(
                user == null ? read : read.asUser(user),
                region == null ? read.regions().get(0) : region,
                require(options, "dataset"));
    }

    static String require(CaseInsensitiveStringMap options, String option) {
        String value = options.get(option);
        if (value == null) {
            throw new IllegalArgumentException("The tarn format needs the option " + option);
        }
        return value;
    }
}
