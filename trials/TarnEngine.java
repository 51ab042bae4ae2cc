package dev.tarn.bench;

import com.google.protobuf.ByteString;
import dev.tarn.proto.BaseFeed;
import dev.tarn.proto.Manifest;
import dev.tarn.protocol.KeyHash;
import dev.tarn.protocol.batch.BlockBuilder;
import dev.tarn.protocol.get.GetReply.Outcome;
import dev.tarn.protocol.get.ReplyCodec;
import dev.tarn.protocol.get.RequestCodec;
import dev.tarn.store.Base;
import dev.tarn.store.FeedChunkBuilder;
import dev.tarn.store.LookupBatch;
import dev.tarn.store.StreamEntry;
import dev.tarn.store.StreamStore;
import io.netty.buffer.ByteBuf;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongFunction;

final class TarnEngine implements Engine {
    private final Base base;
    private final StreamStore stream;
    private final LookupBatch batch = new LookupBatch();

    TarnEngine(Path dir) {
        base = Base.open(dir.resolve("base"));
        stream = StreamStore.open(dir.resolve("stream"), StreamStore.DEFAULT_SEGMENT_BYTES);
    }

    @Override
    public void load(int keys, LongFunction<byte[]> values) {
        BlockBuilder blocks = new BlockBuilder(1);
        for (int number = 0; number < keys; number++) {
            blocks.add(Corpus.key(number), values.apply(number));
            if (blocks.size() >= BlockBuilder.TARGET_BYTES || number == keys - 1) {
                BaseFeed.Builder feed = BaseFeed.newBuilder().setTo(base.position() + 1);
                feed.addBlocksBuilder().setOffset(base.position()).setBlock(ByteString.copyFrom(blocks.finish()));
                base.append(base.position(), feed.build());
            }
        }
        var totals = blocks.totals().toManifest(base.position());
        base.seal(Manifest.newBuilder().addAttempts(1).addPartitions(totals).build(), 0);
        base.warm(Long.MAX_VALUE);
    }

    @Override
    public void put(List<byte[]> keys, List<byte[]> values) {
        long offset = stream.state().position();
        FeedChunkBuilder chunk = new FeedChunkBuilder(offset);
        for (int i = 0; i < keys.size(); i++) {
            chunk.add(new StreamEntry(keys.get(i), offset++, StreamEntry.Kind.PUT, values.get(i)));
        }
        stream.apply(chunk.finish(offset, 1, offset));
        stream.compact();
    }

    @Override
    public void answer(RequestCodec request, ByteBuf out) {
        batch.clear();
        byte[] keys = request.keyBytes();
        for (int i = 0; i < request.count(); i++) {
            int start = request.keyOffset(i);
            int length = request.keyLength(i);
            batch.add(keys, start, length, KeyHash.of(keys, start, length), stream, base, 0);
        }
        batch.run();
        for (int i = 0; i < request.count(); i++) {
            if (batch.read(i) != LookupBatch.Result.FOUND) {
                throw new IllegalStateException("A key is missing");
            }
            ReplyCodec.writeAnswerHead(out, Outcome.FOUND, 0, batch.valueLength());
            out.writeBytes(batch.buffer(), batch.valueStart(), batch.valueLength());
        }
    }

    @Override
    public void close() {
        base.close();
        stream.close();
    }
}
