package dev.tarn.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import dev.tarn.client.Write;
import dev.tarn.gateway.RedisRead.Found;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.PushSchemas;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Names;
import dev.tarn.records.Untyped;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Carries out the writes of one Redis connection, in its sessions. */
record RedisWrites(Datasets datasets, RedisSessions sessions, Executor eventLoop) {
    private static final long RECHECK_MS = 200;
    private static final long MOST_RECHECK_MS = 10_000;

    /** Sends all at once, in order. Gives each one's reply or failure. */
    CompletableFuture<List<Object>> run(List<RedisCommand> commands) {
        List<CompletableFuture<Object>> replies = commands.stream()
                .map(command ->
                        completedFuture(command).thenCompose(this::write).exceptionally(TarnException::from))
                .toList();
        return CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> Lists.transform(replies, CompletableFuture::join));
    }

    private CompletableFuture<Object> write(RedisCommand command) {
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
            case "HDEL" -> clearFields(command, false);
            default -> delete(command);
        };
    }

    private CompletableFuture<Object> put(RedisCommand command) {
        command.require(command.size() % 2 == 0);
        List<List<byte[]>> pairs = Lists.partition(command.from(0), 2);
        String dataset = RedisKey.oneDataset(RedisKey.parseAll(Lists.transform(pairs, List::getFirst)));
        return save(
                dataset,
                Resp.OK,
                codec -> pairs.stream()
                        .map(pair -> Write.put(
                                RedisKey.parse(pair.getFirst()).encode(codec.keys()),
                                codec.isBytes()
                                        ? pair.getLast()
                                        : codec.values().putFromJson(Json.parse(pair.getLast()))))
                        .map(new Write.Room(GatewayLimits.DEFAULT.requestBytes())::take)
                        .toList());
    }

    private CompletableFuture<Object> setFields(RedisCommand command) {
        command.require(command.size() >= 3 && command.size() % 2 == 1);
        Map<String, Object> fields = new LinkedHashMap<>();
        for (int i = 1; i < command.size(); i += 2) {
            fields.put(command.text(i), Untyped.of(command.bytes(i + 1)));
        }
        return set(RedisKey.parse(command.bytes(0)), fields, command.name().equals("HSET") ? fields.size() : Resp.OK);
    }

    /**
     * The log's order decides whether there is a row to change. The read is only for the reply's count, and believes
     * "absent" once it can't lack a write that was saved before the command came. A name that the schema lacks is
     * left out only once the control state can't lack such a change either.
     */
    private CompletableFuture<Object> clearFields(RedisCommand command, boolean caughtUp) {
        RedisKey key = RedisKey.parse(command.bytes(0));
        List<String> names =
                command.from(1).stream().map(RedisCommand::text).distinct().toList();
        long ageMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - command.arrivalNanos());
        return read(key, null)
                .thenComposeAsync(
                        found -> {
                            Dataset seen = found.map(row -> row.result().dataset())
                                    .orElseGet(() -> datasets.known(key.dataset()));
                            if (!caughtUp && mayGainAny(seen, names)) {
                                return datasets.catchUp(ageMs)
                                        .thenComposeAsync(_ -> clearFields(command, true), eventLoop);
                            }
                            if (found.isEmpty()) {
                                return clearFieldsOfLargeRow(key, names);
                            }
                            Found row = found.get();
                            if (row.value() == null && row.result().lagMs() > ageMs && ageMs <= MOST_RECHECK_MS) {
                                Executor later =
                                        CompletableFuture.delayedExecutor(RECHECK_MS, TimeUnit.MILLISECONDS, eventLoop);
                                return completedFuture(command)
                                        .thenComposeAsync(again -> clearFields(again, caughtUp), later);
                            }
                            return clearFields(key, names, row);
                        },
                        eventLoop);
    }

    /** Whether a later schema could make a field of a name that is none. */
    private static boolean mayGainAny(Dataset dataset, List<String> names) {
        DatasetCodec codec = DatasetCodec.of(dataset);
        return !codec.isBytes()
                && (PushSchemas.newestShown(dataset) == 0
                        || names.stream()
                                .anyMatch(name -> Names.find(codec.schemas().newestValue(), name) == null));
    }

    /** Empty if it is too large to be read. */
    private CompletableFuture<Optional<Found>> read(RedisKey key, @Nullable View view) {
        return new RedisReads(datasets, sessions)
                .run(List.of(new RedisRead(List.of(key), view, List::getFirst)))
                .thenApply(results -> Optional.of((Found) results.getFirst()))
                .exceptionallyCompose(failure -> TarnException.from(failure).code() == ErrorCode.TOO_LARGE
                        ? completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(failure));
    }

    /** Counts its fields one by one. One that is itself too large to be read has a value. */
    private CompletableFuture<Object> clearFieldsOfLargeRow(RedisKey key, List<String> names) {
        List<String> known = fieldsOf(
                DatasetCodec.of(datasets.known(key.dataset())).schemas().newestValue(), names);
        CompletableFuture<Long> present = completedFuture(0L);
        for (String name : known) {
            present = present.thenComposeAsync(
                    count -> read(key, new View.Fields(List.of(name)))
                            .thenApply(field -> field.map(RedisRead::fields)
                                            .filter(Map::isEmpty)
                                            .isPresent()
                                    ? count
                                    : count + 1),
                    eventLoop);
        }
        return present.thenComposeAsync(count -> clear(key, known, count), eventLoop);
    }

    private CompletableFuture<Object> clearFields(RedisKey key, List<String> names, Found found) {
        boolean absent = found.value() == null;
        if (absent && (found.isBytes() || PushSchemas.newestShown(found.result().dataset()) == 0)) {
            return completedFuture(0);
        }
        List<String> known = fieldsOf(found.reader().schema(), names);
        long present = absent
                ? 0
                : known.stream().filter(RedisRead.fields(found)::containsKey).count();
        return clear(key, known, present);
    }

    private static List<String> fieldsOf(Schema value, List<String> names) {
        return names.stream()
                .map(name -> Names.find(value, name))
                .filter(Objects::nonNull)
                .map(Schema.Field::name)
                .distinct()
                .toList();
    }

    private CompletableFuture<Object> clear(RedisKey key, List<String> known, long present) {
        Map<String, ?> nulls = Maps.toMap(known, name -> NullNode.getInstance());
        return known.isEmpty()
                ? completedFuture(0)
                : save(
                        key.dataset(),
                        present,
                        codec -> List.of(Write.setIfPresent(
                                key.encode(codec.keys()), codec.updates().fromJava(nulls))));
    }

    private CompletableFuture<Object> set(RedisKey key, Map<String, ?> fields, Object reply) {
        return save(
                key.dataset(),
                reply,
                codec -> List.of(
                        Write.set(key.encode(codec.keys()), codec.updates().fromJava(fields))));
    }

    private CompletableFuture<Object> delete(RedisCommand command) {
        List<RedisKey> keys = RedisKey.parseAll(command.from(0));
        return save(
                RedisKey.oneDataset(keys),
                keys.size(),
                codec -> keys.stream()
                        .map(key -> Write.delete(key.encode(codec.keys())))
                        .toList());
    }

    private CompletableFuture<Object> save(String dataset, Object reply, Function<DatasetCodec, List<Write>> writes) {
        return datasets.write(dataset, writes, sessions.get(dataset)).thenApply(saved -> reply);
    }
}
