package dev.tarn.gateway.redis;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.tarn.gateway.connection.ReplyBuffer;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.Json;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Encodes replies in RESP2 or RESP3. Strings and byte arrays go as bulk strings, and the rest as what they are. */
final class Resp {
    static final Line OK = new Line("+OK");
    static final Line WRONG_TYPE = new Line("-WRONGTYPE Operation against a key holding the wrong kind of value");
    static final Object NULL = new Object();

    private static final byte[] CRLF = {'\r', '\n'};

    /** A status or an error, with its first character. */
    record Line(String text) {}

    /** A list of lists of two, which RESP2 has as one flat list. */
    record Pairs(List<? extends List<?>> pairs) {}

    private final ReplyBuffer out;
    private final boolean resp3;

    Resp(ReplyBuffer out, boolean resp3) {
        this.out = out;
        this.resp3 = resp3;
    }

    void write(@Nullable Object reply) {
        switch (Objects.requireNonNullElse(reply, NULL)) {
            case byte[] bytes -> bulk(bytes);
            case String text -> bulk(text.getBytes(UTF_8));
            case Json.Content json -> bulk(json);
            case Line line -> line(line.text());
            case Float number when resp3 -> line("," + floatText(number));
            case Float number -> write(floatText(number));
            case Number integer -> line(":" + integer);
            case TarnException failure -> line(errorText(failure));
            case Pairs nested when resp3 -> write(nested.pairs());
            case Pairs flat -> {
                line("*" + 2 * flat.pairs().size());
                flat.pairs().forEach(pair -> pair.forEach(this::write));
            }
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
        out.checkRoom(bytes.length);
        line("$" + bytes.length);
        line(bytes);
    }

    /** Its length comes first, and is known only once it is rendered. */
    private void bulk(Json.Content json) {
        ReplyBuffer text = out.rest();
        try {
            Json.write(json, text);
            line("$" + text.size());
            text.moveTo(out);
            out.append(CRLF, 0, CRLF.length);
        } finally {
            text.truncate(0);
        }
    }

    private void line(String text) {
        line(text.getBytes(UTF_8));
    }

    private void line(byte[] bytes) {
        out.append(bytes, 0, bytes.length);
        out.append(CRLF, 0, CRLF.length);
    }

    private static String errorText(TarnException failure) {
        String prefix = switch (failure.code()) {
            case INVALID -> "ERR";
            case UNAUTHENTICATED -> "NOAUTH";
            case FORBIDDEN -> "NOPERM";
            default -> failure.code().name();
        };
        return "-" + prefix + " " + failure.getMessage().replaceAll("[\r\n]+", " ");
    }

    private static String floatText(Float number) {
        return number.toString().replace("Infinity", "inf").replace("NaN", "nan");
    }
}
