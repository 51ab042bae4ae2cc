package dev.tarn.push.write;

import com.fasterxml.jackson.databind.JsonNode;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import dev.tarn.records.Row;
import dev.tarn.records.Typed;
import dev.tarn.records.Types;
import dev.tarn.records.Untyped;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Reads the cells of {@link Row#columns} that steer a write, and so go into no field as they are. */
final class Cells {
    private Cells() {}

    static boolean isNull(@Nullable Object cell) {
        return cell == null || (cell instanceof JsonNode node ? node.isNull() : plain(cell) == null);
    }

    static boolean areEqual(Object one, Object other) {
        return (one instanceof Typed first && other instanceof Typed second)
                ? Types.nonNull(first.type()).equals(Types.nonNull(second.type()))
                        && Objects.equals(first.value(), second.value())
                : one.equals(other);
    }

    /** Text or an integer. */
    static String id(String column, Object cell) {
        Object value = plain(cell);
        if (value instanceof JsonNode node && (node.isTextual() || node.isIntegralNumber())) {
            return node.asText();
        }
        if (value instanceof CharSequence || value instanceof Long || value instanceof Integer) {
            return value.toString();
        }
        throw new TarnException(ErrorCode.INVALID, "the id in '" + column + "' must be text or an integer");
    }

    static boolean isTrue(String column, @Nullable Object cell) {
        Boolean flag = flag(cell);
        if (flag == null) {
            throw new TarnException(ErrorCode.INVALID, "'" + column + "' must be true or false");
        }
        return flag;
    }

    /** Null if the cell is neither true nor false. A missing value is false. */
    static @Nullable Boolean flag(@Nullable Object cell) {
        if (cell == null || isNull(cell)) {
            return false;
        }
        String text = plain(cell) instanceof JsonNode node ? node.asText() : String.valueOf(plain(cell));
        return switch (text.strip().toLowerCase(Locale.ROOT)) {
            case "true", "t", "1" -> true;
            case "false", "f", "0" -> false;
            default -> null;
        };
    }

    /** The items to append to a list of the given type. A cell holds several, or just one. */
    static Object items(Object cell, Schema list) {
        if (cell instanceof Typed typed && depth(typed.type()) < depth(list)) {
            return new Typed(Schema.createArray(typed.type()), Collections.singletonList(typed.value()));
        }
        return cell instanceof Typed || !isOne(cell, list) ? cell : List.of(cell);
    }

    private static boolean isOne(Object cell, Schema list) {
        if (cell instanceof Untyped text && text.textValue().startsWith("[")) {
            return isOne(Json.parse(text.textValue()), list);
        }
        return !(cell instanceof JsonNode node && node.isArray()) || (!node.isEmpty() && depth(node) < depth(list));
    }

    private static @Nullable Object plain(Object cell) {
        return cell instanceof Typed typed ? typed.value() : cell;
    }

    private static int depth(Schema type) {
        Schema plain = Types.nonNull(type);
        return plain.getType() == Schema.Type.ARRAY ? 1 + depth(plain.getElementType()) : 0;
    }

    private static int depth(JsonNode value) {
        return value.isArray() ? 1 + depth(value.path(0)) : 0;
    }
}
