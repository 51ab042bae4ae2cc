package dev.tarn.gateway.redis;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tarn.client.Write;
import dev.tarn.gateway.connection.CallerSocket;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.connection.ReplyRoom;
import dev.tarn.gateway.connection.WriteEncodings;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Untyped;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.stream.Stream;

/** Carries out the writes of one Redis connection, in its sessions. */
record RedisWrites(
        CallerSocket peer, Datasets datasets, RedisSessions sessions, RedisRows.Source rows, ReplyRoom room) {
    /**
     * A command that only writes.
     *
     * @param keys of each of its writes, but for any last ones that are not counted
     * @param counts false if it replies OK
     * @param fields those that its count is of, or none if that is of rows
     * @param follow applies the write of an index to the rows once it is saved, and gives its count
     */
    private record Change(
            String dataset,
            WriteEncodings.Encoder writes,
            List<RedisKey> keys,
            boolean counts,
            Set<String> fields,
            ToLongBiFunction<RedisRows, Integer> follow) {}

    private record Encoded(Change change, Function<DatasetCodec, List<Write>> writes) {}

    private record Saved(Change change, Map<Integer, Long> positions) {
        Object count(RedisRows known) {
            long count = 0;
            Optional<TarnException> doubt = Optional.empty();
            for (int i = 0; i < change.keys().size(); i++) {
                RedisKey key = change.keys().get(i);
                known.catchUp(key, requireNonNull(positions.get(i)));
                doubt = doubt.or(() -> known.doubt(key, change.fields()));
                count += change.follow().applyAsLong(known, i);
            }
            return doubt.isPresent() ? doubt.get() : count;
        }
    }

    /** Reads what the counts need, and then sends all at once, in order. Gives each one's reply or failure. */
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
        return readCounted(parsed)
                .whenComplete((_, _) -> rows.room().release())
                .thenCompose(before -> room.run(0, () -> CompletableFuture.supplyAsync(() -> encode(parsed), parser))
                        .exceptionally(noRoom -> Collections.nCopies(parsed.size(), TarnException.from(noRoom)))
                        .thenComposeAsync(encoded -> sendAll(encoded, before, parser), parser));
    }

    private List<Object> encode(List<Object> parsed) {
        WriteEncodings encodings = new WriteEncodings(room);
        return parsed.stream()
                .map(one -> one instanceof Change change
                        ? new Encoded(change, encodings.prepare(datasets.known(change.dataset()), change.writes()))
                        : one)
                .toList();
    }

    private CompletableFuture<List<Object>> sendAll(List<Object> run, Map<String, Object> before, Executor parser) {
        List<CompletableFuture<Object>> saves = run.stream()
                .map(one -> one instanceof Encoded encoded ? send(encoded, before) : completedFuture(one))
                .toList();
        return CompletableFuture.allOf(saves.toArray(CompletableFuture<?>[]::new))
                .thenComposeAsync(done -> readRivals(saves, before), parser)
                .thenApplyAsync(done -> replies(saves, before), parser);
    }

    private static CompletableFuture<Void> readRivals(
            List<CompletableFuture<Object>> saves, Map<String, Object> before) {
        for (CompletableFuture<Object> save : saves) {
            if (save.join() instanceof Saved(Change change, Map<Integer, Long> positions)
                    && before.get(change.dataset()) instanceof RedisRows known) {
                for (int i = 0; i < change.keys().size(); i++) {
                    known.noteSaved(change.keys().get(i), requireNonNull(positions.get(i)));
                }
            }
        }
        return CompletableFuture.allOf(before.values().stream()
                .flatMap(read -> read instanceof RedisRows known ? Stream.of(known.readRivals()) : Stream.empty())
                .toArray(CompletableFuture<?>[]::new));
    }

    /** By dataset: its rows, or why they couldn't be read. */
    private CompletableFuture<Map<String, Object>> readCounted(List<Object> parsed) {
        Map<String, Map<RedisKey, Collection<String>>> fields = new LinkedHashMap<>();
        for (Object one : parsed) {
            if (one instanceof Change change && change.counts()) {
                // Each command has its own instance of a key, which equals no other.
                change.keys()
                        .forEach(key -> fields.computeIfAbsent(change.dataset(), _ -> new LinkedHashMap<>())
                                .put(key, change.fields()));
            }
        }
        CompletableFuture<Map<String, Object>> read = completedFuture(new HashMap<>());
        for (Map.Entry<String, Map<RedisKey, Collection<String>>> wanted : fields.entrySet()) {
            String dataset = wanted.getKey();
            read = read.thenCompose(all -> completedFuture(dataset)
                    .thenCompose(name -> rows.read(name, wanted.getValue()))
                    .handle((found, failure) -> {
                        all.put(dataset, failure == null ? found : TarnException.from(failure));
                        return all;
                    }));
        }
        return read;
    }

    /** Completes with a {@link Saved}, or with the failure. One that can't be counted is not sent. */
    private CompletableFuture<Object> send(Encoded encoded, Map<String, Object> before) {
        Change change = encoded.change();
        return change.counts() && before.get(change.dataset()) instanceof TarnException unread
                ? completedFuture(unread)
                : completedFuture(change)
                        .thenCompose(_ -> datasets.write(
                                change.dataset(), encoded.writes(), sessions.get(change.dataset()), peer))
                        .<Object>thenApply(positions -> new Saved(change, positions))
                        .exceptionally(TarnException::from);
    }

    private static List<Object> replies(List<CompletableFuture<Object>> saves, Map<String, Object> before) {
        List<Object> replies = new ArrayList<>();
        for (CompletableFuture<Object> save : saves) {
            if (!(save.join() instanceof Saved saved)) {
                replies.add(save.join());
                continue;
            }
            Object count = before.get(saved.change().dataset()) instanceof RedisRows known
                    ? RedisReplies.attempt(() -> saved.count(known))
                    : Resp.OK;
            // It is saved, so it must not fail for a schema that came after the read. Nothing was there to count then.
            boolean misfit = count instanceof TarnException failure && failure.code() != ErrorCode.OUTCOME_UNKNOWN;
            replies.add(
                    !saved.change().counts()
                            ? Resp.OK
                            : misfit ? saved.change().fields().size() : count);
        }
        return replies;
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
                keys,
                false,
                Set.of(),
                (known, index) -> {
                    known.put(keys.get(index), pairs.get(index).getLast());
                    return 0;
                });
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
                List.of(key),
                command.name().equals("HSET"),
                fields.keySet(),
                (known, _) -> known.set(key, fields));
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
                true,
                Set.of(),
                (known, index) -> known.delete(keys.get(index)) ? 1 : 0);
    }

    /**
     * The log's order decides whether there is a row to change, and the read is only for the reply's count. A name that the
     * schema lacks is left out only once the control state can't lack a change from before the command came.
     */
    private CompletableFuture<Object> clearFields(RedisCommand command, Executor parser) {
        RedisKey key = RedisKey.parse(command.bytes(0));
        List<String> names = command.from(1).stream().map(RedisCommand::text).toList();
        long ageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - command.arrivalNanos());
        return rows.read(key.dataset(), Map.of(key, names))
                .thenCompose(known -> known.mayGainAny(names)
                        ? datasets.catchUp(ageMs).thenCompose(_ -> rows.read(key.dataset(), Map.of(key, names)))
                        : completedFuture(known))
                .thenCompose(known -> {
                    List<String> shown = known.fields(names);
                    // A write has one schema, and none may have all the removed fields.
                    List<List<String>> sets = Stream.concat(
                                    Stream.of(shown),
                                    known.removedFields(names).stream().map(List::of))
                            .filter(fields -> !fields.isEmpty())
                            .toList();
                    if (sets.isEmpty()) {
                        return completedFuture(known.holdsBytes(key) ? Resp.WRONG_TYPE : 0);
                    }
                    Function<DatasetCodec, List<Write>> writes = codec -> sets.stream()
                            .map(fields -> Write.setIfPresent(
                                    key.encode(codec.keys()),
                                    codec.updates().fromJava(Maps.toMap(fields, _ -> NullNode.getInstance()))))
                            .toList();
                    Change change = new Change(
                            key.dataset(),
                            (codec, _) -> writes.apply(codec),
                            List.of(key),
                            true,
                            Set.copyOf(shown),
                            (after, _) -> after.count(key, names));
                    return sendAll(List.of(new Encoded(change, writes)), Map.of(key.dataset(), known), parser)
                            .thenApply(List::getFirst);
                });
    }
}
