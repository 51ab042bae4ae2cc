package dev.tarn.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.*;
import java.util.*;
import java.util.stream.*;

/** Gives a verdict on each promise, under its number. Arguments: the record's folder, and perhaps --plant. */
public final class Check {
    /** Number, least evidence, name, and what the evidence counts. Those from 301 on are cases of other promises, with verdicts of their own. */
    private static final String PROMISES = """
            1|10000|Saved|saved writes found in the log
            2|10000|Written|values read
            3|1000|Forward|values read in a session that had a floor
            4|1000|One version|batch-gets within 5 s of a swap
            5|1000|Served|reads during faults within the budget
            6|10000|Lag|answers with a known lag
            7|1000|Fresh|steady reads
            8|50|Converged|scans of one replica, and replicas verified
            9|1000|A lost region|reads during one
            10|1000|Drain and rebuild|reads during one
            11|1000|A paused leader|reads during or just after one
            12|1000|Stream over a push|reads of a pushed version
            15|5|Refused is never applied|refused writes
            16|5|Never sent twice|writes of unknown outcome
            17|10000|Order of writes|writes in the log
            18|100|Write ids|values that a repeat would have changed
            19|1000|Merges|merged values
            20|100|Event order|values that a late write would have changed
            21|100|Event times|values that an earlier event would have changed
            22|100|Never expires early|expired values
            23|100|Expires|expired values, when steady
            24|100|A session's own writes|values read after one
            25|100|Sequences|writes after another of their key
            27|3|Cuts|pushes
            28|3|Unreleased pushes|pushes and attempts that were given up
            29|50|Held pushes|reads of one
            30|100|Canaries|reads while there was one
            31|100|Rollbacks|reads of one
            32|5|Version numbers|versions
            33|100|Checkpoints|reads of one
            34|100|A swap is served on return|steady reads after one
            35|2|A lost region blocks no push|pushes served during one
            36|3|Trimmed no further|trimmed partitions
            37|100|A key named twice|such keys
            38|1000|Conditional gets|confirmed keys
            39|100|ReadCache|keys from it
            40|100|Embedded reader|reads that it answered itself
            41|1|Its listener|copies compared
            42|100|Shortened tokens|reads with one
            43|1000|Placement by prefix|writes placed
            44|100|Large replies|replies of over 20 KB
            45|100|Projections|reads
            46|1000|HTTP and Redis|reads
            47|3|Export|exports
            48|10000|Deadlines|calls
            49|10|New clients|first reads during faults
            50|1000|Lag without controllers|reads then
            51|2|Recovery|faults healed
            52|2|No crash or halt|faults
            53|1000|Writes go on|writes judged
            54|10000|TLS|reads
            55|100|Damaged stores|reads just after one
            60|1000|Schema changes|reads after one
            88|4|Three voters|commands without a region and a log node
            165|100|No late write|writes whose caller was told that the outcome is unknown
            166|20|Callers that hang up|writes whose caller timed out
            204|100|Reads from disk|keys read from disk since the servers' last start
            301|1000|3 and 24 in a Redis pool|values read through one that had a floor
            302|100|165 in a closed sequence|writes that their sequence didn't wait for
            303|200|Wide reads|traced batch-gets of 100 keys that four servers or more answered
            304|1000|Scattered placement|reads of a dataset whose servers each began with four neighbours or more
            305|1000|Compressed pushes|pushed values read from one
            306|200|Puts compressed in the log|values read of puts that it holds compressed against earlier ones
            307|200|Kept versions|reads by number of a version that had been replaced
            308|200|Lists|lists
            309|1000|Following changes|rows in answers
            310|10|A consumer's copy|whole copies
            """;

    final Path dir;
    final JsonNode setup;
    final List<JsonNode> events;
    final long[] evidence = new long[400], broken = new long[400], implicated = new long[400];
    final Map<String, Long> figures = new TreeMap<>();
    final List<String> gaps = new ArrayList<>();
    /** The promises that the run is meant to test, until they have a verdict. */
    private final Set<Integer> untested = new TreeSet<>();

    private final Map<String, List<String>> examples = new TreeMap<>();
    private final Map<String, Integer> kinds = new HashMap<>();
    private final TreeMap<Long, Double> loads = new TreeMap<>();
    private final List<JsonNode> stalls;
    final List<Fault> faults = new ArrayList<>();
    final long start;

