package dev.tarn.gateway.redis;

import dev.tarn.gateway.connection.Inputs;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Redis's reads of a part of one string. Each takes the value that GET would return, or null for an absent key. */
final class RedisStrings {
    private static final long MOST_BITS = 1L << 32;
    private static final byte[] EMPTY = {};

    /** Both ends count. It is empty if the last is before the first. */
    private record Range(long first, long last) {
        /** A negative place counts from the end, and one outside moves to the nearest. */
        static Range of(long first, long last, long length) {
            return new Range(
                    Math.max(0, first < 0 ? length + first : first),
                    Math.min(length - 1, Math.max(0, last < 0 ? length + last : last)));
        }

        static Range ofBits(long first, long last, boolean inBits, byte[] value) {
            Range range = of(first, last, inBits ? 8L * value.length : value.length);
            return inBits || range.isEmpty() ? range : new Range(8 * range.first, 8 * range.last + 7);
        }

        boolean isEmpty() {
            return last < first;
        }
    }

    private RedisStrings() {}

    static Function<byte @Nullable [], Object> parse(RedisCommand command) {
        return switch (command.name()) {
            case "STRLEN" -> value -> orEmpty(value).length;
            case "GETRANGE", "SUBSTR" -> getRange(command.integer(1), command.integer(2));
            case "GETBIT" -> {
                long offset = bitOffset(command.text(1), 0);
                yield value -> bit(orEmpty(value), offset);
            }
            case "BITCOUNT" -> bitCount(command);
            case "BITPOS" -> bitPosition(command);
            default -> bitFields(command);
        };
    }

    private static Function<byte @Nullable [], Object> getRange(long first, long last) {
        return value -> {
            Range range = Range.of(first, last, orEmpty(value).length);
            return range.isEmpty() || isReversed(first, last)
                    ? EMPTY
                    : Arrays.copyOfRange(orEmpty(value), (int) range.first(), (int) range.last() + 1);
        };
    }

    /** BITCOUNT key [first [last [BYTE|BIT]]] */
    private static Function<byte @Nullable [], Object> bitCount(RedisCommand command) {
        command.requireSyntax(command.size() <= 4);
        long first = command.size() > 1 ? command.integer(1) : 0;
        long last = command.size() > 2 ? command.integer(2) : -1;
        boolean inBits = inBits(command, 3);
        return found -> {
            byte[] value = orEmpty(found);
            Range range = Range.ofBits(first, last, inBits, value);
            long ones = 0;
            for (long at = range.first(); at <= range.last() && !isReversed(first, last); at = (at | 7) + 1) {
                ones += Integer.bitCount(value[(int) (at >> 3)] & mask(at, range));
            }
            return ones;
        };
    }

    /** BITPOS key bit [first [last [BYTE|BIT]]] */
    private static Function<byte @Nullable [], Object> bitPosition(RedisCommand command) {
        long wanted = command.integer(1);
        if (wanted != 0 && wanted != 1) {
            throw Inputs.invalid("The bit argument must be 1 or 0.");
        }
        command.requireSyntax(command.size() <= 5);
        long first = command.size() > 2 ? command.integer(2) : 0;
        boolean inBits = inBits(command, 4);
        boolean hasLast = command.size() > 3;
        long last = hasLast ? command.integer(3) : -1;
        return value -> {
            if (value == null) {
                return -wanted;
            }
            Range range = Range.ofBits(first, last, inBits, value);
            for (long at = range.first(); at <= range.last(); at = (at | 7) + 1) {
                int matches = (wanted == 1 ? value[(int) (at >> 3)] : ~value[(int) (at >> 3)]) & mask(at, range);
                if (matches != 0) {
                    return (at & ~7L) + Integer.numberOfLeadingZeros(matches << 24);
                }
            }
            // Zeros are taken to follow the string.
            return wanted == 0 && !hasLast && !range.isEmpty() ? range.last() + 1 : -1;
        };
    }

    /** BITFIELD_RO key [GET type offset]... */
    private static Function<byte @Nullable [], Object> bitFields(RedisCommand command) {
        List<ToLongFunction<byte[]>> fields = new ArrayList<>();
        for (int i = 1; i < command.size(); i += 3) {
            if (!command.keyword(i).equals("GET")) {
                throw Inputs.invalid("BITFIELD_RO only supports the GET subcommand");
            }
            command.requireSyntax(i + 2 < command.size());
            String type = command.text(i + 1);
            if (!type.matches("i([1-9]|[1-5][0-9]|6[0-4])|u([1-9]|[1-5][0-9]|6[0-3])")) {
                throw Inputs.invalid(
                        "Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.");
            }
            int width = Integer.parseInt(type.substring(1));
            long offset = bitOffset(command.text(i + 2), width);
            fields.add(value -> {
                long number = type.startsWith("i") ? -bit(value, offset) : 0;
                for (int place = 0; place < width; place++) {
                    number = number << 1 | bit(value, offset + place);
                }
                return number;
            });
        }
        return value ->
                fields.stream().map(field -> field.applyAsLong(orEmpty(value))).toList();
    }

    /** With a width, "#2" is the third field of that many bits. */
    private static long bitOffset(String text, int width) {
        boolean inFields = width > 0 && text.startsWith("#");
        Long number = RedisCommand.integerOrNull(inFields ? text.substring(1) : text);
        int unit = inFields ? width : 1;
        if (number == null || number < 0 || number >= Math.ceilDiv(MOST_BITS, unit)) {
            throw Inputs.invalid("bit offset is not an integer or out of range");
        }
        return number * unit;
    }

    private static boolean inBits(RedisCommand command, int index) {
        String unit = index < command.size() ? command.keyword(index) : "BYTE";
        command.requireSyntax(unit.equals("BYTE") || unit.equals("BIT"));
        return unit.equals("BIT");
    }

    /** Such a range is empty, even where both ends would move to the first place. */
    private static boolean isReversed(long first, long last) {
        return first < 0 && last < first;
    }

    /** The bits of the range from this one to the end of its byte. The first bit of a byte is its highest. */
    private static int mask(long at, Range range) {
        int beyond = (int) Math.max(0, (at | 7) - range.last());
        return (0xff >> (at & 7)) & (0xff << beyond);
    }

    private static int bit(byte[] value, long offset) {
        return offset >> 3 < value.length ? (value[(int) (offset >> 3)] >> (7 - (offset & 7))) & 1 : 0;
    }

    private static byte[] orEmpty(byte @Nullable [] value) {
        return value == null ? EMPTY : value;
    }
}
