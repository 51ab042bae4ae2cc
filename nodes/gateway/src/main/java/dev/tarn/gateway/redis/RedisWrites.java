package dev.tarn.gateway.redis;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.tarn.client.Write;
import dev.tarn.client.write.WriteCounter.Planned;
import dev.tarn.client.write.WriteCounter.Watch;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.connection.ReplyRoom;
import dev.tarn.gateway.connection.WriteEncodings;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.proto.Dataset;
import dev.tarn.proto.SavedWrite;
import dev.tarn.proto.WriteCount;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Names;
import dev.tarn.records.Schemas;
import dev.tarn.records.Untyped;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/**
 * Carries out the writes of one Redis connection, in its sessions. Replicas watch the keys of those that reply with a count, and tell
 * afterwards what each write found.
 */
record RedisWrites(
        CallerSocket peer,
        Datasets datasets,
        RedisSessions sessions,
        Function<RedisKey, CompletableFuture<Boolean>> exists,
        ReplyRoom room) {
    /**
     * A command that only writes.
     *
     * @param counted the keys of its first writes, whose counts add up to its reply. With none it replies OK
     * @param fields those that the replicas count
     */
    private record Change(
            String dataset,
            WriteEncodings.Encoder writes,
            List<RedisKey> counted,
            Collection<String> fields,
            ToIntFunction<WriteCount> count) {}

    private record Counted(RedisKey key, int valueBytes) {
        /** A command that names fields has one key, and its other arguments make the value. */
        static Counted of(RedisKey key, Collection<String> fields, RedisCommand command) {
            return new Counted(
                    key,
                    fields.isEmpty()
                            ? 0
                            : command.arguments().stream()
                                    .skip(1)
                                    .mapToInt(word -> word.length)
                                    .sum());
        }
    }

    private record Encoded(Change change, Function<DatasetCodec, List<Write>> writes) {}

    private record Saved(Change change, Map<Integer, Long> offsets) {}

    /** Sends all at once, in order. Gives each one's reply or failure. */
    CompletableFuture<List<Object>> run(List<RedisCommand> commands, Executor parser) {
        if (commands.getFirst().verb() == RedisVerb.HDEL) {
            return completedFuture(commands.getFirst())
                    .thenCompose(command -> clearFields(command, parser))
                    .exceptionally(TarnException::from)
                    .thenApply(List::of);
        }
        List<Object> parsed = commands.stream()
                .map(command -> RedisReplies.attempt(() -> parse(command)))
                .toList();
        return watchCounted(commands, parsed)
                .thenCompose(watches -> room.run(0, () -> CompletableFuture.supplyAsync(() -> encode(parsed), parser))
                        .exceptionally(noRoom -> Collections.nCopies(parsed.size(), TarnException.from(noRoom)))
                        .thenComposeAsync(encoded -> sendAll(encoded, watches, parser), parser));
    }

    /** By dataset: its watch, or why there is none. */
    private CompletableFuture<Map<String, Object>> watchCounted(List<RedisCommand> commands, List<Object> parsed) {
        Map<String, List<Counted>> counted = new LinkedHashMap<>();
        for (int i = 0; i < parsed.size(); i++) {
            if (parsed.get(i) instanceof Change change) {
                for (RedisKey key : change.counted()) {
                    counted.computeIfAbsent(change.dataset(), _ -> new ArrayList<>())
                            .add(Counted.of(key, change.fields(), commands.get(i)));
                }
            }
        }
        CompletableFuture<Map<String, Object>> watches = completedFuture(new HashMap<>());
        // In turn, so that one proof of a dataset's absence serves for all.
        for (Map.Entry<String, List<Counted>> keys : counted.entrySet()) {
            watches = watches.thenCompose(all -> watch(keys.getKey(), keys.getValue())
                    .handle((watch, failure) -> {
                        all.put(keys.getKey(), failure == null ? watch : TarnException.from(failure));
                        return all;
                    }));
        }
        return watches;
    }

    /** A bad key is left out, and fails its own command alone. */
    private CompletableFuture<Watch> watch(String name, List<Counted> writes) {
        Function<Dataset, List<Planned>> encoded = dataset -> {
            DatasetCodec codec = DatasetCodec.of(dataset);
            return writes.stream()
                    .map(write -> RedisReplies.attempt(
                            () -> new Planned(write.key().encode(codec.keys()), write.valueBytes())))
                    .filter(Planned.class::isInstance)
                    .map(Planned.class::cast)
                    .toList();
        };
        return completedFuture(name).thenCompose(_ -> datasets.watch(name, encoded, sessions.get(name)));
    }

    private List<Object> encode(List<Object> parsed) {
        WriteEncodings encodings = new WriteEncodings(room);
        return parsed.stream()
                .map(one -> one instanceof Change change
                        ? new Encoded(change, encodings.prepare(datasets.known(change.dataset()), change.writes()))
                        : one)
                .toList();
    }

    private CompletableFuture<List<Object>> sendAll(List<Object> run, Map<String, Object> watches, Executor parser) {
        return all(run.stream()
                        .map(one -> one instanceof Encoded encoded ? send(encoded, watches) : completedFuture(one))
                        .toList())
                .thenComposeAsync(outcomes -> replies(outcomes, watches), parser);
    }

    /** Completes with a {@link Saved}, or with the failure. One that can't be counted is not sent. */
    private CompletableFuture<Object> send(Encoded encoded, Map<String, Object> watches) {
        Change change = encoded.change();
        return !change.counted().isEmpty() && watches.get(change.dataset()) instanceof TarnException unwatched
                ? completedFuture(unwatched)
                : completedFuture(change)
                        .thenCompose(_ -> datasets.write(
                                change.dataset(), encoded.writes(), sessions.get(change.dataset()), peer))
                        .<Object>thenApply(offsets -> new Saved(change, offsets))
                        .exceptionally(TarnException::from);
    }

    /** Ends the watches. */
    private CompletableFuture<List<Object>> replies(List<Object> outcomes, Map<String, Object> watches) {
        Map<String, Iterator<CompletableFuture<WriteCount>>> counts = new HashMap<>();
        watches.forEach((name, begun) -> {
            if (begun instanceof Watch watch) {
                counts.put(
                        name,
                        watch.count(savedIn(name, watch.dataset(), outcomes)).iterator());
            }
        });
        List<CompletableFuture<Object>> replies = new ArrayList<>();
        for (Object outcome : outcomes) {
            if (outcome instanceof Saved saved && !saved.change().counted().isEmpty()) {
                replies.add(sum(
                        saved.change(), requireNonNull(counts.get(saved.change().dataset()))));
            } else {
                replies.add(completedFuture(outcome instanceof Saved ? Resp.OK : outcome));
            }
        }
        return all(replies);
    }

    private static List<SavedWrite> savedIn(String name, Dataset watched, List<Object> outcomes) {
        DatasetCodec codec = DatasetCodec.of(watched);
        List<SavedWrite> writes = new ArrayList<>();
        for (Object outcome : outcomes) {
            if (outcome instanceof Saved(Change change, Map<Integer, Long> offsets)
                    && change.dataset().equals(name)) {
                for (int i = 0; i < change.counted().size(); i++) {
                    RedisKey key = change.counted().get(i);
                    SavedWrite.Builder write = SavedWrite.newBuilder()
                            .setOffset(requireNonNull(offsets.get(i)))
                            .addAllFields(change.fields());
                    // A key that only a later schema takes wasn't watched, so its count fails.
                    if (RedisReplies.attempt(() -> key.encode(codec.keys())) instanceof byte[] encoded) {
                        write.setKey(ByteString.copyFrom(encoded));
                    }
                    writes.add(write.build());
                }
            }
        }
        return writes;
    }

    /** Takes one count for each of the change's keys. */
    private static CompletableFuture<Object> sum(Change change, Iterator<CompletableFuture<WriteCount>> counts) {
        return all(change.counted().stream().map(_ -> counts.next()).toList())
                .handle((each, failure) -> failure == null
                        ? each.stream().mapToLong(change.count()::applyAsInt).sum()
                        : TarnException.remote(
                                ErrorCode.OUTCOME_UNKNOWN,
                                "The write is saved, but its count isn't known. "
                                        + TarnException.from(failure).getMessage()));
    }

    private static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> each) {
        return CompletableFuture.allOf(each.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> each.stream().map(CompletableFuture::join).toList());
    }

    private static Change parse(RedisCommand command) {
        return switch (command.name()) {
            case "SET" -> {
                if (command.size() > 2) {
                    throw Inputs.invalid(
                            "SET takes no options: writes are unconditional, and a time to live is the dataset's");
                }
                yield put(command);
            }
            case "MSET" -> put(command);
            case "HSET", "HMSET" -> setFields(command);
            default -> delete(command);
        };
    }

    private static Change put(RedisCommand command) {
        command.require(command.size() % 2 == 0);
        List<List<byte[]>> pairs = Lists.partition(command.from(0), 2);
        List<RedisKey> keys = Lists.transform(pairs, pair -> RedisKey.parse(pair.getFirst()));
        return new Change(
                RedisKey.oneDataset(keys),
                (codec, counted) -> pairs.stream()
                        .map(pair -> Write.put(
                                RedisKey.parse(pair.getFirst()).encode(codec.keys()),
                                codec.isBytes()
                                        ? pair.getLast()
                                        : codec.values().putFromJson(Json.parse(pair.getLast()))))
                        .map(counted)
                        .toList(),
                List.of(),
                List.of(),
                _ -> 0);
    }

    private static Change setFields(RedisCommand command) {
        command.require(command.size() >= 3 && command.size() % 2 == 1);
        Map<String, Object> fields = new LinkedHashMap<>();
        for (int i = 1; i < command.size(); i += 2) {
            fields.put(command.text(i), Untyped.of(command.bytes(i + 1)));
        }
        RedisKey key = RedisKey.parse(command.bytes(0));
        return new Change(
                key.dataset(),
                (codec, counted) -> List.of(counted.apply(
                        Write.set(key.encode(codec.keys()), codec.updates().fromJava(fields)))),
                command.name().equals("HSET") ? List.of(key) : List.of(),
                fields.keySet(),
                found -> fields.size() - found.getFilledFields());
    }

    private static Change delete(RedisCommand command) {
        List<RedisKey> keys = RedisKey.parseAll(command.from(0));
        return new Change(
                RedisKey.oneDataset(keys),
                (codec, counted) -> keys.stream()
                        .map(key -> Write.delete(key.encode(codec.keys())))
                        .map(counted)
                        .toList(),
                keys,
                List.of(),
                found -> found.getHadRow() ? 1 : 0);
    }

    /** A name that the schema lacks is left out only once the control state can't lack a change from before the command came. */
    private CompletableFuture<Object> clearFields(RedisCommand command, Executor parser) {
        RedisKey key = RedisKey.parse(command.bytes(0));
        List<String> names = command.from(1).stream().map(RedisCommand::text).toList();
        long ageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - command.arrivalNanos());
        return watch(key.dataset(), List.of(Counted.of(key, names, command))).thenCompose(watch -> {
            DatasetCodec codec = DatasetCodec.of(watch.dataset());
            boolean mayGainAny = !codec.isBytes()
                    && names.stream()
                            .anyMatch(name -> codec.shownFields(List.of(name)).isEmpty());
            return (mayGainAny ? datasets.catchUp(ageMs) : completedFuture(null))
                    .thenCompose(_ -> clearing(key, names, datasets.known(key.dataset())))
                    .exceptionally(TarnException::from)
                    .thenCompose(one -> sendAll(List.of(one), Map.of(key.dataset(), watch), parser))
                    .thenApply(List::getFirst);
        });
    }

    /** Gives an {@link Encoded}, or the reply if there is nothing to write. The log's order decides whether there is a row to change. */
    private CompletableFuture<Object> clearing(RedisKey key, List<String> names, Dataset dataset) {
        DatasetCodec known = DatasetCodec.of(dataset);
        if (known.isBytes()) {
            return exists.apply(key).thenApply(found -> found ? Resp.WRONG_TYPE : 0);
        }
        // A write has one schema, and none may have all the removed fields.
        List<List<String>> sets = Stream.concat(
                        Stream.of(known.shownFields(names)),
                        removedFields(names, dataset).map(List::of))
                .filter(fields -> !fields.isEmpty())
                .toList();
        if (sets.isEmpty()) {
            return completedFuture(0);
        }
        Function<DatasetCodec, List<Write>> writes = codec -> sets.stream()
                .map(fields -> Write.setIfPresent(
                        key.encode(codec.keys()),
                        codec.updates().fromJava(Maps.toMap(fields, _ -> NullNode.getInstance()))))
                .toList();
        return completedFuture(new Encoded(
                new Change(
                        key.dataset(),
                        (codec, _) -> writes.apply(codec),
                        List.of(key),
                        names,
                        WriteCount::getFilledFields),
                writes));
    }

    /** Those of the names that only earlier schemas have as fields. Writes of them are still kept. */
    private static Stream<String> removedFields(List<String> names, Dataset dataset) {
        Schemas schemas = DatasetCodec.of(dataset).schemas();
        return names.stream()
                .filter(name -> schemas.currentId() > 0 && Names.find(schemas.newestRow(), name) == null)
                .flatMap(name -> schemas.newestField(name).stream())
                .map(Schema.Field::name)
                .distinct();
    }
}
