package dev.tarn.verify.drill;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import dev.tarn.bench.Load;
import dev.tarn.bench.Workload;
import dev.tarn.bench.Workload.Step;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.verify.traffic.TrafficPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a drill's file says. Counts and rates are for each region.
 *
 * @param generators the processes that hold the clients
 * @param recordedRate batch-gets a second on the recorded dataset, and as many writes
 * @param load a {@link Workload} for the loaded dataset, without its times
 */
public record DrillPlan(
        int generators,
        int clients,
        int recordedPartitions,
        int recordedKeys,
        double recordedRate,
        Seconds seconds,
        ObjectNode load) {
    /** Each of its reads and writes is checked against the promises. */
    static final String RECORDED = "drill-recorded";

    /** It takes too many reads to record. Each value is checked as it arrives, and the times are kept. */
    static final String LOADED = "drill-loaded";

    static final int FLOOR_STEP_SECONDS = 20;

    private static final int KEYS_PER_RECORDED_READ = 8;
    private static final ObjectMapper TOML = TomlMapper.builder()
            .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
            .build();

    /** How long each phase lasts. */
    public record Seconds(int steady, int rollout, int pause, int drain, int restored, int loss) {
        public Seconds {
            require(
                    IntStream.of(steady, rollout, pause, drain, restored, loss)
                            .allMatch(length -> length >= 0 && length % Load.WINDOW_SECONDS == 0),
                    "each phase must last a multiple of " + Load.WINDOW_SECONDS + " seconds");
            require(
                    rollout > 0 && pause >= Timetable.PAUSE_SECONDS && drain > 0 && loss > 0,
                    "only steady and restored may be 0, and pause must be at least " + Timetable.PAUSE_SECONDS);
        }

        int startOf(Phase phase) {
            return IntStream.of(steady, rollout, pause, drain, restored)
                    .limit(List.of(Phase.values()).indexOf(phase))
                    .sum();
        }

        int total() {
            return startOf(Phase.LOSS) + loss;
        }

        Phase phaseAt(long second) {
            return Stream.of(Phase.values())
                    .filter(phase -> startOf(phase) <= second)
                    .toList()
                    .getLast();
        }
    }

    public DrillPlan {
        require(generators >= 1 && clients >= generators, "there must be a generator, and a client for each");
        require(
                recordedPartitions >= 1 && recordedKeys >= 1_000 && recordedRate > 0,
                "the recorded dataset needs a partition, 1,000 keys and a rate");
    }

    /** Each override is a line of TOML that replaces a setting, such as {@code seconds.drain = 90}. */
    public static DrillPlan read(Path file, List<String> overrides) {
        try {
            JsonNode settings = TOML.readTree(CharMatcher.is('\uFEFF').trimLeadingFrom(Files.readString(file)));
            DrillPlan plan = TOML.treeToValue(
                    TOML.readerForUpdating(settings).<JsonNode>readValue(String.join("\n", overrides)),
                    DrillPlan.class);
            Workload _ = plan.data();
            return plan;
        } catch (IOException | IllegalArgumentException e) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "Can't use the drill " + file + ": "
                            + Throwables.getRootCause(e).getMessage(),
                    e);
        }
    }

    Workload data() {
        return share(seconds.total(), List.of());
    }

    /** One generator's. While a region is away, its load comes from the others. */
    Workload workload(boolean inRegionThatLeaves, int regions) {
        double times = inRegionThatLeaves ? 0 : shifted(regions);
        NavigableMap<Integer, Step> steps = new TreeMap<>();
        for (Phase phase : Phase.values()) {
            steps.put(seconds.startOf(phase), new Step(seconds.startOf(phase), phase.lacksRegion() ? times : 1));
        }
        return share(seconds.total(), List.copyOf(steps.values()));
    }

    /** The usual load, and then that with a region away. */
    Workload floorWorkload(int regions) {
        return share(2 * FLOOR_STEP_SECONDS, List.of(new Step(FLOOR_STEP_SECONDS, shifted(regions))));
    }

    TrafficPlan traffic(int generator, int regions) {
        double rate = recordedRate / generators;
        return new TrafficPlan(
                RECORDED, generator, generators * regions, recordedKeys, KEYS_PER_RECORDED_READ, rate, rate);
    }

    int clientsPerGenerator() {
        return Math.ceilDiv(clients, generators);
    }

    private static double shifted(int regions) {
        return regions / (regions - 1.0);
    }

    private Workload share(int length, List<Step> steps) {
        ObjectNode own = load.deepCopy().put("seconds", length);
        own.set("read_steps", TOML.valueToTree(steps));
        for (String rate : List.of("reads_per_second", "writes_per_second")) {
            own.put(rate, load.path(rate).asDouble() / generators);
        }
        try {
            return Workload.of(TOML.writeValueAsString(own));
        } catch (JsonProcessingException e) {
            throw new IllegalArgumentException(e);
        }
    }

    static void require(boolean holds, String rule) {
        if (!holds) {
            throw new TarnException(ErrorCode.INVALID, rule);
        }
    }
}
