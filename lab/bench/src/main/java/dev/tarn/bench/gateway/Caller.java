package dev.tarn.bench.gateway;

import static dev.tarn.bench.gateway.GatewayBench.FIELD;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.stream.Collectors.joining;

import com.google.common.io.ByteStreams;
import dev.tarn.bench.gateway.GatewayBench.Call;
import dev.tarn.protocol.config.NodeConfig;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * A bare connection to a gateway, so that what is timed is the gateway and not a client library. It reads each answer
 * to its end, and counts the bytes of its values without parsing them.
 */
final class Caller implements Closeable {
    private static final String CONTENT_LENGTH = "content-length:";

    private final Socket socket;
    private final InputStream in;
    private final byte[] scratch = new byte[256 << 10];

    Caller(NodeConfig gateway, int port) throws IOException {
        socket = new Socket(gateway.host(), port);
        socket.setTcpNoDelay(true);
        in = new BufferedInputStream(socket.getInputStream(), 64 << 10);
    }

    long http(Call call, String dataset, List<String> keys) throws IOException {
        return discard(sendOverHttp(httpRequest(call, dataset, keys)));
    }

    /** The answer must fit the scratch buffer, and end with these values. */
    void expectOverHttp(byte[] request, List<byte[]> values) throws IOException {
        int end = (int) discard(sendOverHttp(request)) - "]}".length();
        for (byte[] value : values.reversed()) {
            requireInScratch(value, end - value.length, end);
            end -= value.length + ",".length();
        }
    }

    void expectOverRedis(byte[] request, List<byte[]> values) throws IOException {
        send(request);
        expect("*" + values.size());
        for (byte[] value : values) {
            requireInScratch(value, 0, (int) discardString());
        }
    }

    void set(String key, byte[] value) throws IOException {
        send(command("SET", key, new String(value, ISO_8859_1)).getBytes(ISO_8859_1));
        expect("+OK");
    }

    private void requireInScratch(byte[] value, int start, int end) throws IOException {
        if (start < 0 || !Arrays.equals(value, 0, value.length, scratch, start, end)) {
            throw new IOException("An answer has a wrong value");
        }
    }

    static byte[] httpRequest(Call call, String dataset, List<String> keys) {
        String keyArray = keys.stream().collect(joining("\",\"", "[\"", "\"]"));
        String body = switch (call) {
            case GET -> "{\"keys\":" + keyArray + "}";
            case SELECT -> "{\"keys\":" + keyArray + ",\"fields\":[\"" + FIELD + "\"]}";
            case SET ->
                keys.stream()
                        .map(key -> "{\"key\":\"" + key + "\",\"set\":{\"" + FIELD + "\":2}}")
                        .collect(joining(",", "{\"writes\":[", "]}"));
        };
        return ("POST /v1/datasets/" + dataset + (call == Call.SET ? "/write" : "/get")
                        + " HTTP/1.1\r\nhost: localhost\r\n" + CONTENT_LENGTH + body.length() + "\r\n\r\n" + body)
                .getBytes(US_ASCII);
    }

    /** Returns the length of the answer's body. */
    private int sendOverHttp(byte[] request) throws IOException {
        send(request);
        expect("HTTP/1.1 200");
        int length = 0;
        for (String header = readLine(); !header.isEmpty(); header = readLine()) {
            if (header.toLowerCase(Locale.ROOT).startsWith(CONTENT_LENGTH)) {
                length = Integer.parseInt(
                        header.substring(CONTENT_LENGTH.length()).trim());
            }
        }
        return length;
    }

    /** A field's commands are pipelined, one for each key. */
    static byte[] redisRequest(Call call, String dataset, List<String> keys) {
        List<String> names = keys.stream().map(key -> dataset + ":" + key).toList();
        String commands = switch (call) {
            case GET -> command(Stream.concat(Stream.of("MGET"), names.stream()).toArray(String[]::new));
            case SELECT ->
                names.stream().map(name -> command("HGET", name, FIELD)).collect(joining());
            case SET ->
                names.stream().map(name -> command("HSET", name, FIELD, "2")).collect(joining());
        };
        return commands.getBytes(US_ASCII);
    }

    long redis(Call call, String dataset, List<String> keys) throws IOException {
        send(redisRequest(call, dataset, keys));
        long bytes = 0;
        for (int left = call == Call.GET ? Integer.parseInt(expect("*")) : keys.size(); left > 0; left--) {
            bytes += call == Call.SET ? expect(":").length() : discardString();
        }
        return bytes;
    }

    private static String command(String... words) {
        StringBuilder command = new StringBuilder("*" + words.length + "\r\n");
        for (String word : words) {
            command.append('$')
                    .append(word.length())
                    .append("\r\n")
                    .append(word)
                    .append("\r\n");
        }
        return command.toString();
    }

    private long discardString() throws IOException {
        int length = Integer.parseInt(expect("$"));
        return length < 0 ? 0 : discard(length + 2) - 2;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }

    private void send(byte[] request) throws IOException {
        socket.getOutputStream().write(request);
    }

    /** The rest of a line. */
    private String expect(String start) throws IOException {
        String line = readLine();
        if (!line.startsWith(start)) {
            throw new IOException("The gateway answered: " + line);
        }
        return line.substring(start.length());
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                throw new IOException("The gateway closed the connection");
            }
            line.append((char) next);
        }
        return line.toString().stripTrailing();
    }

    private long discard(int length) throws IOException {
        for (int left = length; left > 0; left -= scratch.length) {
            ByteStreams.readFully(in, scratch, 0, Math.min(left, scratch.length));
        }
        return length;
    }
}
