package dev.tarn.bench.peers;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PeerConnectionTest {
    private static List<byte[]> words(String... words) {
        return Stream.of(words)
                .map(word -> word.getBytes(StandardCharsets.US_ASCII))
                .toList();
    }

    /** Returns what the connection sent, and gives it the reply one byte at a time. */
    private static String exchange(EmbeddedChannel channel, String reply) {
        channel.runPendingTasks();
        StringBuilder sent = new StringBuilder();
        for (ByteBuf part = channel.readOutbound(); part != null; part = channel.readOutbound()) {
            sent.append(part.toString(StandardCharsets.US_ASCII));
            part.release();
        }
        reply.chars().forEach(next -> channel.writeInbound(Unpooled.buffer().writeByte(next)));
        return sent.toString();
    }

    @Test
    void memcachedRepliesMayComeInAnyPieces() {
        PeerConnection connection = new MemcachedConnection();
        EmbeddedChannel channel = new EmbeddedChannel(connection);
        var stored = connection.set(words("a", "END\r\n", "b", "V"));
        var values = connection.get(words("a", "b"));
        var refused = connection.set(words("c", "x"));

        String sent = exchange(
                channel,
                "STORED\r\nSTORED\r\nVALUE a 0 5\r\nEND\r\n\r\nVALUE b 0 1\r\nV\r\nEND\r\nSERVER_ERROR full\r\n");

        assertThat(sent).isEqualTo("set a 0 0 5\r\nEND\r\n\r\nset b 0 0 1\r\nV\r\nget a b\r\nset c 0 0 1\r\nx\r\n");
        assertThat(stored).isCompleted();
        assertThat(List.of(values.resultNow())).containsExactlyElementsOf(words("END\r\n", "V"));
        assertThat(refused.exceptionNow()).hasStackTraceContaining("SERVER_ERROR full");
    }

    @Test
    void valkeyIsAskedForNoMoreThanItsLimitAtOnce() {
        PeerConnection connection = new ValkeyConnection(2, null);
        EmbeddedChannel channel = new EmbeddedChannel(connection);
        var first = connection.get(words("a", "b"));
        var second = connection.get(words("c"));

        assertThat(exchange(channel, "*2\r\n$1\r\n1\r\n$2\r\n\r\n\r\n"))
                .isEqualTo("*3\r\n$4\r\nMGET\r\n$1\r\na\r\n$1\r\nb\r\n");
        assertThat(exchange(channel, "*1\r\n$-1\r\n")).isEqualTo("*2\r\n$4\r\nMGET\r\n$1\r\nc\r\n");
        assertThat(List.of(first.resultNow())).containsExactlyElementsOf(words("1", "\r\n"));
        assertThat(second.resultNow()[0]).isNull();
    }

    @Test
    void everyShardHasAsManyCopiesAsTheOthers() {
        assertThat(IntStream.of(1, 4, 6, 12).map(PeerTarget::copiesOn)).containsExactly(1, 4, 3, 3);
    }
}
