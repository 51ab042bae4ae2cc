package dev.tarn.gateway.redis;

import static dev.tarn.gateway.connection.Inputs.invalid;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.primitives.Ints;
import dev.tarn.gateway.connection.Inputs;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.TarnException;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Splits a Redis client's bytes into commands: arrays of bulk strings, or inline. No length is trusted with memory. */
final class RespDecoder extends ByteToMessageDecoder {
    private static final int MAX_LINE_BYTES = 64 << 10;
    private static final int MAX_ARGUMENTS = 2 * Limits.KEYS_PER_REQUEST + 2;
    private static final Pattern HTTP_REQUEST = Pattern.compile(" HTTP/[0-9.]+$");
    private static final Pattern WORD =
            Pattern.compile("\\G\\s*+(?:\"((?:[^\"\\\\]++|\\\\.)*+)\"|'((?:\\\\'|[^'])*+)'|([^\\s\"']\\S*+))(?=\\s|$)");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(x\\p{XDigit}{2}|.)");

    private final long maxCommandBytes;
    private final Consumer<RedisCommand> commands;
    private final Consumer<TarnException> refusals;

    private List<byte[]> arguments = new ArrayList<>();
    private int argumentsLeft;
    private int bulkBytes = -1;
    private long commandBytes;
    private boolean failed;

    RespDecoder(long maxCommandBytes, Consumer<RedisCommand> commands, Consumer<TarnException> refusals) {
        this.maxCommandBytes = maxCommandBytes;
        this.commands = commands;
        this.refusals = refusals;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> unused) {
        try {
            if (failed) {
                in.skipBytes(in.readableBytes());
            } else if (bulkBytes >= 0) {
                readBulk(in);
            } else {
                String line = readLine(in);
                if (line != null) {
                    take(line);
                }
            }
        } catch (TarnException e) {
            failed = true;
            refusals.accept(e);
        }
    }

    private void take(String line) {
        if (argumentsLeft > 0) {
            if (!line.startsWith("$")) {
                throw invalid("Protocol error: expected '$', got " + Inputs.quote(line));
            }
            bulkBytes = length(line);
            commandBytes += bulkBytes;
            Limits.check("The command's size in bytes", commandBytes, maxCommandBytes);
        } else if (line.startsWith("*")) {
            argumentsLeft = length(line);
            Limits.check("The number of arguments", argumentsLeft, MAX_ARGUMENTS);
        } else if (HTTP_REQUEST.matcher(line).find()) {
            // A web page could otherwise put commands in the body of a POST.
            throw invalid("Protocol error: this port speaks the Redis protocol, not HTTP");
        } else if (!line.isBlank()) {
            splitInline(line);
        }
    }

    private void readBulk(ByteBuf in) {
        if (in.readableBytes() < bulkBytes + 2) {
            return;
        }
        byte[] argument = new byte[bulkBytes];
        in.readBytes(argument);
        if (in.readByte() != '\r' || in.readByte() != '\n') {
            throw invalid("Protocol error: an argument is longer than its length");
        }
        arguments.add(argument);
        bulkBytes = -1;
        if (--argumentsLeft == 0) {
            finish();
        }
    }

    private void splitInline(String line) {
        Matcher word = WORD.matcher(line);
        int end = 0;
        for (; word.find(); end = word.end()) {
            arguments.add(unquote(word).getBytes(ISO_8859_1));
        }
        if (arguments.isEmpty() || !line.substring(end).isBlank()) {
            throw invalid("Protocol error: unbalanced quotes in request");
        }
        finish();
    }

    private static String unquote(Matcher word) {
        if (word.group(1) != null) {
            return ESCAPE.matcher(word.group(1))
                    .replaceAll(escape -> Matcher.quoteReplacement(unescape(escape.group(1))));
        }
        return word.group(2) != null ? word.group(2).replace("\\'", "'") : word.group(3);
    }

    /** What follows a backslash between double quotes, read as Redis reads it. */
    private static String unescape(String code) {
        return switch (code) {
            case "n" -> "\n";
            case "r" -> "\r";
            case "t" -> "\t";
            case "b" -> "\b";
            case "a" -> "\007";
            default -> code.length() == 1 ? code : Character.toString(Integer.parseInt(code.substring(1), 16));
        };
    }

    private void finish() {
        commands.accept(RedisCommand.of(arguments));
        arguments = new ArrayList<>();
        commandBytes = 0;
    }

    private static @Nullable String readLine(ByteBuf in) {
        int length = in.bytesBefore((byte) '\n');
        Limits.check("A line's size in bytes", length < 0 ? in.readableBytes() : length, MAX_LINE_BYTES);
        if (length < 0) {
            return null;
        }
        boolean crlf = length > 0 && in.getByte(in.readerIndex() + length - 1) == '\r';
        String line = in.toString(in.readerIndex(), crlf ? length - 1 : length, ISO_8859_1);
        in.skipBytes(length + 1);
        return line;
    }

    private static int length(String line) {
        Integer length = Ints.tryParse(line.substring(1));
        if (length == null || length < 0) {
            throw invalid("Protocol error: invalid length " + Inputs.quote(line));
        }
        return length;
    }
}
