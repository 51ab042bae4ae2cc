package dev.tarn.check;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.*;
import java.nio.file.Files;
import java.util.*;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.*;

/** Checks one dataset: the log against the writers, the versions against the commands, and then each read against the model. */
final class DatasetCheck {
    private static final long SECOND = 1_000_000, LAG_SLACK = 20_000;

    private static final class Version {
        long push,
                current = Long.MAX_VALUE,
                onTrial = Long.MAX_VALUE,
                released = Long.MAX_VALUE,
                checkpointed = Long.MAX_VALUE;
        String cut, canary = "";
        boolean rollback;
        Model.Base base;
    }

    /** All calls that carried one write. */
    private static final class Sent {
        Data.Change change;
        History.Write first;
        final List<Long> begun = new ArrayList<>(1), saved = new ArrayList<>(1);
        Model.Entry entry;
        int copies;
        /** When the last call ended, if all of them got an answer. */
        long told;
    }

    /** What a session has seen of a key: so many writes, and on one base that all before {@code expired} have expired. */
    private static final class Floor {
        int prefix, own, expired;
        Model.Base base;
        History.Op by;
    }

    private static final class Session {
        long version;
        final Map<Integer, Floor> floors = new HashMap<>();
    }

    /** The deletes that one partition of a push has taken over from a base, by key. */
    private record Carry(Model.Base source, Map<Integer, Model.Carried> keys) {
        static final Carry NONE = new Carry(null, Map.of());

        Model.Carried of(int key) {
            return keys.getOrDefault(key, Model.Carried.NONE);
        }
    }

    private record Answer(History.Read read, int index) {}

    private final Check check;
    private final Data.Spec spec;
    private final History history;
    private final List<List<Model.Entry>> byKey = new ArrayList<>(), byPartition = new ArrayList<>();
    private final Map<Long, Sent> sent = new HashMap<>();
    private final TreeMap<Long, Version> versions = new TreeMap<>();
    private final Map<Long, Model.Base> bases = new HashMap<>();
    private final Map<Model.Base, Model[]> models = new IdentityHashMap<>();
    /** By partition, all that a push may have taken over. Its reads are held against the first. */
    private final Map<Model.Base, List<List<Carry>>> carries = new IdentityHashMap<>();
    /** Where a push has the deletes of another version than the one that it replaced: what a key may read as with those of that one. */
    private final Map<Model.Base, Map<Integer, List<Model>>> owed = new IdentityHashMap<>();

    private final TreeMap<Long, Long> returned = new TreeMap<>();
    private final Map<Long, Session> sessions = new HashMap<>();
    private final List<Integer> features = new ArrayList<>();
    private final Set<Model.Base> compressed = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Set<Integer> scatteredIn = new HashSet<>();
    private long evolved;

    DatasetCheck(Check check, Data.Spec spec, History history) {
        this.check = check;
        this.spec = spec;
        this.history = history;
    }

    private Stream<JsonNode> of(String type) {
        return check.of(type).filter(event -> event.path("dataset").asText().equals(spec.name()));
    }

    private Stream<JsonNode> of(String type, String what) {
        return of(type).filter(event -> event.get("what").asText().equals(what));
    }

    private void violation(int promise, String kind, long at, Supplier<String> detail) {
        check.violation(promise, spec.name() + ": " + kind, at, detail);
    }

    void run() throws IOException {
        history.writes.sort(Comparator.comparingLong(write -> write.begun));
        if (!log()) return;
        evolved = of("acted", "schema").mapToLong(Check::at).min().orElse(Long.MAX_VALUE);
        exports();
        versions();
        of("compressed")
                .forEach(event -> compressed.add(bases.get(event.get("push").asLong())));
        of("placement").forEach(this::placement);
        if (spec.ordered())
            of("asked")
                    .filter(event -> event.get("what").asText().matches("commit|hold"))
                    .forEach(this::carry);
        List<History.Op> ops = new ArrayList<>(history.reads);
        ops.addAll(history.writes);
        ops.sort(Comparator.comparingLong(op -> op.begun));
        for (History.Op op : ops) {
            timing(op);
            if (op instanceof History.Read read && read.error.isEmpty()) read(read);
            if (op instanceof History.Write write && write.session != 0) ownWrites(write);
        }
        converged();
    }

    /** In a slice, a server shares its partitions with two others. */
    private void placement(JsonNode event) {
        Map<JsonNode, Set<JsonNode>> sharing = new HashMap<>();
        for (JsonNode replicas : event.get("partitions"))
            for (JsonNode server : replicas)
                replicas.forEach(sharing.computeIfAbsent(server, _ -> new HashSet<>())::add);
        int fewest = sharing.values().stream().mapToInt(Set::size).min().orElse(1) - 1;
        check.figures.merge("fewest neighbours of a server: " + spec.name(), (long) fewest, Math::min);
        if (fewest >= 4) scatteredIn.add(event.get("recorder").asInt());
    }

    // The log against the writers

