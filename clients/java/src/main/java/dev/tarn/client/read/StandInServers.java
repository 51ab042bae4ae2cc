package dev.tarn.client.read;

import dev.tarn.proto.Call;
import dev.tarn.proto.Reply;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.EntryLayout;
import dev.tarn.protocol.get.GetReply;
import dev.tarn.protocol.get.GetRequest;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.protocol.runtime.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Answers every key with zeros, through the real codecs and buffers. For rehearsing at no cost to a server or a quota. */
final class StandInServers implements Transport {
    private static final byte[] VALUE = new byte[1024];

    @Override
    public CompletableFuture<GetReply> get(String address, GetRequest request, long timeoutMs) {
        ByteBuf wire = ByteBufAllocator.DEFAULT.directBuffer();
        try {
            RequestCodec.write(request, wire);
            writeReply(request, wire.clear());
            return CompletableFuture.completedFuture(ReplyCodec.read(wire, request));
        } finally {
            wire.release();
        }
    }

    private static void writeReply(GetRequest request, ByteBuf out) {
        byte[][] entries =
                Arrays.stream(request.keys()).map(StandInServers::entry).toArray(byte[][]::new);
        int entryBytes = Arrays.stream(entries).mapToInt(entry -> entry.length).sum();
        ReplyCodec.writeHeader(out, request.version(), 0, entries.length, entryBytes);
        for (byte[] entry : entries) {
            out.writeBytes(entry);
        }
        for (byte[] entry : entries) {
            ReplyCodec.writeEntryHead(out, entry.length, EntryLayout.BASE.headerBytes(), 0);
        }
    }

    private static byte[] entry(byte[] key) {
        byte[] entry = new byte[EntryLayout.BASE.sizeOf(key.length, VALUE.length)];
        EntryLayout.BASE.write(entry, 0, key, VALUE);
        return entry;
    }

    @Override
    public CompletableFuture<Reply> call(String address, Call call, long timeoutMs) {
        return CompletableFuture.failedFuture(new TarnException(ErrorCode.UNAVAILABLE, "This is only a rehearsal"));
    }
}