    /** From its start until every node was whole again. */
    record Fault(
            String name,
            long begun,
            long ended,
            long healed,
            int region,
            String outage,
            Set<String> nodes,
            JsonNode event) {
        boolean overlaps(History.Op op, long grace) {
            return op.ended >= begun && op.begun <= healed + grace;
        }

        boolean has(String flag) {
            return event.path(flag).asBoolean();
        }

        boolean paused(History.Op op) {
            return event.path("clients").path(0).asText().equals(History.REGIONS.get(op.recorder))
                    || (op.via != History.Via.JAVA
                            && nodes.contains(History.REGIONS.get(op.region) + "-gateway-1")
                            && viaGateway(op));
        }
    }

    static boolean viaGateway(History.Op op) {
        return switch (op.via) {
            case HTTP, REDIS, POOL, AGAIN, IMPATIENT -> true;
            default -> false;
        };
    }

    Check(Path dir, List<JsonNode> events) throws IOException {
        this.dir = dir;
        this.events = events;
        setup = History.JSON.readTree(dir.resolve("setup.json").toFile());
        setup.get("tested").forEach(number -> untested.add(number.asInt()));
        start = of("traffic").mapToLong(Check::at).findFirst().orElse(0);
        stalls = of("stall").toList();
        of("load").forEach(event -> loads.put(at(event), event.get("load").asDouble()));
        of("fault")
                .forEach(event -> faults.add(new Fault(
                        event.get("fault").asText(),
                        event.get("begun").asLong(),
                        event.get("ended").asLong(),
                        of("unhealed")
                                        .anyMatch(stuck ->
                                                at(stuck) > event.get("begun").asLong() && at(stuck) <= at(event))
                                ? Long.MAX_VALUE / 2
                                : at(event),
                        History.REGIONS.indexOf(event.path("region").asText()),
                        event.path("outage").asText(),
                        event.get("nodes").valueStream().map(JsonNode::asText).collect(Collectors.toSet()),
                        event)));
    }

    static long at(JsonNode event) {
        return event.get("at").asLong();
    }

    Stream<JsonNode> of(String type) {
        return events.stream().filter(event -> event.get("type").asText().equals(type));
    }

    List<Data.Spec> specs() {
        return setup.get("datasets")
                .valueStream()
                .map(name -> Data.named(name.asText()))
                .toList();
    }

    String time(long at) {
        return "%.3f s".formatted((at - start) / 1e6);
    }

    void figure(String name, long more) {
        figures.merge(name, more, Long::sum);
    }

    boolean steady(History.Op op) {
        for (Fault fault : faults) if (fault.overlaps(op, 10_000_000) && !fault.name.equals("step_clock")) return false;
        return op.begun > start + 15_000_000;
    }

    /** For how long the op's own recorder didn't run. */
    long stalled(History.Op op) {
        return stalls.stream()
                .filter(stall -> stall.get("recorder").asInt() == op.recorder)
                .mapToLong(stall -> Math.max(
                        0,
                        Math.min(at(stall), op.ended)
                                - Math.max(stall.get("begun").asLong(), op.begun)))
                .sum();
    }

    /** Keeps a few examples of each kind, for each fault. */
    void violation(int promise, String kind, long at, java.util.function.Supplier<String> detail) {
        broken[promise]++;
        Fault last = faults.stream()
                .filter(fault -> fault.begun <= at)
                .reduce((a, b) -> b)
                .orElse(null);
        String when = last == null
                ? "before any fault"
                : "%s %s of %s"
                        .formatted(
                                at <= last.ended ? "during" : at <= last.healed ? "healing from" : "after",
                                last.name,
                                time(last.begun));
        String group = "%2d %s; %s".formatted(promise, kind, when);
        if (kinds.merge(group, 1, Integer::sum) <= Integer.getInteger("examples", 2)) {
            examples.computeIfAbsent(group, _ -> new ArrayList<>())
                    .add("at %s, load %.0f: %s"
                            .formatted(
                                    time(at),
                                    loads.floorEntry(at) == null
                                            ? 0
                                            : loads.floorEntry(at).getValue(),
                                    detail.get()));
        }
    }