    private boolean log() {
        Map<Integer, ArrayDeque<Sent>> deletes = new HashMap<>();
        for (History.Write write : history.writes) {
            for (int i = 0; i < write.outcomes.length; i++) {
                Data.Change change = write.changes.get(i);
                Sent calls = sent.computeIfAbsent(change.number(), number -> new Sent());
                if (calls.first == null) {
                    calls.first = write;
                    calls.change = change;
                }
                History.Outcome outcome = write.outcomes[i];
                check.figure("writes: " + outcome.name().toLowerCase(Locale.ROOT), 1);
                check.evidence[
                        switch (outcome) {
                            case SAVED -> 1;
                            case REFUSED -> 15;
                            default -> 16;
                        }]++;
                if (outcome == History.Outcome.UNKNOWN && write.error.startsWith("OUTCOME_UNKNOWN"))
                    check.evidence[165]++;
                if (outcome == History.Outcome.UNKNOWN && write.error.equals(History.GAVE_UP)) check.evidence[166]++;
                if (outcome != History.Outcome.REFUSED && write.via == History.Via.CLOSED) check.evidence[302]++;
                if (outcome == History.Outcome.REFUSED) continue;
                calls.told = Math.max(
                        calls.told,
                        outcome == History.Outcome.SAVED || write.error.startsWith("OUTCOME_UNKNOWN")
                                ? write.ended
                                : Long.MAX_VALUE);
                calls.begun.add(write.begun);
                if (outcome == History.Outcome.SAVED) calls.saved.add(write.ended);
                if (change.kind() == Data.Kind.DELETE && change.id() == 0)
                    deletes.computeIfAbsent(change.key(), key -> new ArrayDeque<>())
                            .add(calls);
            }
        }
        sent.values().forEach(calls -> Collections.sort(calls.saved));
        for (int key = 0; key < spec.keys(); key++) byKey.add(new ArrayList<>());
        Map<Integer, Integer> placed = new HashMap<>();
        Map<Integer, List<History.Logged>> partitions =
                history.log.stream().collect(Collectors.groupingBy(History.Logged::partition));
        for (int partition = 0; partition < spec.partitions(); partition++) {
            List<History.Logged> records = merged(partition, partitions.getOrDefault(partition, new ArrayList<>()));
            if (records == null) return false;
            List<Model.Entry> entries = new ArrayList<>();
            byPartition.add(entries);
            Set<List<Long>> ids = new HashSet<>();
            for (History.Logged logged : records) {
                if (logged.key() < 0) continue;
                Sent calls = logged.number() != 0
                        ? sent.get(logged.number())
                        : deletes.getOrDefault(logged.key(), new ArrayDeque<>()).poll();
                if (calls == null
                        || calls.change.key() != logged.key()
                        || calls.change.kind().ordinal() != logged.kind()) {
                    violation(
                            logged.number() == 0 ? 15 : 2,
                            "the log has a write that no call explains",
                            logged.seen(),
                            logged::toString);
                    continue;
                }
                Model.Entry entry = new Model.Entry();
                entry.partition = partition;
                entry.offset = logged.offset();
                entry.change = calls.change;
                int copy = calls.copies++;
                if (copy >= calls.begun.size()) {
                    violation(
                            calls.begun.isEmpty() ? 15 : 16,
                            calls.begun.isEmpty() ? "a refused write is in the log" : "a write is in the log too often",
                            calls.first.begun,
                            () -> describe(calls.first) + " " + logged);
                }
                entry.sent = copy < calls.begun.size() ? calls.begun.get(copy) : calls.first.begun;
                entry.saved =
                        Math.min(logged.seen(), copy < calls.saved.size() ? calls.saved.get(copy) : Long.MAX_VALUE);
                entry.repeat = entry.change.id() != 0 && !ids.add(List.of((long) logged.key(), entry.change.id()));
                entry.index = byKey.get(logged.key()).size();
                if (copy == 0) calls.entry = entry;
                byKey.get(logged.key()).add(entry);
                entries.add(entry);
                if (spec.placed()) check.evidence[43]++;
                if (placed.merge(spec.placed() ? logged.key() / 8 : logged.key(), partition, (old, _) -> old)
                        != partition) {
                    violation(43, "a key or a prefix is in two partitions", entry.sent, logged::toString);
                }
            }
            for (int i = entries.size() - 2; i >= 0; i--)
                entries.get(i).saved = Math.min(entries.get(i).saved, entries.get(i + 1).saved);
            for (int i = 0; i < entries.size(); i++) {
                Model.Entry entry = entries.get(i);
                check.evidence[17]++;
                Sent calls = sent.get(entry.change.number());
                if (calls.copies > calls.saved.size())
                    check.figure("late writes: records of unknown outcome that are in the log", 1);
                if (i > 0) lateness(entry, calls, entries.get(i - 1));
                if (entry.saved < entry.sent)
                    violation(
                            17,
                            "a write precedes one that was saved before it was sent",
                            entry.sent,
                            () -> describe(entry));
                else if (i > 0) entry.sent = Math.max(entry.sent, Math.min(entry.saved, entries.get(i - 1).sent));
            }
        }
        for (Sent calls : sent.values()) {
            if (calls.copies < calls.saved.size())
                violation(
                        1,
                        "a saved write is not in the log",
                        calls.first.ended,
                        () -> describe(calls.first) + " " + calls.change);
        }
        byKey.forEach(this::callOrder);
        byKey.forEach(this::abandoned);
        sequences();
        return true;
    }

    /** The log took the entry after the one before it was sent. */
    private void lateness(Model.Entry entry, Sent calls, Model.Entry before) {
        Supplier<String> detail =
                () -> describe(entry) + " of " + describe(calls.first) + " follows " + describe(before);
        if (before.sent > calls.told) {
            violation(
                    calls.first.via == History.Via.CLOSED ? 302 : 165,
                    "a write lands after one that was begun after its caller had its answer",
                    calls.told,
                    detail);
        }
        if (calls.first.error.equals(History.GAVE_UP) && before.sent > calls.first.ended + 15 * SECOND) {
            violation(166, "a write lands over 15 s after its caller hung up", calls.first.ended, detail);
        }
    }

    /** The manual allows this for 15 s. But it loses a saved write, which the brief doesn't. */
    private void abandoned(List<Model.Entry> ofKey) {
        Sent newest = null;
        for (Model.Entry entry : ofKey) {
            Sent calls = sent.get(entry.change.number()), undone = newest;
            if (undone != null && calls.first.error.equals(History.GAVE_UP) && undone.first.begun > calls.first.ended) {
                violation(
                        166,
                        "a write undoes a saved one that was begun after its caller hung up",
                        calls.first.ended,
                        () -> describe(entry) + " of " + describe(calls.first) + " follows " + describe(undone.entry));
            }
            if (!calls.saved.isEmpty() && (newest == null || calls.first.begun > newest.first.begun)) newest = calls;
        }
    }

    /** Of a sequence's writes to one key, the log has the first few, in their order. */
    private void sequences() {
        Map<List<Long>, Sent> latest = new HashMap<>();
        for (History.Write write : history.writes) {
            for (Data.Change change : write.via == History.Via.SEQUENCE || write.via == History.Via.CLOSED
                    ? write.changes
                    : List.<Data.Change>of()) {
                Sent calls = sent.get(change.number()),
                        before = latest.put(List.of(write.session, (long) change.key()), calls);
                if (before == null) continue;
                check.evidence[25]++;
                if (before.entry == null) check.figure("sequences: writes after one that wasn't saved", 1);
                if (calls.entry != null && (before.entry == null || before.entry.offset > calls.entry.offset)) {
                    violation(
                            25,
                            "a sequence saves a write without an earlier one",
                            write.begun,
                            () -> describe(calls.entry) + " without " + before.change + " of "
                                    + describe(before.first));
                }
            }
        }
    }

    /** The three regions' views of a partition as one. Null if there is a hole. */
    private List<History.Logged> merged(int partition, List<History.Logged> seen) {
        long start = of("log-start")
                .filter(event -> event.get("partition").asInt() == partition)
                .mapToLong(event -> event.get("offset").asLong())
                .max()
                .orElse(Long.MAX_VALUE);
        long again = check.of("log-read-again").count();
        seen.sort(Comparator.comparingLong(History.Logged::offset).thenComparingLong(History.Logged::seen));
        List<History.Logged> records = new ArrayList<>();
        for (int from = 0, to = 0; from < seen.size(); from = to) {
            History.Logged first = seen.get(from);
            int found = 0;
            for (; to < seen.size() && seen.get(to).offset() == first.offset(); to++) {
                History.Logged other = seen.get(to);
                found += other.pass();
                if (other.key() != first.key()
                        || other.number() != first.number()
                        || other.appendMs() != first.appendMs()) {
                    violation(
                            1,
                            "an offset of the log has held two records",
                            other.seen(),
                            () -> first + " and " + other);
                }
            }
            if (first.key() >= 0
                    && first.offset() >= start
                    && found < again
                    && first.pass() == 0
                    && first.seen()
                            < check.of("log-start").mapToLong(Check::at).min().orElse(0)) {
                violation(1, "a record has left the log", first.seen(), first::toString);
            }
            if (first.offset() != records.size()) {
                check.gaps.add("%s lacks offset %d of partition %d, so none of it is checked"
                        .formatted(spec.name(), records.size(), partition));
                return null;
            }
            records.add(first);
        }
        return records;
    }

