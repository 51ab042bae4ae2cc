package dev.tarn.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.control.PushSchemas;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Names;
import dev.tarn.records.ValueReader;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.avro.Schema;
import org.apache.avro.util.internal.Accessor;
import org.jspecify.annotations.Nullable;

/**
 * Which of some keys exist, and which of some fields they have, for the counts that Redis's writes return. It is read at
 * the log's end, and then follows the writes of one run. Only a write that another connection makes meanwhile escapes it.
 */
final class RedisRows {
    /**
     * Reads them for one connection, one read at a time.
     *
     * @param permitted asks for the write right alone, as Redis does for these counts
     */
    record Source(Datasets permitted, Datasets metered, RedisSessions sessions, ReplyRoom room, Executor eventLoop) {
        CompletableFuture<RedisRows> read(String dataset, List<RedisKey> keys, Collection<String> names) {
            // A session of its own, since the log may stop before any replica has reached its end.
            Session session = new Session();
            session.shareWith(sessions.get(dataset));
            return permitted
                    .reachEnd(dataset, found -> new RedisRows(found).encode(keys), session)
                    .thenComposeAsync(
                            found -> {
                                RedisRows rows = new RedisRows(found);
                                rows.counted.addAll(rows.fields(names));
                                return fill(dataset, rows, rows.encode(keys), rows.fields(names), session)
                                        .thenApply(done -> rows);
                            },
                            eventLoop);
        }

        /** In halves if it is too large. What is too large by itself has a value. */
        private CompletableFuture<Void> fill(
                String dataset, RedisRows rows, List<byte[]> keys, List<String> fields, Session session) {
            if (keys.isEmpty()) {
                return completedFuture(null);
            }
            View view = rows.value == null ? null : new View.Fields(fields);
            return room.run(0, () -> {
                        Limits.check("The number of keys", keys.size(), Limits.KEYS_PER_REQUEST);
                        return metered.read(dataset, codec -> keys, view, ReadOptions.in(session));
                    })
                    .thenAcceptAsync(result -> rows.take(keys, fields, result), room.encoder())
                    .exceptionallyComposeAsync(
                            failure -> {
                                if (TarnException.from(failure).code() != ErrorCode.TOO_LARGE) {
                                    return failedFuture(failure);
                                }
                                if (keys.size() == 1 && fields.size() <= 1) {
                                    rows.row(keys.getFirst()).addAll(fields);
                                    return completedFuture(null);
                                }
                                boolean byKeys = keys.size() > 1;
                                return fill(dataset, rows, half(keys, byKeys, 0), half(fields, !byKeys, 0), session)
                                        .thenComposeAsync(
                                                _ -> fill(
                                                        dataset,
                                                        rows,
                                                        half(keys, byKeys, 1),
                                                        half(fields, !byKeys, 1),
                                                        session),
                                                eventLoop);
                            },
                            eventLoop);
        }

        private static <T> List<T> half(List<T> all, boolean split, int which) {
            return split ? all.subList(which * all.size() / 2, (which + 1) * all.size() / 2) : all;
        }
    }

    private final DatasetCodec codec;
    /** Null for opaque bytes, and before the first schema. */
    private final @Nullable Schema value;
    /** By encoded key: the fields that aren't null. */
    private final Map<ByteBuffer, Set<String>> present = new HashMap<>();

    /** The fields that some count depends on. */
    private final Set<String> counted = new HashSet<>();

    private RedisRows(Dataset dataset) {
        codec = DatasetCodec.of(dataset);
        value = PushSchemas.newestShown(dataset) == 0 ? null : codec.schemas().newestValue();
    }

    /** Those of the names that are fields, each once and by its present name. */
    List<String> fields(Collection<String> names) {
        Schema schema = value;
        return schema == null
                ? List.of()
                : names.stream()
                        .map(name -> Names.find(schema, name))
                        .filter(Objects::nonNull)
                        .map(Schema.Field::name)
                        .distinct()
                        .toList();
    }

    /** Whether a later schema could make a field of a name that is none. */
    boolean mayGainAny(Collection<String> names) {
        return !codec.isBytes()
                && names.stream().anyMatch(name -> fields(List.of(name)).isEmpty());
    }

    boolean holdsBytes(RedisKey key) {
        return codec.isBytes() && exists(key);
    }

    /** How many of these fields have a value. */
    long count(RedisKey key, Collection<String> names) {
        return fields(names).stream()
                .filter(present.getOrDefault(id(key), Set.of())::contains)
                .count();
    }

    /** Returns how many fields are new. */
    long set(RedisKey key, Collection<String> names) {
        long before = count(key, names);
        boolean starts = !exists(key);
        Set<String> row = row(id(key).array());
        row.addAll(fields(names));
        if (starts && value != null) {
            addDefaults(value.getFields(), row);
        }
        return names.size() - before;
    }

    /** A row that lacks a required field isn't shown, and so has none. */
    private void addDefaults(List<Schema.Field> fields, Set<String> row) {
        if (fields.stream()
                .allMatch(field -> row.contains(field.name())
                        || field.hasDefaultValue()
                        || field.schema().isNullable())) {
            fields.stream()
                    .filter(field -> counted.contains(field.name())
                            && field.hasDefaultValue()
                            && !Accessor.defaultValue(field).isNull())
                    .forEach(field -> row.add(field.name()));
        }
    }

    boolean exists(RedisKey key) {
        return present.containsKey(id(key));
    }

    void put(RedisKey key, byte[] text) {
        Set<String> row = row(id(key).array());
        row.clear();
        if (value != null) {
            addCells(codec.values().reader(), codec.values().putFromJson(Json.parse(text)), row);
        }
    }

    /** Returns whether it existed. */
    boolean delete(RedisKey key) {
        return present.remove(id(key)) != null;
    }

    private ByteBuffer id(RedisKey key) {
        return ByteBuffer.wrap(key.encode(codec.keys()));
    }

    /** A bad key is left out, and fails its own command alone. */
    private List<byte[]> encode(List<RedisKey> keys) {
        return keys.stream()
                .map(key -> RedisReplies.attempt(() -> id(key)))
                .filter(ByteBuffer.class::isInstance)
                .distinct()
                .map(id -> ((ByteBuffer) id).array())
                .toList();
    }

    private void take(List<byte[]> keys, List<String> fields, ReadResult<byte[]> result) {
        for (int i = 0; i < keys.size(); i++) {
            byte[] found = result.values().get(i);
            if (found != null) {
                Set<String> row = row(keys.get(i));
                if (!fields.isEmpty()) {
                    addCells(GetDocument.reader(result, fields), found, row);
                }
            }
        }
    }

    private static void addCells(ValueReader reader, byte[] value, Set<String> row) {
        reader.cells(value).forEach(cell -> row.add(cell.field().name()));
    }

    private Set<String> row(byte[] key) {
        return present.computeIfAbsent(ByteBuffer.wrap(key), _ -> new HashSet<>());
    }
}
