package dev.tarn.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.Limits;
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

    private final ByteBuf out;
    private final boolean resp3;
    private final int maxBytes;

    Resp(ByteBuf out, boolean resp3, int maxBytes) {
        this.out = out;
        this.resp3 = resp3;
        this.maxBytes = maxBytes;
    }

    void write(@Nullable Object reply) {
        switch (Objects.requireNonNullElse(reply, NULL)) {
            case byte[] bytes -> bulk(bytes);
            case String text -> bulk(text.getBytes(UTF_8));
            case Line line -> line(line.text());
            case Float number when resp3 -> line("," + floatText(number));
            case Float number -> write(floatText(number));
            case Number integer -> line(":" + integer);
            case TarnException failure -> line(errorText(failure));
            case List<?> items -> {
                line("*" + items.size());
                items.forEach(this::write);
            }
            case Map<?, ?> map -> {
                line(resp3 ? "%" + map.size() : "*" + 2 * map.size());
                map.forEach((key, value) -> {
                    write(key);
                    write(value);
                });
            }
            default -> line(resp3 ? "_" : "$-1");
        }
    }

    private void bulk(byte[] bytes) {
        Limits.check("The reply's size in bytes so far", (long) out.readableBytes() + bytes.length, maxBytes);
        line("$" + bytes.length);
        out.writeBytes(bytes);
        line("");
    }

    private void line(String text) {
        out.writeCharSequence(text, UTF_8);
        out.writeByte('\r').writeByte('\n');
    }

    private static String errorText(TarnException failure) {
        String prefix =
                failure.code() == ErrorCode.INVALID ? "ERR" : failure.code().name();
        return "-" + prefix + " " + failure.getMessage().replaceAll("[\r\n]+", " ");
    }

    private static String floatText(Float number) {
        return number.toString().replace("Infinity", "inf").replace("NaN", "nan");
    }
}