    /** One request's writes, and those of one Java client's single writing thread, are numbered in the order of their calls. */
    private void callOrder(List<Model.Entry> entries) {
        Map<Object, Model.Entry> latest = new HashMap<>();
        for (Model.Entry entry : entries) {
            Sent calls = sent.get(entry.change.number());
            if (calls.begun.size() != 1 || calls.saved.size() != 1 || calls.begun.getFirst() != calls.first.begun)
                continue;
            Model.Entry before = latest.put(
                    calls.first.via == History.Via.JAVA && calls.first.session == 0
                            ? calls.first.recorder
                            : calls.first,
                    entry);
            if (before != null && before.change.number() > entry.change.number()) {
                violation(
                        17,
                        "one client's writes are out of order",
                        entry.sent,
                        () -> describe(before) + " before " + describe(entry));
            }
        }
    }

    // The versions against the commands

    /**
     * A version of the base that a plain rollback to this number must serve, or -1 if there is none. A rollback rejects the bases that were first
     * served after its own, each until it is served again. So going forward by name rejects none.
     */
    private long wayBack(long number) {
        Map<Model.Base, Long> first = new IdentityHashMap<>();
        TreeSet<Long> unrejected = new TreeSet<>();
        for (long old = 0; old < number; old++) {
            if (!versions.containsKey(old)) {
                check.gaps.add("%s lacks version %d, so the rollback that made %d is not checked"
                        .formatted(spec.name(), old, number));
                return number;
            }
            first.putIfAbsent(versions.get(old).base, old);
            long served = first.get(versions.get(old).base);
            unrejected.tailSet(served).clear();
            unrejected.add(served);
        }
        return Objects.requireNonNullElse(unrejected.lower(unrejected.last()), -1L);
    }

    private void versions() {
        Map<Long, JsonNode> pushes = new HashMap<>();
        of("push-seen").forEach(event -> {
            JsonNode other = pushes.putIfAbsent(event.get("push").asLong(), event);
            if (other != null && !other.get("cut").equals(event.get("cut")))
                violation(32, "a push has two cuts", Check.at(event), () -> other + " and " + event);
        });
        bases.put(0L, new Model.Base(0, 0, Data.NONE, 0));
        of("push")
                .filter(push -> pushes.containsKey(push.get("push").asLong()))
                .forEach(push -> cut(push, pushes.get(push.get("push").asLong())));
        of("version").forEach(event -> {
            Version version = versions.computeIfAbsent(event.get("number").asLong(), number -> new Version());
            // A checkpoint keeps its version's number, and must lie over that version's push.
            long top = event.get("push").asLong();
            boolean checkpoint = pushes.containsKey(top)
                    && pushes.get(top).get("checkpointOf").asLong() >= 0;
            long push = checkpoint ? pushes.get(top).get("over").asLong() : top;
            if (checkpoint) version.checkpointed = Math.min(version.checkpointed, Check.at(event));
            if ((version.cut != null && version.push != push)
                    || (top != 0
                            && pushes.containsKey(top)
                            && !pushes.get(top).get("cut").equals(event.get("cut")))) {
                violation(32, "a version has two bases or cuts", Check.at(event), event::toString);
            }
            version.push = push;
            version.cut = event.get("cut").toString();
            version.rollback = event.get("rollback").asBoolean();
            if (event.get("canary").asText().isEmpty()) version.current = Math.min(version.current, Check.at(event));
            else {
                version.canary = event.get("canary").asText();
                version.onTrial = Math.min(version.onTrial, Check.at(event));
            }
        });
        check.evidence[32] += versions.size();
        versions.forEach((number, version) -> {
            version.base = bases.get(version.push);
            check.figure(
                    "versions: " + (version.rollback ? "rollback" : version.canary.isEmpty() ? "push" : "canary"),
                    number == 0 ? 0 : 1);
            if (version.push != 0) released(number, version);
            Version before = versions.get(number - 1);
            if (!version.rollback || before == null) return;
            if (before.current == Long.MAX_VALUE) {
                if (!sameBase(number, number - 2))
                    violation(30, "an abort restored another base", version.current, () -> "version " + number);
            } else if (of("asked", "rollback")
                    .noneMatch(event ->
                            Check.at(event) < version.current && Check.at(event) > version.current - 150 * SECOND)) {
                violation(31, "a rollback that nobody asked for", version.current, () -> "version " + number);
            }
        });
        of("acted", "rollback").forEach(event -> {
            long number = event.get("version").asLong(),
                    target = event.get("target").asLong();
            long expected = target < 0 ? wayBack(number) : target;
            if (expected < 0 || !sameBase(number, expected))
                violation(
                        31,
                        "a rollback serves another base",
                        Check.at(event),
                        () -> event + ", expected that of version " + expected);
        });
        check.evidence[28] += of("acted", "abort").count();
        for (String what : List.of("commit", "release", "rollback"))
            of("acted", what)
                    .forEach(event ->
                            returned.put(Check.at(event), event.get("version").asLong()));
        long highest = 0;
        for (Map.Entry<Long, Long> entry : returned.entrySet())
            entry.setValue(highest = Math.max(highest, entry.getValue()));
        for (History.Read read : history.reads) {
            if (read.error.isEmpty()
                    && read.heldPush == 0
                    && versions.get(read.version) instanceof Version version
                    && version.canary.isEmpty()
                    && version.current != Long.MAX_VALUE) {
                version.current = Math.min(version.current, read.ended);
            }
        }
    }

    private boolean sameBase(long one, long other) {
        return !versions.containsKey(one)
                || !versions.containsKey(other)
                || versions.get(one).base == versions.get(other).base;
    }

    private void released(long number, Version version) {
        for (String what : List.of("commit", "release")) {
            of("asked", what)
                    .filter(event -> event.get("target").asLong() == version.push)
                    .forEach(event -> version.released = Math.min(version.released, Check.at(event)));
        }
        if (version.current == Long.MAX_VALUE) return;
        if (version.released > version.current)
            violation(28, "a push is served that nobody released", version.current, () -> "version " + number);
        Stream.concat(
                        of("acted", "abort"),
                        of("failed").filter(event -> event.get("text").asText().contains("was aborted")))
                .filter(event -> event.get("target").asLong() == version.push)
                .forEach(event -> violation(
                        28,
                        "an aborted push is served",
                        version.current,
                        () -> "version " + number + " after " + event));
    }

