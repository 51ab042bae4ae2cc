package dev.tarn.gateway.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import dev.tarn.client.ReadResult;
import dev.tarn.client.Scores;
import dev.tarn.client.Session;
import dev.tarn.gateway.connection.BufferBudget;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.gateway.datasets.RenderedValues;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.get.View;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Json;
import dev.tarn.records.Names;
import dev.tarn.records.ValueReader;
import dev.tarn.records.ViewFunction;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A Redis command that reads.
 *
 * @param reply makes the reply from what each key has
 */
record RedisRead(List<RedisKey> keys, @Nullable View view, Function<List<Found>, @Nullable Object> reply) {
    private static final Set<Schema.Type> NESTED = Set.of(Schema.Type.RECORD, Schema.Type.ARRAY, Schema.Type.MAP);

    /** One key's place in a batch-get. */
    record Found(ReadResult<byte[]> result, int index, ValueReader reader, Session session) {
        byte @Nullable [] value() {
            return result.values().get(index);
        }

        /** An old name stands for its renamed field, as in a write. */
        List<String> spell(List<String> names) {
            return value() == null
                    ? names
                    : names.stream()
                            .map(name -> Optional.ofNullable(Names.find(reader.schema(), name))
                                    .map(Schema.Field::name)
                                    .orElse(name))
                            .toList();
        }

        /** A projection also gives a removed field, which the hash no longer has. */
        boolean shows(String field) {
            return Names.find(DatasetCodec.of(result.dataset()).schemas().newestValue(), field) != null;
        }

        /** Of a whole row: what a server would have answered for the view. */
        Found as(View view) {
            byte[] row = value();
            ViewFunction function = DatasetCodec.of(result.dataset()).view(view);
            List<byte @Nullable []> one =
                    Collections.singletonList(row == null ? null : function.apply(ByteBuffer.wrap(row)));
            return new Found(
                    new ReadResult<>(one, result.version(), result.lagMs(), result.dataset()), 0, reader, session);
        }

        boolean isBytes() {
            return DatasetCodec.of(result.dataset()).isBytes();
        }
    }

    RedisRead {
        Limits.check("The number of keys", keys.size(), Limits.KEYS_PER_REQUEST);
    }

    static RedisRead parse(RedisCommand command) {
        RedisVerb verb = Objects.requireNonNull(command.verb());
        verb.checkArity(command);
        return switch (verb) {
            case GET -> one(command, null, RedisRead::whole);
            case MGET -> all(command, found -> rendered(found, RedisRead::whole));
            case EXISTS, TOUCH ->
                all(
                        command,
                        found -> found.stream()
                                .filter(key -> key.value() != null)
                                .count());
            case TYPE -> one(command, null, found -> new Resp.Line("+" + type(found)));
            case TTL, PTTL, EXPIRETIME, PEXPIRETIME -> one(command, null, found -> expiry(found, found.value()));
            case STRLEN, GETRANGE, SUBSTR, GETBIT, BITCOUNT, BITPOS, BITFIELD_RO -> {
                Function<byte @Nullable [], Object> part = RedisStrings.parse(command);
                yield one(command, null, found -> part.apply(bytes(whole(found))));
            }
            case HGETALL -> allFields(command, fields -> fields);
            case HKEYS -> allFields(command, fields -> List.copyOf(fields.keySet()));
            case HVALS -> allFields(command, fields -> List.copyOf(fields.values()));
            case HLEN -> allFields(command, Map::size);
            case HSCAN -> allFields(command, RedisHashes.scan(command));
            case HRANDFIELD -> allFields(command, RedisHashes.randomFields(command));
            case HGET -> field(command, value -> value);
            case HEXISTS -> field(command, value -> value == null ? 0 : 1);
            case HSTRLEN -> field(command, value -> value == null ? 0 : Objects.requireNonNull(bytes(value)).length);
            case HMGET ->
                someFields(
                        command,
                        command.from(1).stream().map(RedisCommand::text).toList(),
                        (found, values) -> values);
            case HTTL, HPTTL, HEXPIRETIME, HPEXPIRETIME ->
                someFields(
                        command,
                        RedisHashes.namedFields(command),
                        (found, values) -> values.stream()
                                .map(value -> expiry(found, value))
                                .toList());
            case TARN_MGET -> described(command.from(0), null, "values", RedisRead::whole);
            case TARN_SCORE -> score(command);
            default -> throw new IllegalArgumentException("Not a read: " + verb);
        };
    }

    /** The same reads of whole rows if their views differ, so that a dataset's keys share one batch-get and version. */
    static List<RedisRead> alike(List<RedisRead> reads) {
        SetMultimap<String, Optional<View>> views = HashMultimap.create();
        reads.forEach(read -> read.keys.forEach(key -> views.put(key.dataset(), Optional.ofNullable(read.view))));
        return reads.stream()
                .map(read -> views.get(read.keys.getFirst().dataset()).size() > 1 ? read.ofWholeRows() : read)
                .toList();
    }

    private RedisRead ofWholeRows() {
        return view instanceof View.Score score
                ? new RedisRead(
                        keys,
                        null,
                        found -> reply.apply(
                                found.stream().map(row -> row.as(score)).toList()))
                : withoutProjection();
    }

    boolean isProjection() {
        return view instanceof View.Fields;
    }

    RedisRead withoutProjection() {
        return isProjection() ? new RedisRead(keys, null, reply) : this;
    }

