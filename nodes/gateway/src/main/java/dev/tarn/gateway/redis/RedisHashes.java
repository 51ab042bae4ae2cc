package dev.tarn.gateway.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.primitives.UnsignedLongs;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.protocol.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Redis's reads that choose among the fields of one hash. Each takes the fields that HGETALL would return. */
final class RedisHashes {
    private static final int PATTERN_BYTES = 1024;
    private static final int MOST_DRAWS = 1_000_000;

    private RedisHashes() {}

    /** HSCAN key cursor [MATCH pattern] [COUNT n] [NOVALUES]. One reply has all, as for a small hash in Redis. */
    static Function<Map<String, Object>, @Nullable Object> scan(RedisCommand command) {
        try {
            var _ = UnsignedLongs.parseUnsignedLong(command.text(1));
        } catch (NumberFormatException e) {
            throw Inputs.invalid("invalid cursor");
        }
        byte[] pattern = {'*'};
        boolean withValues = true;
        for (int i = 2; i < command.size(); i++) {
            String option = command.keyword(i);
            if (option.equals("NOVALUES")) {
                withValues = false;
            } else if (option.equals("MATCH") && ++i < command.size()) {
                pattern = command.bytes(i);
                Limits.check("A pattern's size in bytes", pattern.length, PATTERN_BYTES);
            } else {
                command.requireSyntax(option.equals("COUNT") && ++i < command.size() && command.integer(i) > 0);
            }
        }
        return scan(pattern, withValues);
    }

    private static Function<Map<String, Object>, @Nullable Object> scan(byte[] text, boolean withValues) {
        return fields -> {
            // Only now, since it takes 75 times the size of its text.
            Glob pattern = new Glob(text);
            List<Object> found = new ArrayList<>();
            for (String name : fields.keySet()) {
                if (pattern.matches(name.getBytes(UTF_8))) {
                    found.addAll(withValues ? List.of(name, fields.get(name)) : List.of(name));
                }
            }
            return List.of("0", found);
        };
    }

    /** HRANDFIELD key [count [WITHVALUES]]. A negative count may draw a field again. */
    static Function<Map<String, Object>, @Nullable Object> randomFields(RedisCommand command) {
        if (command.size() == 1) {
            return fields -> fields.isEmpty() ? null : draw(fields, 1).getFirst();
        }
        long count = command.integer(1);
        boolean withValues = command.size() > 2;
        command.requireSyntax(
                !withValues || (command.size() == 3 && command.keyword(2).equals("WITHVALUES")));
        if (count < -MOST_DRAWS) {
            throw Inputs.invalid("value is out of range: at most " + MOST_DRAWS + " fields are drawn");
        }
        return fields -> {
            List<String> names = draw(fields, count);
            return withValues ? new Resp.Pairs(Lists.transform(names, name -> List.of(name, fields.get(name)))) : names;
        };
    }

    private static List<String> draw(Map<String, Object> fields, long count) {
        List<String> names = new ArrayList<>(fields.keySet());
        if (count < 0 && !names.isEmpty()) {
            return ThreadLocalRandom.current()
                    .ints(-count, 0, names.size())
                    .mapToObj(names::get)
                    .toList();
        }
        Collections.shuffle(names);
        return names.subList(0, Math.clamp(count, 0, names.size()));
    }

    /** The fields of HTTL key FIELDS n field..., and of its like. */
    static List<String> namedFields(RedisCommand command) {
        command.requireSyntax(command.keyword(1).equals("FIELDS") && command.integer(2) == command.size() - 3);
        return command.from(3).stream().map(RedisCommand::text).toList();
    }
}
