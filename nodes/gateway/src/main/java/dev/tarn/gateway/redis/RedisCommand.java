package dev.tarn.gateway.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.common.primitives.Longs;
import dev.tarn.gateway.connection.Inputs;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A command from a Redis client.
 *
 * @param name in upper case
 * @param arguments without the name
 */
public record RedisCommand(String name, List<byte[]> arguments, long arrivalNanos) {
    private static final int WORD_OVERHEAD_BYTES = 64;

    static RedisCommand of(List<byte[]> words) {
        // Thousands of connections may each have many waiting, so a command shares its name, and keeps no spare room.
        String name = Ascii.toUpperCase(new String(words.getFirst(), UTF_8));
        RedisVerb verb = RedisVerb.named(name);
        return new RedisCommand(
                verb == null ? name : verb.toString(), List.copyOf(words.subList(1, words.size())), System.nanoTime());
    }

    static String text(byte[] bytes) {
        if (!Utf8.isWellFormed(bytes)) {
            throw Inputs.invalid(Inputs.quote(new String(bytes, UTF_8)) + " is not valid UTF-8");
        }
        return new String(bytes, UTF_8);
    }

    /** Null unless it reads or writes data. */
    @Nullable
    RedisVerb verb() {
        return RedisVerb.named(name);
    }

    long heapBytes() {
        return WORD_OVERHEAD_BYTES
                + arguments.stream()
                        .mapToLong(word -> (long) WORD_OVERHEAD_BYTES + word.length)
                        .sum();
    }

    int size() {
        return arguments.size();
    }

    byte[] bytes(int index) {
        require(index < size());
        return arguments.get(index);
    }

    String text(int index) {
        return text(bytes(index));
    }

    String keyword(int index) {
        return Ascii.toUpperCase(text(index));
    }

    long integer(int index) {
        Long number = integerOrNull(new String(bytes(index), UTF_8));
        if (number == null) {
            throw Inputs.invalid("value is not an integer or out of range");
        }
        return number;
    }

    /** Redis takes no plus sign and no leading zero. */
    static @Nullable Long integerOrNull(String text) {
        Long number = Longs.tryParse(text);
        return number != null && number.toString().equals(text) ? number : null;
    }

    /** At least one. */
    List<byte[]> from(int index) {
        require(index < size());
        return arguments.subList(index, size());
    }

    /** The only argument. */
    byte[] only() {
        require(size() == 1);
        return arguments.getFirst();
    }

    void requireSyntax(boolean right) {
        if (!right) {
            throw Inputs.invalid("syntax error");
        }
    }

    void require(boolean rightCount) {
        if (!rightCount) {
            throw Inputs.invalid("wrong number of arguments for '" + Ascii.toLowerCase(name) + "' command");
        }
    }
}
