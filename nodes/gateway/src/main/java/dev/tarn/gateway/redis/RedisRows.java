package dev.tarn.gateway.redis;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.tarn.client.ReadOptions;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Session;
import dev.tarn.client.StreamEnd;
import dev.tarn.gateway.connection.ReplyRoom;
import dev.tarn.gateway.datasets.Datasets;
import dev.tarn.gateway.datasets.GetDocument;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.get.View;
import dev.tarn.protocol.rules.PushSchemas;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.HiddenRows;
import dev.tarn.records.Json;
import dev.tarn.records.Names;
import dev.tarn.records.ValueReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.apache.avro.Schema;
import org.apache.avro.util.internal.Accessor;
import org.jspecify.annotations.Nullable;

/**
 * Which of some keys exist, and which of some fields they have, for the counts that Redis's writes return. It is read at
 * the log's end, and then follows the log's order through the writes of one run, and the rival writes that came in between.
 * A row that lacks a required field counts like any other, though reads don't show it.
 */
public final class RedisRows {
    /**
     * Reads them for one connection, one read at a time.
     *
     * @param permitted asks for the write right alone, as Redis does for these counts
     */
    public record Source(
            Datasets permitted, Datasets metered, RedisSessions sessions, ReplyRoom room, Executor eventLoop) {
        public CompletableFuture<RedisRows> read(String dataset, Map<RedisKey, Collection<String>> fieldsByKey) {
            List<RedisKey> keys = List.copyOf(fieldsByKey.keySet());
            // A session of its own, since the log may stop before any replica has reached its end.
            Session session = new Session();
            return permitted
                    .reachEnd(dataset, found -> encode(keys, DatasetCodec.of(found)), session)
                    .thenComposeAsync(
                            end -> {
                                Session connections =
                                        sessions.of(dataset, end.dataset().getId());
                                connections.bind(end.dataset());
                                session.shareWith(connections);
                                RedisRows rows = new RedisRows(end);
                                Set<String> names = new LinkedHashSet<>();
                                fieldsByKey.values().forEach(names::addAll);
                                fieldsByKey.forEach(rows::watch);
                                return fill(dataset, rows, encode(keys, rows.codec), rows.fields(names), session)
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
            View view = rows.viewed ? new View.Fields(fields, true) : null;
            return room.run(0, () -> {
                        Limits.check("The number of keys", keys.size(), Limits.KEYS_PER_REQUEST);
                        return metered.read(dataset, codec -> keys, view, ReadOptions.in(session));
                    })
                    .thenAcceptAsync(result -> rows.take(keys, fields, result, session), room.encoder())
                    .exceptionallyComposeAsync(
                            failure -> {
                                ErrorCode code = TarnException.from(failure).code();
                                if (code == ErrorCode.INVALID && view != null && rows.codec.isBytes()) {
                                    // A server of 0.4.0 has no view of bytes.
                                    rows.viewed = false;
                                    return fill(dataset, rows, keys, fields, session);
                                }
                                if (code != ErrorCode.TOO_LARGE) {
                                    return failedFuture(failure);
                                }
                                if (keys.size() == 1 && fields.size() <= 1) {
                                    rows.add(ByteBuffer.wrap(keys.getFirst()), fields);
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

    private static final String ROW = "";

    private final DatasetCodec codec;
    /** Null for opaque bytes, and before the first schema. */
    private final @Nullable Schema value;
    /** By encoded key: the counted fields that aren't null. */
    private final Map<ByteBuffer, Set<String>> present = new HashMap<>();

    /** By encoded key: the fields that some count depends on. All fields of all keys could fill the heap. */
    private final SetMultimap<ByteBuffer, String> counted = HashMultimap.create();

    /** For each key that was read, the rival writes that are yet to be applied. */
    private final Map<ByteBuffer, RivalLine> rivals = new HashMap<>();
    /** By encoded key: the fields that may or may not be null, and {@link #ROW} if the row may or may not exist. */
    private final SetMultimap<ByteBuffer, String> doubts = HashMultimap.create();

    /** By encoded key: the row that was read has the writes below this position. */
    private final Map<ByteBuffer, Long> readUpTo = new HashMap<>();

    /** Writes leave these keys absent. */
    private final Set<ByteBuffer> erased = new HashSet<>();
    /** Whether the rows are read through a view. Opaque bytes need one only to tell erased keys from absent ones. */
    private boolean viewed;

    private final StreamEnd end;
    private final List<StreamEnd.OwnWrite> own = new ArrayList<>();
    private @Nullable Throwable rivalsUnread;

    private RedisRows(StreamEnd end) {
        this.end = end;
        Dataset dataset = end.dataset();
        codec = DatasetCodec.of(dataset);
        value = PushSchemas.newestShown(dataset) == 0 ? null : codec.schemas().newestValue();
        viewed = value != null || (codec.isBytes() && dataset.hasLedger());
    }

    private void watch(RedisKey key, Collection<String> names) {
        for (byte[] encoded : encode(List.of(key), codec)) {
            rivals.put(ByteBuffer.wrap(encoded), new RivalLine());
            counted.putAll(ByteBuffer.wrap(encoded), fields(names));
        }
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

    /** Those of the names that only earlier schemas have as fields. Writes of them are still kept. */
    List<String> removedFields(Collection<String> names) {
        return value == null
                ? List.of()
                : names.stream()
                        .filter(name -> Names.find(codec.schemas().newestRow(), name) == null)
                        .flatMap(name -> codec.schemas().newestField(name).stream())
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
    public long count(RedisKey key, Collection<String> names) {
        return fields(names).stream()
                .filter(present.getOrDefault(id(key), Set.of())::contains)
                .count();
    }

    /** Returns how many fields are new. */
    public long set(RedisKey key, Map<String, Object> values) {
        long before = count(key, values.keySet());
        update(id(key), RivalWrite.fields(codec.updates().fromJava(values), true, codec));
        return values.size() - before;
    }

    private void update(ByteBuffer id, Map<String, Boolean> fields) {
        if (!present.containsKey(id) && value != null) {
            add(
                    id,
                    namesOf(
                            value,
                            field -> field.hasDefaultValue()
                                    && !Accessor.defaultValue(field).isNull()));
        }
        add(id, fields.keySet()).removeIf(field -> !fields.getOrDefault(field, true));
        doubts.get(id).removeIf(name -> name.equals(ROW) || fields.containsKey(name));
    }

    void noteSaved(RedisKey key, long position) {
        encode(List.of(key), codec).forEach(id -> {
            own.add(new StreamEnd.OwnWrite(id, position));
            RivalLine line = rivals.get(ByteBuffer.wrap(id));
            if (line != null) {
                line.expectOwn(position);
            }
        });
    }

    /** Call it once all of the run's writes are noted. It doesn't fail, but the counts then may. */
    CompletableFuture<?> readRivals() {
        return completedFuture(own)
                .thenCompose(saved -> end.readOthers(saved, (write, position) -> {
                    ByteBuffer id = write.getKey().asReadOnlyByteBuffer();
                    RivalLine ofKey = rivals.get(id);
                    if (ofKey != null) {
                        RivalWrite.of(write, position, end.dataset(), field -> counted.containsEntry(id, field))
                                .ifPresent(ofKey::add);
                    }
                }))
                .thenRun(() -> rivals.forEach((id, line) -> skipThoseBeforeTheRow(id, line.writes)))
                .handle((_, failure) -> rivalsUnread = failure);
    }

    /** A write that needs a row may have found none, so it must not be applied to the row that a later one started. */
    private void skipThoseBeforeTheRow(ByteBuffer id, Queue<RivalWrite> ofKey) {
        ofKey.stream()
                .filter(rival -> rival.kind() != RivalWrite.Kind.UPDATE_IF_PRESENT)
                .findFirst()
                .filter(first -> first.position() < readUpTo.getOrDefault(id, 0L))
                .ifPresent(first -> ofKey.removeIf(rival -> rival.position() < first.position()));
    }

    /**
     * Applies the key's rival writes before this position. The read may have had the first of them, and applying those again in order
     * gives the same row.
     */
    void catchUp(RedisKey key, long position) {
        ByteBuffer id = id(key);
        // After a failure, the log's thread may still be adding to the lines.
        RivalLine line = rivalsUnread == null ? rivals.get(id) : null;
        while (line != null && !line.writes.isEmpty() && line.writes.element().position() < position) {
            RivalWrite rival = line.writes.remove();
            Set<String> before = shape(id);
            Set<String> doubted = Set.copyOf(doubts.get(id));
            apply(rival, id);
            if (!rival.certain()) {
                doubts.putAll(id, Sets.union(doubted, Sets.symmetricDifference(before, shape(id))));
            }
        }
    }

    private void apply(RivalWrite rival, ByteBuffer id) {
        switch (rival.kind()) {
            case PUT -> {
                remove(id);
                add(id, rival.fields().keySet());
            }
            case DELETE -> remove(id);
            case UPDATE -> update(id, rival.fields());
            case UPDATE_IF_PRESENT -> {
                if (doubts.containsEntry(id, ROW)) {
                    doubts.putAll(id, rival.fields().keySet());
                } else if (present.containsKey(id)) {
                    update(id, rival.fields());
                }
            }
            case UNREADABLE -> doubts.putAll(id, Sets.union(counted.get(id), Set.of(ROW)));
        }
    }

    private Set<String> shape(ByteBuffer id) {
        Set<String> row = present.get(id);
        return row == null ? Set.of() : Sets.union(row, Set.of(ROW)).immutableCopy();
    }

    /** Why a count of these fields can't be told, or without any, that of the row. */
    Optional<TarnException> doubt(RedisKey key, Collection<String> names) {
        if (rivalsUnread == null
                && Collections.disjoint(doubts.get(id(key)), names.isEmpty() ? List.of(ROW) : fields(names))) {
            return Optional.empty();
        }
        return Optional.of(TarnException.remote(
                ErrorCode.OUTCOME_UNKNOWN,
                "The write is saved, but its count isn't known. "
                        + (rivalsUnread != null
                                ? TarnException.from(rivalsUnread).getMessage()
                                : "Another write of the key came just before it, which replicas may have ignored")));
    }

    private static List<String> namesOf(Schema record, Predicate<Schema.Field> which) {
        return record.getFields().stream().filter(which).map(Schema.Field::name).toList();
    }

    boolean exists(RedisKey key) {
        return present.containsKey(id(key));
    }

    void put(RedisKey key, byte[] text) {
        remove(id(key));
        add(
                id(key),
                value == null
                        ? List.of()
                        : filled(codec.values().reader(), codec.values().putFromJson(Json.parse(text))));
    }

    /** Returns whether it existed. */
    boolean delete(RedisKey key) {
        return remove(id(key));
    }

    private boolean remove(ByteBuffer id) {
        doubts.removeAll(id);
        return present.remove(id) != null;
    }

    private ByteBuffer id(RedisKey key) {
        return ByteBuffer.wrap(key.encode(codec.keys()));
    }

    /** A bad key is left out, and fails its own command alone. */
    private static List<byte[]> encode(List<RedisKey> keys, DatasetCodec codec) {
        return keys.stream()
                .map(key -> RedisReplies.attempt(() -> ByteBuffer.wrap(key.encode(codec.keys()))))
                .filter(ByteBuffer.class::isInstance)
                .distinct()
                .map(id -> ((ByteBuffer) id).array())
                .toList();
    }

    private void take(List<byte[]> keys, List<String> fields, ReadResult<byte[]> result, Session session) {
        for (int i = 0; i < keys.size(); i++) {
            byte[] found = result.values().get(i);
            if (found != null && viewed && HiddenRows.isErased(found)) {
                erased.add(ByteBuffer.wrap(keys.get(i)));
            } else if (found != null) {
                readUpTo.put(ByteBuffer.wrap(keys.get(i)), end.seenBy(session, keys.get(i)));
                add(
                        ByteBuffer.wrap(keys.get(i)),
                        fields.isEmpty()
                                ? fields
                                : codec.updates().isUnfinished(found, 0, found.length)
                                        ? HiddenRows.filled(found, fields)
                                        : filled(GetDocument.reader(result, fields), found));
            }
        }
    }

    private static List<String> filled(ValueReader reader, byte[] value) {
        return reader.cells(value).stream().map(cell -> cell.field().name()).toList();
    }

    /** Starts the row if there is none, and returns it. */
    private Set<String> add(ByteBuffer id, Collection<String> fields) {
        Set<String> row = erased.contains(id) ? new HashSet<>() : present.computeIfAbsent(id, _ -> new HashSet<>());
        fields.stream().filter(counted.get(id)::contains).forEach(row::add);
        return row;
    }
}
