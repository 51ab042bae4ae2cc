package dev.tarn.bench;

import dev.tarn.protocol.get.RequestCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.LongFunction;

/** One partition's local store. One thread reads while another writes. */
interface Engine extends AutoCloseable {
    void load(int keys, LongFunction<byte[]> values) throws Exception;

    void put(List<byte[]> keys, List<byte[]> values) throws Exception;

    /** Writes each key's answer as a server would. All keys are present. */
    void answer(RequestCodec request, ByteBuf out) throws Exception;

    /** Waits for the compaction that the puts have caused. */
    default void settle() throws Exception {}
}
