package dev.tarn.gateway.redis;

import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The Redis commands that read or write data, with the arity and the places of keys as Redis counts them. */
enum RedisVerb {
    GET(Kind.READ, 2, 1, 1, 1),
    MGET(Kind.READ, -2, 1, -1, 1),
    EXISTS(Kind.READ, -2, 1, -1, 1),
    TYPE(Kind.READ, 2, 1, 1, 1),
    TOUCH(Kind.READ, -2, 1, -1, 1),
    TTL(Kind.READ, 2, 1, 1, 1),
    PTTL(Kind.READ, 2, 1, 1, 1),
    EXPIRETIME(Kind.READ, 2, 1, 1, 1),
    PEXPIRETIME(Kind.READ, 2, 1, 1, 1),
    STRLEN(Kind.READ, 2, 1, 1, 1),
    GETRANGE(Kind.READ, 4, 1, 1, 1),
    SUBSTR(Kind.READ, 4, 1, 1, 1),
    GETBIT(Kind.READ, 3, 1, 1, 1),
    BITCOUNT(Kind.READ, -2, 1, 1, 1),
    BITPOS(Kind.READ, -3, 1, 1, 1),
    BITFIELD_RO(Kind.READ, -2, 1, 1, 1),
    HGET(Kind.READ, 3, 1, 1, 1),
    HMGET(Kind.READ, -3, 1, 1, 1),
    HGETALL(Kind.READ, 2, 1, 1, 1),
    HKEYS(Kind.READ, 2, 1, 1, 1),
    HVALS(Kind.READ, 2, 1, 1, 1),
    HLEN(Kind.READ, 2, 1, 1, 1),
    HEXISTS(Kind.READ, 3, 1, 1, 1),
    HSTRLEN(Kind.READ, 3, 1, 1, 1),
    HSCAN(Kind.READ, -3, 1, 1, 1),
    HRANDFIELD(Kind.READ, -2, 1, 1, 1),
    HTTL(Kind.READ, -5, 1, 1, 1),
    HPTTL(Kind.READ, -5, 1, 1, 1),
    HEXPIRETIME(Kind.READ, -5, 1, 1, 1),
    HPEXPIRETIME(Kind.READ, -5, 1, 1, 1),
    TARN_MGET(Kind.READ, -2, 1, -1, 1),
    TARN_SCORE(Kind.READ, -5, 4, -1, 1),
    SET(Kind.WRITE, -3, 1, 1, 1),
    MSET(Kind.WRITE, -3, 1, -1, 2),
    HSET(Kind.WRITE, -4, 1, 1, 1),
    HMSET(Kind.WRITE, -4, 1, 1, 1),
    DEL(Kind.WRITE, -2, 1, -1, 1),
    UNLINK(Kind.WRITE, -2, 1, -1, 1),
    HDEL(Kind.READ_THEN_WRITE, -3, 1, 1, 1);

    enum Kind {
        READ,
        WRITE,
        READ_THEN_WRITE,
        /** Of a command that is none of these. */
        OTHER
    }

    private static final Map<String, RedisVerb> BY_NAME =
            Maps.uniqueIndex(Arrays.asList(values()), RedisVerb::toString);

    final Kind kind;
    private final int arity;
    private final int firstKey;
    private final int lastKey;
    private final int keyStep;

    RedisVerb(Kind kind, int arity, int firstKey, int lastKey, int keyStep) {
        this.kind = kind;
        this.arity = arity;
        this.firstKey = firstKey;
        this.lastKey = lastKey;
        this.keyStep = keyStep;
    }

    static @Nullable RedisVerb named(String name) {
        return BY_NAME.get(name);
    }

    void checkArity(RedisCommand command) {
        command.require(arity > 0 ? command.size() + 1 == arity : command.size() + 1 >= -arity);
    }

    int countKeys(RedisCommand command) {
        return lastKey > 0 ? 1 : (command.size() + 1 - firstKey) / keyStep;
    }

    /** Those that the command has, even if it has too few arguments. */
    Stream<byte[]> keys(RedisCommand command) {
        int last = lastKey > 0 ? Math.min(lastKey, command.size()) : command.size();
        return IntStream.iterate(firstKey, place -> place <= last, place -> place + keyStep)
                .mapToObj(place -> command.bytes(place - 1));
    }

    /** Its entry in the reply to COMMAND, from which cluster clients learn where its keys are. */
    List<Object> describe() {
        List<Object> flags = List.of(new Resp.Line(kind == Kind.READ ? "+readonly" : "+write"));
        List<Object> none = List.of();
        return List.of(Ascii.toLowerCase(toString()), arity, flags, firstKey, lastKey, keyStep, none, none, none, none);
    }

    @Override
    public String toString() {
        return name().replace("TARN_", "TARN.");
    }
}