    private static RedisRead one(RedisCommand command, @Nullable View view, Function<Found, @Nullable Object> reply) {
        return new RedisRead(List.of(RedisKey.parse(command.bytes(0))), view, found -> reply.apply(found.getFirst()));
    }

    private static RedisRead all(RedisCommand command, Function<List<Found>, @Nullable Object> reply) {
        return new RedisRead(RedisKey.parseAll(command.from(0)), null, reply);
    }

    private static RedisRead hash(RedisCommand command, @Nullable View view, Function<Found, @Nullable Object> reply) {
        return one(
                command,
                view,
                found -> found.isBytes() && found.value() != null ? Resp.WRONG_TYPE : reply.apply(found));
    }

    private static RedisRead allFields(RedisCommand command, Function<Map<String, Object>, @Nullable Object> reply) {
        return hash(command, null, found -> reply.apply(fields(found)));
    }

    private static RedisRead field(RedisCommand command, Function<@Nullable Object, @Nullable Object> reply) {
        return someFields(command, List.of(command.text(1)), (found, values) -> reply.apply(values.getFirst()));
    }

    private static RedisRead someFields(
            RedisCommand command, List<String> names, BiFunction<Found, List<?>, @Nullable Object> reply) {
        return hash(command, new View.Fields(names), found -> {
            Map<String, Object> shown = Maps.filterKeys(fields(found), found::shows);
            // Each look-up copies the field, and a name may be repeated thousands of times.
            Map<String, Object> copied = new HashMap<>();
            return reply.apply(
                    found,
                    found.spell(names).stream()
                            .map(name -> copied.computeIfAbsent(name, shown::get))
                            .toList());
        });
    }

    /** Redis's codes for what is absent, and what never expires. A server doesn't say when a streamed write will. */
    private static int expiry(Found found, @Nullable Object value) {
        if (value != null && found.result().dataset().getSpec().getTtlMs() > 0) {
            throw Inputs.invalid("The dataset has a time to live, and a read doesn't tell how much of it is left");
        }
        return value == null ? -2 : -1;
    }

    /** What a reply would hold for a value or field. JSON can be far larger than the stored row. */
    private static byte @Nullable [] bytes(@Nullable Object value) {
        if (!(value instanceof Json.Content json)) {
            return value instanceof String text ? text.getBytes(UTF_8) : (byte[]) value;
        }
        return Json.write(json, 32, Limits.VALUE_BYTES);
    }

    private static RedisRead score(RedisCommand command) {
        List<byte[]> keys = command.from(3);
        View view = command.bytes(2).length > BufferBudget.OWN_BYTES ? largeScoring(command) : scoring(command);
        return described(keys, view, "scores", found -> Scores.decode(found.value()));
    }

    /** One at a time, since the query takes many times its size while it is parsed. */
    private static synchronized View largeScoring(RedisCommand command) {
        return scoring(command);
    }

    private static View scoring(RedisCommand command) {
        return Inputs.score(command.text(0), command.text(1), Json.parse(command.bytes(2)));
    }

    /** A reply with the version, lag and session of the read. */
    private static RedisRead described(
            List<byte[]> given, @Nullable View view, String name, Function<Found, @Nullable Object> each) {
        List<RedisKey> keys = RedisKey.parseAll(given);
        RedisKey.oneDataset(keys);
        return new RedisRead(keys, view, found -> {
            Found first = found.getFirst();
            return ImmutableMap.of(
                    "version",
                    first.result().version(),
                    "lag_ms",
                    first.result().lagMs(),
                    "session",
                    first.session().token(),
                    name,
                    rendered(found, each));
        });
    }

    /** Each as it is written, so that the limit on a reply stops the rest. */
    private static List<@Nullable Object> rendered(List<Found> found, Function<Found, @Nullable Object> each) {
        return Lists.<Found, @Nullable Object>transform(found, each::apply);
    }

    private static String type(Found found) {
        return found.value() == null ? "none" : found.isBytes() ? "string" : "hash";
    }

    /** JSON can be far larger than a stored row, so it is rendered only into the reply, whose limit stops it. */
    private static @Nullable Object whole(Found found) {
        byte[] value = found.value();
        if (value == null || found.isBytes()) {
            return value;
        }
        byte[] kept = RenderedValues.SHARED.jsonOf(found.reader(), value);
        return kept != null ? kept : (Json.Content) json -> found.reader().writeJson(value, json);
    }

    /** Null fields are left out, as a hash has none. Strings lose their JSON quotes, and bytes their base64. */
    private static Map<String, Object> fields(Found found) {
        Map<String, ValueReader.Cell> cells = new LinkedHashMap<>();
        byte[] value = found.value();
        if (value != null) {
            found.reader().cells(value).forEach(cell -> cells.put(cell.field().name(), cell));
        }
        return Maps.transformValues(cells, RedisRead::unquoted);
    }

    private static Object unquoted(ValueReader.Cell cell) {
        Schema type = cell.type();
        boolean binary = type.getType() == Schema.Type.BYTES || type.getType() == Schema.Type.FIXED;
        boolean shownAsText = type.getLogicalType() instanceof LogicalTypes.Decimal
                || type.getLogicalType() instanceof LogicalTypes.Uuid;
        if ((binary && !shownAsText) || type.getType() == Schema.Type.STRING) {
            return cell.bytes();
        }
        if (NESTED.contains(type.getType())) {
            return cell;
        }
        byte[] json = Json.write(cell);
        return json[0] == '"' ? Json.parse(json).textValue() : json;
    }
}
