package dev.tarn.gateway.connection;

import static java.util.Objects.requireNonNullElse;

import dev.tarn.client.Write;
import dev.tarn.proto.Dataset;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the writes of one turn in the connection's {@link ReplyRoom}, since defaults can make rows thousands of times the size
 * of their input. All are encoded before any is sent, so that a turn which finds no room can wait and begin again. Thread-safe.
 */
public final class WriteEncodings {
    public interface Encoder {
        /** It passes each write through {@code counted} before it makes the next. */
        List<Write> encode(DatasetCodec codec, UnaryOperator<Write> counted);
    }

    private final ReplyRoom room;
    private final Map<Encoder, Long> sizes = new HashMap<>();
    private long bytes;

    public WriteEncodings(ReplyRoom room) {
        this.room = room;
    }

    /** Call it within {@link ReplyRoom#run}. The result encodes again only if the dataset has changed, or the input was refused. */
    public Function<DatasetCodec, List<Write>> prepare(Dataset known, Encoder encoder) {
        DatasetCodec expected = DatasetCodec.of(known);
        AtomicReference<@Nullable List<Write>> ready = new AtomicReference<>();
        try {
            ready.set(known.getId() == 0 ? null : encode(expected, encoder));
        } catch (TarnException mayFitANewerState) {
            ReplyRoom.passOnShortage(mayFitANewerState);
        }
        return codec -> {
            List<Write> writes = ready.getAndSet(null);
            return writes != null && codec.equals(expected) ? writes : encode(codec, encoder);
        };
    }

    private synchronized List<Write> encode(DatasetCodec codec, Encoder encoder) {
        long maxBytes = GatewayLimits.DEFAULT.requestBytes();
        bytes -= requireNonNullElse(sizes.remove(encoder), 0L);
        Write.Room request = new Write.Room(maxBytes);
        List<Write> writes = encoder.encode(codec, write -> {
            request.take(write);
            if (bytes + request.bytes() > maxBytes) {
                throw BufferBudget.noRoom();
            }
            room.reserveSoFar(bytes + request.bytes());
            return write;
        });
        sizes.put(encoder, request.bytes());
        bytes += request.bytes();
        return writes;
    }
}
