package dev.tarn.protocol.batch;

import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdDictCompress;
import com.github.luben.zstd.ZstdDictDecompress;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lends zstd's native contexts, since making one takes several times as long as unpacking 1 KB. Any thread may call it. A kept
 * context keeps its last dictionary, so that a run of values of one push changes no setting. See journal/zstd-contexts.md.
 */
final class ZstdContexts {
    private static final int KEPT = Math.min(2 * Runtime.getRuntime().availableProcessors(), 32);

    private static final Pool<Packer> PACKERS = new Pool<>(KEPT, Packer::new, packer -> packer.context.close());
    private static final Pool<Unpacker> UNPACKERS =
            new Pool<>(KEPT, Unpacker::new, unpacker -> unpacker.context.close());

    private static final class Packer {
        final ZstdCompressCtx context = new ZstdCompressCtx();
        int level;

        @Nullable
        ZstdDictCompress dictionary;
    }

    private static final class Unpacker {
        final ZstdDecompressCtx context = new ZstdDecompressCtx();

        @Nullable
        ZstdDictDecompress dictionary;
    }

    private ZstdContexts() {}

    /** The action may make one-step calls only, and must change no setting. */
    static <R> R packing(int level, @Nullable ZstdDictCompress dictionary, Function<ZstdCompressCtx, R> action) {
        return PACKERS.lend(packer -> {
            if (packer.level != level || !Objects.equals(packer.dictionary, dictionary)) {
                // Older releases of zstd-jni, which applications may bring, can't load a null dictionary.
                packer.context.reset();
                packer.context.setLevel(level);
                if (dictionary != null) {
                    packer.context.loadDict(dictionary);
                }
                packer.level = level;
                packer.dictionary = dictionary;
            }
            return action.apply(packer.context);
        });
    }

    /** Leaves no context with the dictionary, since one that is in use can't be closed. */
    static <R> R packingOnce(int level, ZstdDictCompress dictionary, Function<ZstdCompressCtx, R> action) {
        return packing(level, null, context -> {
            R result = action.apply(context.loadDict(dictionary));
            context.reset();
            context.setLevel(level);
            return result;
        });
    }

    /** The action may make one-step calls only, and must change no setting. */
    static <R> R unpacking(@Nullable ZstdDictDecompress dictionary, Function<ZstdDecompressCtx, R> action) {
        return UNPACKERS.lend(unpacker -> {
            if (!Objects.equals(unpacker.dictionary, dictionary)) {
                unpacker.context.reset();
                if (dictionary != null) {
                    unpacker.context.loadDict(dictionary);
                }
                unpacker.dictionary = dictionary;
            }
            return action.apply(unpacker.context);
        });
    }

    /** Copies the dictionary for this one action, which leaves no native memory for anyone to free. */
    static <R> R unpackingOnce(byte[] dictionary, Function<ZstdDecompressCtx, R> action) {
        return unpacking(null, context -> {
            R result = action.apply(context.loadDict(dictionary));
            context.reset();
            return result;
        });
    }
}