    /** How many violations of this promise and kind the dataset has. */
    long count(int promise, Data.Spec spec, String kind) {
        return kinds.entrySet().stream()
                .filter(group -> group.getKey().startsWith("%2d %s: ".formatted(promise, spec.name()))
                        && group.getKey().contains(kind))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    void cluster() {
        evidence[51] = evidence[52] = faults.size();
        of("unhealed")
                .forEach(event -> violation(
                        51, "no recovery", at(event), () -> event.get("nodes").toString()));
        of("unscanned")
                .forEach(event -> violation(51, "a replica can't be read at the end", at(event), event::toString));
        of("exit").forEach(event -> violation(52, "a node ended by itself", at(event), event::toString));
        of("trouble").forEach(event -> violation(52, "a halt or an unexpected exception", at(event), event::toString));
        of("recorder-error")
                .map(event ->
                        event.path("role").asText() + " " + event.get("text").asText())
                .distinct()
                .limit(5)
                .forEach(gaps::add);
        of("metrics").forEach(event -> {
            evidence[38] += event.get("confirmed").asLong();
            evidence[39] += event.get("cached").asLong();
        });
        of("embedded").forEach(event -> evidence[40] += event.get("local").asLong());
        of("verify").forEach(event -> {
            evidence[8] += event.get("compared").asLong();
            if (!event.get("differing").isEmpty())
                violation(8, "verify finds a difference", at(event), event::toString);
        });
        of("log-start")
                .filter(event -> event.has("lowestCut") && event.get("offset").asLong() > 0)
                .forEach(event -> {
                    evidence[36]++;
                    if (event.get("offset").asLong() > event.get("lowestCut").asLong())
                        violation(36, "the log is trimmed past a kept version's cut", at(event), event::toString);
                });
        of("cold").forEach(event -> evidence[204] += event.get("keys").asLong());
        of("command").forEach(event -> {
            evidence[88]++;
            if (event.get("status").asInt() != 0) violation(88, "a command fails", at(event), event::toString);
        });
        of("acted").forEach(event -> figure("commands: " + event.get("what").asText(), 1));
        for (Fault fault : faults) {
            if (fault.region < 0 || fault.has("drain")) continue;
            Stream.concat(of("acted"), of("failed"))
                    .filter(step -> step.get("recorder").asInt() != fault.region
                            && step.get("what").asText().matches("begin|rows|hold|commit|release"))
                    .forEach(step -> {
                        long begun = step.get("begun").asLong();
                        if (begun > fault.begun
                                && at(step) < fault.ended
                                && step.has("version")
                                && step.get("what").asText().matches("commit|release")) evidence[35]++;
                        if (at(step) > fault.ended && Math.max(begun, fault.begun) < fault.ended - 25_000_000)
                            violation(35, "a push waits for the region's return", begun, step::toString);
                    });
        }
        faults.forEach(fault -> figure("faults: " + fault.name, 1));
    }

    private boolean report() {
        examples.forEach((group, texts) -> {
            System.out.printf("%s: %,d%n", group, kinds.get(group));
            texts.forEach(text -> System.out.println("      " + text));
        });
        gaps.forEach(gap -> System.out.println("The record is incomplete: " + gap));
        Map<String, List<String>> groups = new TreeMap<>();
        figures.forEach((name, count) -> groups.computeIfAbsent(name.split(": ")[0], _ -> new ArrayList<>())
                .add("%s %,d".formatted(name.split(": ")[1], count)));
        groups.forEach((group, counts) -> System.out.println(group + ": " + String.join(", ", counts)));
        DoubleSummaryStatistics load =
                loads.tailMap(start).values().stream().mapToDouble(x -> x).summaryStatistics();
        System.out.printf(
                "traffic for %s; load average %.0f, at most %.0f, on %d cores%n",
                time(of("quiet").mapToLong(Check::at).findFirst().orElse(loads.lastKey())),
                load.getAverage(),
                load.getMax(),
                Runtime.getRuntime().availableProcessors());
        PROMISES.lines().map(line -> line.split("\\|")).forEach(promise -> {
            int number = Integer.parseInt(promise[0]);
            String verdict = broken[number] > 0
                    ? "BROKEN %,d".formatted(broken[number])
                    : implicated[number] > 0
                            ? "IMPLICATED %,d".formatted(implicated[number])
                            : evidence[number] < Long.parseLong(promise[1]) ? "UNTESTED" : "held";
            System.out.printf("%3d %-28s %-18s %,12d %s%n", number, promise[2], verdict, evidence[number], promise[3]);
            if (!verdict.equals("UNTESTED")) untested.remove(number);
        });
        if (!untested.isEmpty())
            System.out.println("The run is meant to test " + untested
                    + ", but has too little evidence. It was too short, or the recorder is at fault.");
        return examples.isEmpty();
    }

    static Check judge(Path dir) throws IOException {
        Check check = new Check(dir, History.events(dir));
        check.cluster();
        for (Data.Spec spec : check.specs()) new DatasetCheck(check, spec, History.load(dir, spec)).run();
        return check;
    }

    public static void main(String[] args) throws IOException {
        // The JVM's own status would be 1, which stands for a violation.
        Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {
            failure.printStackTrace();
            System.exit(2);
        });
        Check check = judge(Path.of(args[0]));
        boolean held = check.report();
        boolean noticed = args.length < 2 || Plants.allNoticed(check);
        System.exit(!held ? 1 : !noticed || !check.gaps.isEmpty() || !check.untested.isEmpty() ? 2 : 0);
    }
}
