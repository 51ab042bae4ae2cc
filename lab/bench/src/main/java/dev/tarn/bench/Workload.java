package dev.tarn.bench;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.google.common.collect.Comparators;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * What a workload file says.
 *
 * @param partitions 0 leaves the number to the controller
 * @param byPrefix whether a batch-get reads all keys of one prefix, in a dataset that is placed by it
 * @param features whether the values are {@link FeatureRecords}, which compress, in place of random bytes
 * @param skew the exponent of Zipf's law over the keys, for reads and writes alike; 0 is uniform
 * @param absentShare the share of the keys read that were never written
 * @param sessionReads how many batch-gets share a session; 0 is no session
 * @param readsPerSecond batch-gets, not keys
 * @param readSteps changes to that rate during the run
 */
public record Workload(
        long seed,
        int keys,
        int partitions,
        Spread valueBytes,
        Spread batchKeys,
        boolean byPrefix,
        boolean features,
        double skew,
        double absentShare,
        int sessionReads,
        double readsPerSecond,
        double writesPerSecond,
        int warmupSeconds,
        int seconds,
        List<Step> readSteps,
        List<Event> events) {

    private static final ObjectMapper TOML = TomlMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .build();
    private static final String DEFAULTS = """
            seed = 1
            partitions = 0
            by_prefix = false
            features = false
            skew = 0.99
            absent_share = 0.0
            session_reads = 100
            writes_per_second = 0
            warmup_seconds = 10
            seconds = 30
            read_steps = []
            events = []
            """;

    /** From this second on, reads come at a multiple of their first rate. */
    public record Step(int atSecond, double times) {}

    public record Event(int atSecond, Action action) {}

    public enum Action {
        @JsonProperty("push")
        PUSH,
        /** Loads a push, and leaves it for the next release. */
        @JsonProperty("hold")
        HOLD,
        @JsonProperty("release")
        RELEASE,
        @JsonProperty("rollback")
        ROLLBACK
    }

    public Workload {
        require(valueBytes.min() >= Corpus.HEADER_BYTES, "value_bytes must be at least " + Corpus.HEADER_BYTES);
        require(valueBytes.max() <= Limits.VALUE_BYTES, "value_bytes must be at most " + Limits.VALUE_BYTES);
        require(batchKeys.max() <= Limits.KEYS_PER_REQUEST, "batch_keys must be at most " + Limits.KEYS_PER_REQUEST);
        require(keys >= 2 * batchKeys.max(), "keys must be at least twice the largest batch");
        require(
                !byPrefix
                        || (batchKeys.min() == batchKeys.max()
                                && valueBytes.min() == valueBytes.max()
                                && absentShare == 0),
                "by_prefix takes one number each for batch_keys and value_bytes, and no absent_share");
        require(skew >= 0 && skew <= 2, "skew must be from 0 to 2");
        require(absentShare >= 0 && absentShare <= 1, "absent_share must be from 0 to 1");
        require(readsPerSecond >= 0 && writesPerSecond >= 0, "rates can't be negative");
        require(seconds > 0 && warmupSeconds >= 0, "seconds must be positive, and warmup_seconds not negative");
        require(
                Comparators.isInStrictOrder(readSteps, Comparator.comparingInt(Step::atSecond))
                        && readSteps.stream()
                                .allMatch(
                                        step -> step.atSecond() >= 0 && step.atSecond() < seconds && step.times() >= 0),
                "read_steps must be in order, within the run, and not negative");
        require(events.stream().allMatch(event -> event.atSecond() < seconds), "an event lies past the end");
    }

    /** Reads a file. Each override is a line of TOML that replaces a setting. */
    public static Workload read(Path file, List<String> overrides) {
        try {
            return parse(CharMatcher.is('\uFEFF').trimLeadingFrom(Files.readString(file)), overrides);
        } catch (JsonProcessingException e) {
            String cause = Throwables.getRootCause(e) instanceof TarnException known
                    ? known.getMessage()
                    : e.getOriginalMessage();
            throw new TarnException(ErrorCode.INVALID, file + ": " + cause, e);
        } catch (IOException e) {
            throw new TarnException(ErrorCode.INVALID, "Can't read the workload " + file + " as UTF-8 text: " + e, e);
        }
    }

    /** From lines of TOML. */
    public static Workload of(String toml, String... overrides) {
        try {
            return parse(toml, List.of(overrides));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(e);
        }
    }

    static Workload parse(String toml, List<String> overrides) throws JsonProcessingException {
        ObjectNode settings = TOML.readValue(DEFAULTS, ObjectNode.class);
        settings.setAll(TOML.readValue(toml, ObjectNode.class));
        settings.setAll(TOML.readValue(String.join("\n", overrides), ObjectNode.class));
        return TOML.treeToValue(settings, Workload.class);
    }

    /** Keys and values, with no traffic. */
    public static Workload ofData(int keys, int valueBytes) {
        return new Workload(
                1,
                keys,
                0,
                Spread.exactly(valueBytes),
                Spread.exactly(1),
                false,
                false,
                0,
                0,
                0,
                0,
                0,
                0,
                1,
                List.of(),
                List.of());
    }

    /** The same data and mix, at another rate and for another time, without the events. */
    public Workload at(double rate, int forSeconds) {
        ObjectNode settings = TOML.valueToTree(this);
        settings.setAll(TOML.<ObjectNode>valueToTree(
                Map.of("reads_per_second", rate, "seconds", forSeconds, "warmup_seconds", 1)));
        settings.putArray("events");
        return TOML.convertValue(settings, Workload.class);
    }

    static void require(boolean holds, String rule) {
        if (!holds) {
            throw new TarnException(ErrorCode.INVALID, rule);
        }
    }
}