    private void cut(JsonNode push, JsonNode seen) {
        String how = push.get("how").asText();
        boolean timed = how.equals("time");
        long[] cut = seen.get("cut").valueStream().mapToLong(JsonNode::asLong).toArray();
        long before = push.get("before").asLong() - (timed ? 1_500_000 : 0),
                after = push.get("after").asLong();
        bases.put(
                push.get("push").asLong(),
                new Model.Base(
                        push.get("tag").asLong(),
                        push.get("wallMs").asLong(),
                        cut,
                        push.get("timeMs").asLong()));
        check.evidence[27]++;
        for (List<Model.Entry> entries : byPartition) {
            int count = Model.count(entries, entry -> entry.offset < cut[entry.partition]);
            if (count > 0 && entries.get(count - 1).sent > after) {
                violation(
                        27,
                        "a cut as of " + how + " hides a later write",
                        after,
                        () -> "by %d ms: %s, %s"
                                .formatted(
                                        (entries.get(count - 1).sent - after) / 1000,
                                        describe(entries.get(count - 1)),
                                        push));
            }
            if (count < entries.size() && entries.get(count).saved < before) {
                violation(
                        27,
                        "a cut as of " + how + " lies too early",
                        after,
                        () -> "by %d ms: %s, %s"
                                .formatted(
                                        (before - entries.get(count).saved) / 1000,
                                        describe(entries.get(count)),
                                        push));
            }
        }
    }

    private void exports() throws IOException {
        for (JsonNode event :
                of("export").filter(export -> export.get("status").asInt() == 0).toList()) {
            History.Read read = new History.Read();
            read.via = History.Via.EXPORT;
            read.begun = event.get("begun").asLong();
            read.ended = Check.at(event);
            read.recorder =
                    read.region = History.REGIONS.indexOf(event.get("region").asText());
            read.version = event.at("/result/version").asLong();
            read.lagMs = event.at("/result/lag_ms").asInt();
            read.streamLagMs = event.at("/result/log_answered").asBoolean() ? 0 : read.lagMs;
            read.keys(IntStream.range(0, spec.keys()).toArray());
            for (String line :
                    Files.readAllLines(check.dir.resolve(event.get("file").asText()))) {
                JsonNode row = History.JSON.readTree(line);
                int key = spec.placed()
                        ? row.get("p").asInt() * 8 + row.get("i").asInt()
                        : spec.parseKey(row.get(spec.bytes() ? "key" : "k").asText());
                if (read.hashes[key] != 0)
                    violation(47, "an export has a key twice", read.begun, () -> event + " " + key);
                read.found(key, Gateway.row(spec.bytes() ? row.get("value") : row));
            }
            history.reads.add(read);
        }
    }

    // Remembered deletes

    /**
     * A push ends with a replica of each partition adding the served version's remembered deletes to it. The record doesn't say at which
     * moment of the commit, so this looks for the one version and position, for a whole partition, that explain all reads of the push.
     */
    private void carry(JsonNode asked) {
        long push = asked.get("target").asLong();
        Model.Base base = bases.get(push);
        if (base == null) return;
        long ended = Stream.concat(
                        of("acted")
                                .filter(event -> event.get("what").equals(asked.get("what"))
                                        && event.get("target").asLong() == push),
                        of("version").filter(event -> event.get("push").asLong() == push))
                .mapToLong(Check::at)
                .min()
                .orElse(Long.MAX_VALUE);
        if (ended == Long.MAX_VALUE) return;
        Map<Integer, List<Answer>> answers = new HashMap<>();
        for (History.Read read : history.reads) {
            if (!read.error.isEmpty() || base(read) != base) continue;
            ended = Math.min(ended, read.ended);
            for (int i = 0; i < read.keys.length; i++)
                answers.computeIfAbsent(read.keys[i], key -> new ArrayList<>()).add(new Answer(read, i));
        }
        long sealed = ended,
                known =
                        of("version")
                                .filter(event -> event.get("recorder").equals(asked.get("recorder"))
                                        && Check.at(event) < Check.at(asked)
                                        && event.get("canary").asText().isEmpty())
                                .mapToLong(event -> event.get("number").asLong())
                                .max()
                                .orElse(0);
        List<Model.Base> sources = versions.tailMap(known).values().stream()
                .filter(version -> version.current <= sealed && version.base != null && version.base != base)
                .map(version -> version.base)
                .distinct()
                .toList();
        Model.Base replaced = replacedBy(base);
        List<List<Carry>> partitions = new ArrayList<>();
        Map<Integer, List<Model>> differing = new HashMap<>();
        for (int partition = 0; partition < spec.partitions(); partition++) {
            long cut = base.cut()[partition];
            List<Model.Entry> lacking = byPartition.get(partition).stream()
                    .filter(entry -> Data.pushed(spec, base.tag(), base.wallMs(), entry.change.key()) == null)
                    .toList();
            List<Integer> keys =
                    lacking.stream().map(entry -> entry.change.key()).distinct().toList();
            long[] positions = LongStream.concat(
                            LongStream.of(cut),
                            lacking.stream()
                                    .filter(entry -> entry.offset >= cut
                                            && entry.sent <= sealed
                                            && entry.change.kind().compareTo(Data.Kind.SET) < 0)
                                    .mapToLong(entry -> entry.offset + 1))
                    .toArray();
            Set<Carry> possible = new LinkedHashSet<>();
            for (long position : positions) {
                for (Model.Base source : sources.reversed())
                    for (Carry own : carries(source, partition))
                        possible.add(remembered(source, own, keys, cut, position));
            }
            Map<List<Object>, Long> misses = new HashMap<>();
            List<Carry> best = possible.isEmpty()
                    ? List.of(Carry.NONE)
                    : possible.stream()
                            .collect(Collectors.groupingBy(
                                    carry -> keys.stream()
                                            .mapToLong(key -> misses.computeIfAbsent(
                                                    List.of(key, carry.of(key)),
                                                    _ -> misses(
                                                            new Model(spec, base, key, byKey.get(key), carry.of(key)),
                                                            answers.getOrDefault(key, List.of()))))
                                            .sum(),
                                    TreeMap::new,
                                    Collectors.toList()))
                            .firstEntry()
                            .getValue();
            partitions.add(best);
            if (replaced == null || replaced == best.getFirst().source) continue;
            List<Carry> right = new ArrayList<>();
            for (long position : positions)
                for (Carry own : carries(replaced, partition))
                    right.add(remembered(replaced, own, keys, cut, position));
            for (int key : keys) {
                List<Model.Carried> allowed =
                        right.stream().map(carry -> carry.of(key)).distinct().toList();
                if (!allowed.contains(best.getFirst().of(key)))
                    differing.put(
                            key,
                            allowed.stream()
                                    .map(carried -> new Model(spec, base, key, byKey.get(key), carried))
                                    .toList());
            }
        }
        carries.put(base, partitions);
        owed.put(base, differing);
        check.figure(
                "ordered deletes: taken over by pushes",
                partitions.stream()
                        .flatMap(best -> best.getFirst().keys.values().stream())
                        .filter(carried -> carried.order() != Model.NO_DELETE)
                        .count());
        check.figure(
                "ordered deletes: keys in which an overlapping push differs from the version before", differing.size());
    }

