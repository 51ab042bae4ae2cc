package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes replies in RESP2 or RESP3. Strings and byte arrays go as bulk strings, and the rest as what they are. */
final class Resp {
    static final Line OK = new Line("+OK");
    static final Object NULL = new Object();

    /** A status or an error, with its first character. */
    record Line(String text) {}

    private Resp() {}

    static void write(@Nullable Object reply, boolean resp3, ByteBuf out) {
        switch (Objects.requireNonNullElse(reply, NULL)) {
            case byte[] bytes ->
                line("$" + bytes.length, out).writeBytes(bytes).writeByte('\r').writeByte('\n');
            case String text -> write(text.getBytes(UTF_8), resp3, out);
            case Line line -> line(line.text(), out);
            case Float number when resp3 -> line("," + floatText(number), out);
            case Float number -> write(floatText(number), false, out);
            case Number integer -> line(":" + integer, out);
            case TarnException failure -> line(errorText(failure), out);
            case List<?> items -> {
                line("*" + items.size(), out);
                items.forEach(item -> write(item, resp3, out));
            }
            case Map<?, ?> map -> {
                line(resp3 ? "%" + map.size() : "*" + 2 * map.size(), out);
                map.forEach((key, value) -> {
                    write(key, resp3, out);
                    write(value, resp3, out);
                });
            }
            default -> line(resp3 ? "_" : "$-1", out);
        }
    }

    private static String errorText(TarnException failure) {
        String prefix =
                failure.code() == ErrorCode.INVALID ? "ERR" : failure.code().name();
        return "-" + prefix + " " + failure.getMessage().replaceAll("[\r\n]+", " ");
    }

    private static String floatText(Float number) {
        return number.toString().replace("Infinity", "inf").replace("NaN", "nan");
    }

    private static ByteBuf line(String text, ByteBuf out) {
        out.writeCharSequence(text, UTF_8);
        return out.writeByte('\r').writeByte('\n');
    }
}
