package dev.tarn.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tarn.client.Write;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Untyped;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Carries out the writes of one Redis connection, in its sessions. */
record RedisWrites(
        CallerSocket peer,
        Datasets datasets,
        RedisSessions sessions,
        RedisRows.Source rows,
        ReplyRoom room,
        CountClaims claims) {
    /**
     * A command that only writes.
     *
     * @param counted the keys whose rows its count needs, with these fields; none if it replies OK
     * @param follow applies it to such rows once it is saved, and gives its count
     */
    private record Change(
            String dataset,
            WriteEncodings.Encoder writes,
            List<RedisKey> counted,
            Set<String> fields,
            Function<RedisRows, Object> follow) {
        /** Whether it deletes a row, or sets a new field. A bad key does neither. */
        boolean counts(RedisKey key, RedisRows known) {
            return RedisReplies.attempt(
                            () -> fields.isEmpty() ? known.exists(key) : known.count(key, fields) < fields.size())
                    .equals(true);
        }
    }

    private record Encoded(Change change, Function<DatasetCodec, List<Write>> writes) {}

    /** Reads what the counts need, and then sends all at once, in order. Gives each one's reply or failure. */
    CompletableFuture<List<Object>> run(List<RedisCommand> commands, Executor parser) {
        if (commands.getFirst().verb() == RedisVerb.HDEL) {
            return completedFuture(commands.getFirst())
                    .thenCompose(command -> claims.<Object>run(
                            () -> List.of(RedisKey.parse(command.bytes(0))),
                            rows.eventLoop(),
                            attempt -> clearFields(command, attempt)))
                    .exceptionally(TarnException::from)
                    .thenApply(List::of);
        }
        List<Object> parsed = commands.stream()
                .map(command -> RedisReplies.attempt(() -> parse(command)))
                .toList();
        return claims.run(
                () -> countedKeys(parsed), rows.eventLoop(), attempt -> countAndSend(parsed, parser, attempt));
    }

    private CompletableFuture<List<Object>> countAndSend(
            List<Object> parsed, Executor parser, CountClaims.Attempt<List<Object>> attempt) {
        return readCounted(parsed)
                .whenComplete((_, _) -> rows.room().release())
                .thenCompose(before -> room.run(0, () -> CompletableFuture.supplyAsync(() -> encode(parsed), parser))
                        .exceptionally(noRoom -> Collections.nCopies(parsed.size(), TarnException.from(noRoom)))
                        .thenComposeAsync(
                                encoded -> attempt.send(
                                        countingKeys(parsed, before), () -> sendAll(encoded, before, parser)),
                                parser));
    }

    private static List<RedisKey> countedKeys(List<Object> parsed) {
        return parsed.stream()
                .flatMap(one -> one instanceof Change change ? change.counted().stream() : Stream.empty())
                .toList();
    }

    private static List<RedisKey> countingKeys(List<Object> parsed, Map<String, Object> before) {
        List<RedisKey> keys = new ArrayList<>();
        for (Object one : parsed) {
            if (one instanceof Change change && before.get(change.dataset()) instanceof RedisRows known) {
                change.counted().stream()
                        .filter(key -> change.counts(key, known))
                        .forEach(keys::add);
            }
        }
        return keys;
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
                .thenApplyAsync(done -> replies(saves, before), parser);
    }

    /** By dataset: its rows, or why they couldn't be read. */
    private CompletableFuture<Map<String, Object>> readCounted(List<Object> parsed) {
        Map<String, List<RedisKey>> keys = new LinkedHashMap<>();
        Map<String, Set<String>> fields = new HashMap<>();
        for (Object one : parsed) {
            if (one instanceof Change change && !change.counted().isEmpty()) {
                keys.computeIfAbsent(change.dataset(), _ -> new ArrayList<>()).addAll(change.counted());
                fields.computeIfAbsent(change.dataset(), _ -> new HashSet<>()).addAll(change.fields());
            }
        }
        CompletableFuture<Map<String, Object>> read = completedFuture(new HashMap<>());
        for (Map.Entry<String, List<RedisKey>> wanted : keys.entrySet()) {
            String dataset = wanted.getKey();
            read = read.thenCompose(all -> completedFuture(dataset)
                    .thenCompose(name -> rows.read(name, wanted.getValue(), fields.getOrDefault(name, Set.of())))
                    .handle((found, failure) -> {
                        all.put(dataset, failure == null ? found : TarnException.from(failure));
                        return all;
                    }));
        }
        return read;
    }

    /** Completes with the change once it is saved, or with its failure. One that can't be counted is not sent. */
    private CompletableFuture<Object> send(Encoded encoded, Map<String, Object> before) {
        Change change = encoded.change();
        return !change.counted().isEmpty() && before.get(change.dataset()) instanceof TarnException unread
                ? completedFuture(unread)
                : completedFuture(change)
                        .thenCompose(_ -> save(change.dataset(), change, encoded.writes()))
                        .exceptionally(TarnException::from);
    }

    private static List<Object> replies(List<CompletableFuture<Object>> saves, Map<String, Object> before) {
        List<Object> replies = new ArrayList<>();
        for (CompletableFuture<Object> save : saves) {
            if (!(save.join() instanceof Change saved)) {
                replies.add(save.join());
                continue;
            }
            // It is saved, so it must not fail for a schema that came after the read. Nothing was there to count then.
            Object count = before.get(saved.dataset()) instanceof RedisRows known
                    ? RedisReplies.attempt(() -> saved.follow().apply(known))
                    : Resp.OK;
            replies.add(
                    saved.counted().isEmpty()
                            ? Resp.OK
                            : count instanceof Number ? count : saved.fields().size());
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
        return new Change(
                RedisKey.oneDataset(RedisKey.parseAll(Lists.transform(pairs, List::getFirst))),
                (codec, counted) -> pairs.stream()
                        .map(pair -> Write.put(
                                RedisKey.parse(pair.getFirst()).encode(codec.keys()),
                                codec.isBytes()
                                        ? pair.getLast()
                                        : codec.values().putFromJson(Json.parse(pair.getLast()))))
                        .map(counted)
                        .toList(),
                List.of(),
                Set.of(),
                known -> {
                    pairs.forEach(pair -> known.put(RedisKey.parse(pair.getFirst()), pair.getLast()));
                    return Resp.OK;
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
                command.name().equals("HSET") ? List.of(key) : List.of(),
                fields.keySet(),
                known -> known.set(key, fields.keySet()));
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
                Set.of(),
                known -> keys.stream().filter(known::delete).count());
    }

    /**
     * The log's order decides whether there is a row to change, and the read is only for the reply's count. A name that the
     * schema lacks is left out only once the control state can't lack a change from before the command came.
     */
    private CompletableFuture<Object> clearFields(RedisCommand command, CountClaims.Attempt<Object> attempt) {
        RedisKey key = RedisKey.parse(command.bytes(0));
        List<String> names = command.from(1).stream().map(RedisCommand::text).toList();
        long ageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - command.arrivalNanos());
        return rows.read(key.dataset(), List.of(key), names)
                .thenCompose(known -> known.mayGainAny(names)
                        ? datasets.catchUp(ageMs).thenCompose(_ -> rows.read(key.dataset(), List.of(key), names))
                        : completedFuture(known))
                .thenCompose(known -> {
                    Map<String, ?> nulls = Maps.toMap(known.fields(names), name -> NullNode.getInstance());
                    if (nulls.isEmpty()) {
                        return completedFuture(known.holdsBytes(key) ? Resp.WRONG_TYPE : 0);
                    }
                    long count = known.count(key, names);
                    return attempt.send(
                            count == 0 ? List.of() : List.of(key),
                            () -> save(
                                    key.dataset(),
                                    count,
                                    codec -> List.of(Write.setIfPresent(
                                            key.encode(codec.keys()),
                                            codec.updates().fromJava(nulls)))));
                });
    }

    private CompletableFuture<Object> save(String dataset, Object reply, Function<DatasetCodec, List<Write>> writes) {
        return datasets.write(dataset, writes, sessions.get(dataset), peer).thenApply(saved -> reply);
    }
}