    /** The base that was served before this one first was. Null if it never was. */
    private Model.Base replacedBy(Model.Base base) {
        Model.Base before = null;
        for (Version version : versions.values()) {
            if (version.base == base) return before;
            if (version.current != Long.MAX_VALUE) before = version.base;
        }
        return null;
    }

    private List<Carry> carries(Model.Base base, int partition) {
        return carries.containsKey(base) ? carries.get(base).get(partition) : List.of(Carry.NONE);
    }

    /** What a push with this cut takes over at the position. A key for which that differs from what it would at the cut mustn't be read short of the position. */
    private Carry remembered(Model.Base source, Carry own, List<Integer> keys, long cut, long position) {
        Map<Integer, Model.Carried> found = new HashMap<>();
        for (int key : keys) {
            Model model = new Model(spec, source, key, byKey.get(key), own.of(key));
            int from = Model.count(model.writes, entry -> entry.offset < cut),
                    prefix = Model.count(model.writes, entry -> entry.offset < position);
            long order = model.remembered(prefix);
            while (prefix > from && model.remembered(prefix - 1) == order) prefix--;
            if (order != Model.NO_DELETE || prefix > from)
                found.put(key, new Model.Carried(order, prefix > from ? prefix : 0));
        }
        return new Carry(source, found);
    }

    private long misses(Model model, List<Answer> answers) {
        return answers.stream()
                .filter(answer -> {
                    History.Read read = answer.read;
                    int least = read.last
                            ? model.writes.size()
                            : Math.max(
                                    due(model, read), Model.count(model.writes, entry -> entry.offset < read.position));
                    return match(
                                    model,
                                    read,
                                    answer.index,
                                    least,
                                    Model.count(model.writes, entry -> entry.sent <= read.ended),
                                    null,
                                    read.ended)
                            == null;
                })
                .count();
    }

    // Failures and times

    private void timing(History.Op op) {
        if (op.via == History.Via.EXPORT || op.via == History.Via.LISTENER) return;
        String code = op.error.split(":")[0];
        if (code.equals("WRONG_COUNT"))
            violation(37, "an answer has other keys than were asked", op.begun, () -> describe(op));
        if (op.via == History.Via.REPLICA) return;
        // These are meant to fail, and so is a sequence after its first failure.
        if (op.via == History.Via.SPOILT
                || op.via == History.Via.CLOSED
                || code.equals(History.GAVE_UP)
                || code.equals(History.RETIRED)
                || (op.via == History.Via.SEQUENCE && op.error.contains("since earlier ones failed"))) code = "";
        History.Read read = op instanceof History.Read isRead ? isRead : null;
        if (read != null) check.figure("reads: " + op.via.name().toLowerCase(Locale.ROOT), 1);
        if (!code.isEmpty())
            check.figure(
                    (read == null
                                    ? "failed write calls: "
                                    : read.timeoutMs < 10_000 || read.heldPush != 0
                                            ? "failed reads of a held push or with a short timeout: "
                                            : "failed reads: ")
                            + code,
                    1);
        Check.Fault fault = null;
        for (Check.Fault candidate : check.faults) {
            if (!candidate.overlaps(op, 5 * SECOND)) continue;
            if (candidate.paused(op)) return;
            if ((read != null && !code.isEmpty() && excused(read, code, candidate))
                    || (read == null && !code.isEmpty() && !judged(op, candidate))) code = "";
            fault = candidate;
        }
        if (read == null && fault != null && op.ended - op.begun > SECOND) stall(op, fault);
        check.evidence[48]++;
        long allowed = (read == null || read.fresh ? 40_000L : read.timeoutMs) * 1000 + SECOND;
        if (op.ended - op.begun > allowed && op.ended - op.begun > allowed + check.stalled(op)) {
            violation(
                    48,
                    (read == null ? "a write" : "a read") + " outlasts its deadline, by " + op.via,
                    op.begun,
                    () -> describe(op));
        }
        // A connection that a restart broke, or that the gateway closed as idle, shows only at its next use.
        if ((code.equals("CONNECTION") && !op.error.contains("Timeout")) || code.equals("NEVER_ENDED")) return;
        if (read == null && (fault == null || judged(op, fault)))
            check.evidence[53] += ((History.Write) op).outcomes.length;
        if (read != null && fault != null && fault.outage().isEmpty()) check.evidence[5]++;
        if (read != null && read.fresh && fault != null) check.evidence[49]++;
        // Redis, and the single reads of a crowd, are recorded with the larger lag alone.
        if (read != null
                && read.error.isEmpty()
                && read.via != History.Via.CHANGES
                && read.via != History.Via.REDIS
                && read.via != History.Via.POOL
                && !(read.keys.length == 1 && check.setup.path("crowd").asBoolean())
                && fault != null
                && fault.name().endsWith("_controllers")) {
            check.evidence[50]++;
            if (read.streamLagMs > 10_000)
                violation(
                        50, "the stream's lag grows without controllers, by " + read.via, op.begun, () -> describe(op));
        }
        if (code.isEmpty() || (read != null && (read.timeoutMs < 10_000 || read.heldPush != 0))) return;
        String kind = op.error.contains("its count isn't known")
                ? "a saved write has no count, and fails with "
                : read == null ? "a write fails with " : "a read fails with ";
        violation(read == null ? 53 : read.fresh ? 49 : 5, kind + code, op.ended, () -> describe(op));
        if (fault != null && fault.region() >= 0) check.implicated[fault.has("drain") ? 10 : 9]++;
    }

    private static boolean excused(History.Read read, String code, Check.Fault fault) {
        return fault.outage().equals("reads")
                || fault.outage().equals("all")
                || (code.equals("SESSION_AHEAD")
                        && (fault.outage().equals("log") || (fault.has("alone") && fault.region() == read.region)));
    }

    /** Also while the fault heals: a region's return is no excuse for the others' writes. */
    private static boolean judged(History.Op write, Check.Fault fault) {
        return write.begun > fault.begun() + 20 * SECOND && spares(fault, write);
    }

    private static boolean spares(Check.Fault fault, History.Op write) {
        return fault.outage().isEmpty() && fault.region() != write.region;
    }

    /** A write that waits for the fault's end succeeds, so failures alone would hide a stall that is as long as the fault. */
    private void stall(History.Op write, Check.Fault fault) {
        if (!spares(fault, write) || write.via == History.Via.SEQUENCE || write.via == History.Via.SPOILT) return;
        long waited = write.ended - write.begun - check.stalled(write);
        check.figures.merge(
                "longest write of a whole region in ms: %s of %s".formatted(fault.name(), check.time(fault.begun())),
                waited / 1000,
                Math::max);
        if (write.begun > fault.begun() + 20 * SECOND
                && write.begun < fault.ended() - 10 * SECOND
                && waited > 10 * SECOND) {
            violation(
                    53,
                    "a write stalls for over 10 s, though sent 20 s into the fault",
                    write.begun,
                    () -> describe(write));
        }
    }

    // Reads against the model

    private Model model(Model.Base base, int key) {
        Model[] ofBase = models.computeIfAbsent(base, _ -> new Model[spec.keys()]);
        if (ofBase[key] != null) return ofBase[key];
        List<Model.Entry> writes = byKey.get(key);
        return ofBase[key] = new Model(
                spec,
                base,
                key,
                writes,
                writes.isEmpty()
                        ? Model.Carried.NONE
                        : carries(base, writes.getFirst().partition).getFirst().of(key));
    }

    private Model.Base base(History.Read read) {
        return read.heldPush != 0
                ? bases.get(read.heldPush)
                : versions.get(read.version) instanceof Version version ? version.base : null;
    }

    /** How many of the key's writes the read's lag vouches for. */
    private static int due(Model model, History.Read read) {
        return read.streamLagMs == History.UNKNOWN_LAG
                ? 0
                : Model.count(model.writes, entry -> entry.saved < read.begun - read.streamLagMs * 1000L - LAG_SLACK);
    }

    private void wrong(int promise, String kind, History.Read read, Supplier<String> detail) {
        boolean ofPool = read.via == History.Via.POOL && (promise == 3 || promise == 24);
        violation(
                ofPool ? 301 : promise,
                kind + ", by " + read.via,
                read.begun,
                () -> describe(read) + ": " + detail.get());
        if (!ofPool) for (int feature : features) check.implicated[feature]++;
    }

    /** The narrower promises that this read is evidence for. */
    private void features(History.Read read, Version version) {
        features.clear();
        if (read.heldPush != 0) features.add(29);
        if (version != null && version.rollback) features.add(31);
        if (version != null && version.checkpointed < read.begun) features.add(33);
        if (version != null && version.base.tag() != 0) features.add(12);
        if (read.shortToken) features.add(42);
        if (read.bytes > 20_000 && read.via.ordinary()) features.add(44);
        if (read.projected) features.add(45);
        if (read.begun > evolved) features.add(60);
        if (Check.viaGateway(read)) features.add(46);
        if (read.via == History.Via.EXPORT) features.add(47);
        if (read.via == History.Via.LISTENER) features.add(41);
        if (check.setup.get("secure").asBoolean()) features.add(54);
        if (read.servers >= 4) features.add(303);
        if (read.via.ordinary() && scatteredIn.contains(read.region)) features.add(304);
        if (read.via == History.Via.KEPT
                && versions.get(read.version + 1) instanceof Version next
                && next.current < read.begun) features.add(307);
        if (read.via == History.Via.LIST) features.add(308);
        if (read.via == History.Via.CHANGES && read.session == 0) features.add(310);
        for (Check.Fault fault : check.faults) {
            if (!fault.overlaps(read, 5 * SECOND)) continue;
            if (fault.region() >= 0) features.add(fault.has("drain") ? 10 : 9);
            if (fault.name().equals("pause_leader")) features.add(11);
            if (fault.has("damage")) features.add(55);
        }
        for (int feature : features) check.evidence[feature]++;
        if (read.via == History.Via.CHANGES && read.session != 0) {
            features.add(309);
            check.evidence[309] += read.keys.length;
        }
        if (compressed.contains(base(read))) features.add(305);
        if (spec.wordy()) features.add(306);
        if (read.via == History.Via.CACHE) features.add(39);
        if (read.via == History.Via.EMBEDDED) features.add(40);
        if (read.via == History.Via.JAVA || read.via == History.Via.VIEWS) features.add(38);
    }

    private void read(History.Read read) {
        Version version = read.heldPush != 0 ? null : versions.get(read.version);
        Model.Base base = base(read);
        if (base == null) {
            violation(32, "a read of a version that no client's state has shown", read.begun, () -> describe(read));
            return;
        }
        features(read, version);
        Session session = read.session == 0 ? null : sessions.computeIfAbsent(read.session, id -> new Session());
        boolean ordinary = read.via.ordinary();
        boolean steady = (ordinary || (read.via == History.Via.CHANGES && read.lagMs != History.UNKNOWN_LAG))
                && (check.steady(read)
                        || check.faults.stream()
                                .anyMatch(fault -> fault.has("drain")
                                        && read.begun > fault.begun() + 10 * SECOND
                                        && read.ended < fault.ended()));
        if (steady) check.evidence[7]++;
        if (read.streamLagMs != History.UNKNOWN_LAG) check.evidence[6]++;
        if (read.via == History.Via.KEPT) {
            if (read.version != read.named)
                wrong(307, "another version than was named", read, () -> "it named " + read.named);
        } else if (version != null) {
            version(read, version, session, ordinary, steady && ordinary);
        }
        if (read.via == History.Via.REPLICA) read.position = position(read, base);
        Map<Integer, Long> named = new HashMap<>();
        for (int i = 0; i < read.keys.length; i++) {
            Long earlier = ordinary ? named.put(read.keys[i], read.hashes[i]) : null;
            if (earlier != null) check.evidence[37]++;
            if (earlier != null && earlier != read.hashes[i])
                wrong(37, "a key has two values in one answer", read, () -> "");
            if (earlier == null) value(read, i, base, session, steady);
        }
    }

    private void version(History.Read read, Version version, Session session, boolean ordinary, boolean steady) {
        String region = History.REGIONS.get(read.region);
        long floor = session == null ? 0 : session.version;
        if (read.version < floor) wrong(3, "a session's version falls", read, () -> "it had seen version " + floor);
        if (session != null) session.version = Math.max(floor, read.version);
        boolean nearSwap = Math.abs(read.begun - version.current) < 5 * SECOND,
                canary = !version.canary.isEmpty() && read.begun < version.current;
        for (Map.Entry<Long, Version> later :
                versions.tailMap(read.version, false).entrySet()) {
            Version newer = later.getValue();
            long since =
                    Math.min(newer.current, ordinary && newer.canary.equals(region) ? newer.onTrial : Long.MAX_VALUE);
            nearSwap |= Math.abs(read.begun - since) < 5 * SECOND;
            canary |= later.getKey() == read.version + 1 && newer.onTrial < read.begun && read.begun < newer.current;
            if (read.lagMs != History.UNKNOWN_LAG && since < read.begun - read.lagMs * 1000L - LAG_SLACK) {
                wrong(
                        6,
                        newer.current == since ? "the lag hides a newer version" : "the lag hides the region's canary",
                        read,
                        () -> "version %d was known at %s, %d ms before it"
                                .formatted(later.getKey(), check.time(since), (read.begun - since) / 1000));
                break;
            }
            if (newer.current > read.begun + 60 * SECOND && newer.current != Long.MAX_VALUE) break;
        }
        if (nearSwap && read.keys.length > 1) check.evidence[4]++;
        if (canary) check.evidence[30]++;
        if (!version.canary.isEmpty()
                && !version.canary.equals(region)
                && floor < read.version
                && read.ended < version.released) {
            wrong(30, "another region reads the canary", read, () -> "it is " + version.canary + "'s");
        }
        if (read.via == History.Via.CHANGES && !version.canary.isEmpty() && read.ended < version.released)
            wrong(309, "a consumer follows a canary", read, () -> "it is " + version.canary + "'s");
        Map.Entry<Long, Long> promised = returned.floorEntry(read.begun - 3_500_000);
        if (steady && promised != null && read.via != History.Via.CACHE && read.via != History.Via.EMBEDDED) {
            check.evidence[34]++;
            if (read.version < promised.getValue())
                wrong(
                        34,
                        "an older version is read after a swap has returned",
                        read,
                        () -> "version " + promised.getValue() + " returned by " + check.time(promised.getKey()));
        }
    }

    private record Match(int prefix, Model.Value value) {}

    /** The shortest prefix in the range that explains the value. */
    private static Match match(Model model, History.Read read, int index, int from, int to, Floor floor, long until) {
        for (int prefix = Math.max(from, model.cut); prefix <= Math.max(to, model.cut); prefix++) {
            for (Model.Value value : model.after(prefix)) {
                if (value.is(read.hashes[index], read.projected)
                        && value.from() <= until
                        && (floor == null || value.last() < 0 || value.first() >= floor.expired))
                    return new Match(prefix, value);
            }
        }
        return null;
    }

    /** A replica names its position just before it takes the snapshot. All rows must fit one position from there on: this is the first, if there is one. */
    private long position(History.Read read, Model.Base base) {
        long position = read.position;
        for (long tried = -1; tried < position; ) {
            long at = tried = position;
            for (int i = 0; i < read.keys.length; i++) {
                Model model = model(base, read.keys[i]);
                int below = Model.count(model.writes, entry -> entry.offset < at);
                Match match = match(
                        model,
                        read,
                        i,
                        below,
                        Model.count(model.writes, entry -> entry.sent <= read.ended),
                        null,
                        read.ended);
                // A row that fits nowhere is reported by itself, and says nothing of where the others stand.
                if (match != null && match.prefix > Math.max(below, model.cut))
                    position = Math.max(position, model.writes.get(match.prefix - 1).offset + 1);
            }
        }
        return position;
    }

    private void value(History.Read read, int index, Model.Base base, Session session, boolean steady) {
        int key = read.keys[index];
        Model model = model(base, key);
        List<Model.Entry> writes = model.writes;
        Floor floor = session == null ? null : session.floors.computeIfAbsent(key, _ -> new Floor());
        int seen = floor == null ? 0 : Math.max(floor.prefix, floor.own);
        int due = due(model, read);
        int most = Model.count(writes, entry -> entry.sent <= read.ended);
        if (read.via == History.Via.REPLICA) most = Model.count(writes, entry -> entry.offset < read.position);
        int least =
                read.last ? writes.size() : read.via == History.Via.REPLICA ? Math.max(most, due) : Math.max(seen, due);
        check.evidence[2]++;
        if (seen > 0) check.evidence[read.via == History.Via.POOL ? 301 : 3]++;
        if (floor != null && floor.own > 0) check.evidence[24]++;
        Match match = least > Math.max(most, model.cut)
                ? null
                : match(
                        model,
                        read,
                        index,
                        least,
                        most,
                        floor != null && floor.base == base ? floor : null,
                        read.ended);
        if (match == null) {
            explain(read, index, model, floor, due, most);
            return;
        }
        if (read.heldPush == 0 && owed.getOrDefault(base, Map.of()).get(key) instanceof List<Model> right)
            overlapped(read, index, model, right, match.prefix, least, most);
        Model.Value value = match.value;
        if (read.ws[index] < 0 && compressed.contains(base)) check.evidence[305]++;
        if (history.shrunk.contains(read.ws[index])) check.evidence[306]++;
        if ((value.rules() & Model.CARRIED) != 0)
            check.figure("ordered deletes: values read from which one before the push kept a write out", 1);
        if ((value.rules() & Model.REPEAT) != 0) check.evidence[18]++;
        if ((value.rules() & Model.MERGED) != 0) check.evidence[19]++;
        if ((value.rules() & Model.LATE) != 0) check.evidence[20]++;
        if ((value.rules() & Model.IN_PUSH) != 0) check.evidence[21]++;
        if (value.expired()) check.evidence[22]++;
        if (value.expired() && steady) check.evidence[23]++;
        if (steady && read.streamLagMs > 10_000) {
            int fresh = Model.count(writes, entry -> entry.saved < read.begun - 10 * SECOND);
            if (match(model, read, index, fresh, most, null, read.ended) == null)
                wrong(
                        7,
                        "a write is unreadable after 10 s",
                        read,
                        () -> spec.keyText(key) + " lacks " + describe(writes.get(fresh - 1)));
        }
        if (spec.ttlMs() > 0
                && value.last() >= 0
                && (steady || read.last)
                && read.hashes[index] != 0
                && read.streamLagMs < 10_000
                && most == match.prefix
                // A projection can be the same before and after the expiry.
                && model.after(most).stream()
                        .noneMatch(other -> other.expired() && other.is(read.hashes[index], read.projected))) {
            long overdue =
                    read.begun - read.streamLagMs * 1000L - writes.get(value.last()).saved - spec.ttlMs() * 1000L;
            if (overdue > 10 * SECOND)
                wrong(
                        23,
                        "a value outlives its time",
                        read,
                        () -> "%s, by %d ms: %s"
                                .formatted(spec.keyText(key), overdue / 1000, describe(writes.get(value.last()))));
        }
        if (floor == null) return;
        // Writes that changed nothing need not be in the session.
        int prefix = Math.max(value.last() + 1, model.cut);
        if (value.last() < 0
                && spec.ttlMs() > 0
                && value.expired()
                && match(model, read, index, least, most, null, 0) == null) {
            for (prefix = match.prefix;
                    prefix > model.cut && model.after(prefix).getFirst().last() < prefix - 1; ) prefix--;
            floor.base = base;
            floor.expired = prefix;
            floor.by = read;
        }
        if (prefix > floor.prefix) {
            floor.prefix = prefix;
            floor.by = read;
        }
    }

    /** The value fits the deletes of the version that was served at the push's seal. The manual promises those of the one that it replaced (W110). */
    private void overlapped(
            History.Read read, int index, Model model, List<Model> right, int prefix, int least, int most) {
        if (right.stream().anyMatch(other -> match(other, read, index, least, most, null, read.ended) != null)) return;
        Model other = right.getFirst();
        wrong(
                20,
                model.remembered(0) < other.remembered(0)
                        ? "an overlapping push forgets a delete"
                        : "an overlapping push brings back a forgotten delete",
                read,
                () -> "%s read %s, and with the deletes of the version before is %s"
                        .formatted(spec.keyText(read.keys[index]), model.describe(prefix), other.describe(prefix)));
    }

    private void explain(History.Read read, int index, Model model, Floor floor, int due, int most) {
        List<Model.Entry> writes = model.writes;
        Match found = null;
        for (int prefix = Math.max(most, model.cut); found == null && prefix >= model.cut; prefix--)
            found = match(model, read, index, prefix, prefix, null, read.ended);
        Match old = found;
        Supplier<String> got = () -> "%s read %s, and after the %d writes sent by then (%d before the cut) is %s"
                .formatted(
                        spec.keyText(read.keys[index]),
                        read.hashes[index] == 0 ? "absent" : "w=" + read.ws[index] + " n=" + read.ns[index],
                        most,
                        model.cut,
                        model.describe(most));
        Supplier<String> lacks = () -> got.get()
                + (old.prefix < writes.size()
                        ? "; it lacks write %d, %s".formatted(old.prefix + 1, describe(writes.get(old.prefix)))
                        : "");
        if (spec.ttlMs() > 0
                && match(
                                model,
                                read,
                                index,
                                Math.max(due, floor == null ? 0 : floor.prefix),
                                most,
                                null,
                                Long.MAX_VALUE)
                        instanceof Match early
                && early.value.expired()
                && early.value.from() > read.ended) {
            wrong(
                    22,
                    "a value expired early",
                    read,
                    () -> got.get() + "; its last write is " + describe(writes.get(early.prefix - 1)));
        } else if (old != null && read.last) {
            wrong(8, "a final value lacks a write", read, lacks);
        } else if (old != null && floor != null && old.prefix < floor.own) {
            wrong(24, "a session misses its own write", read, lacks);
        } else if (old != null && floor != null && (old.prefix < floor.prefix || old.prefix >= due)) {
            wrong(
                    3,
                    "a key goes backward",
                    read,
                    () -> lacks.get() + "; the session had seen " + floor.prefix + " in " + describe(floor.by));
        } else if (old != null && old.prefix < due) {
            wrong(
                    read.via == History.Via.EXPORT ? 47 : 6,
                    "the lag is understated",
                    read,
                    () -> "by %d ms: %s"
                            .formatted(
                                    (read.begun - writes.get(old.prefix).saved) / 1000 - read.streamLagMs,
                                    lacks.get()));
        } else if (old != null) {
            wrong(8, "a replica lacks a write below its position", read, lacks);
        } else if (match(model, read, index, most, writes.size(), null, Long.MAX_VALUE) != null) {
            wrong(
                    2,
                    read.via == History.Via.REPLICA
                            ? "a replica shows a write beyond its position"
                            : "a value is read before it was written",
                    read,
                    got);
        } else {
            List<Long> others = check.broken[2] + check.broken[4] > 2000
                    ? List.of()
                    : versions.entrySet().stream()
                            .filter(other -> other.getValue().base != null
                                    && match(
                                                    model(other.getValue().base, read.keys[index]),
                                                    read,
                                                    index,
                                                    due,
                                                    most,
                                                    null,
                                                    read.ended)
                                            != null)
                            .map(Map.Entry::getKey)
                            .toList();
            if (!others.isEmpty())
                wrong(4, "a value is another version's", read, () -> got.get() + "; it fits versions " + others);
            else wrong(2, "no prefix of the writes gives the value", read, got);
            int rules = model.after(most).getFirst().rules();
            if ((rules & Model.REPEAT) != 0) check.implicated[18]++;
            if ((rules & Model.MERGED) != 0) check.implicated[19]++;
            if ((rules & Model.LATE) != 0) check.implicated[20]++;
            if ((rules & Model.IN_PUSH) != 0) check.implicated[21]++;
        }
    }

    private void ownWrites(History.Write write) {
        Session session = sessions.computeIfAbsent(write.session, id -> new Session());
        for (Data.Change change : write.changes) {
            if (write.error.isEmpty() && sent.get(change.number()).entry instanceof Model.Entry entry) {
                Floor floor = session.floors.computeIfAbsent(change.key(), key -> new Floor());
                floor.own = Math.max(floor.own, entry.index + 1);
            }
        }
    }

    /** Replicas of one base, before and after any checkpoint or rebuild, hold the same rows and the same floats. */
    private void converged() {
        Map<Integer, History.Read> first = new HashMap<>();
        for (History.Read read : history.reads) {
            if (read.via != History.Via.REPLICA || !read.error.isEmpty()) continue;
            check.evidence[8]++;
            History.Read other = read.last ? first.putIfAbsent(read.partition, read) : null;
            if (other == null || !sameBase(read.version, other.version)) continue;
            if (other.digest != read.digest || other.floats != read.floats) {
                violation(
                        other.version == read.version ? 8 : 33,
                        other.digest != read.digest ? "final scans differ" : "final scans differ in their floats",
                        read.begun,
                        () -> describe(other) + " and " + describe(read));
            }
        }
    }

    private String describe(Model.Entry entry) {
        return "%s %d%s at %d/%d, sent %s, saved by %s"
                .formatted(
                        entry.change.kind(),
                        entry.change.number(),
                        entry.repeat ? " (repeat)" : "",
                        entry.partition,
                        entry.offset,
                        check.time(entry.sent),
                        check.time(entry.saved));
    }

    private String describe(History.Op op) {
        if (op == null) return "nothing";
        String text = "%s in %s from %s for %d ms"
                        .formatted(
                                op.via,
                                History.REGIONS.get(op.region),
                                check.time(op.begun),
                                (op.ended - op.begun) / 1000)
                + (op.session == 0 ? "" : ", session " + op.session);
        if (!op.error.isEmpty()) return text + ", " + op.error;
        return !(op instanceof History.Read read)
                ? text
                : text
                        + ", version %d, lag %d/%d ms".formatted(read.version, read.lagMs, read.streamLagMs)
                        + (read.shortToken ? ", short token" : "")
                        + (read.projected ? ", projected" : "")
                        + (read.heldPush != 0 ? ", held" : "")
                        + (read.server.isEmpty()
                                ? ""
                                : ", %s at %d/%d".formatted(read.server, read.partition, read.position));
    }
}
