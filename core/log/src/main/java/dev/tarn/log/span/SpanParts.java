package dev.tarn.log.span;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.base.Suppliers;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.protocol.batch.PutDictionary;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A span's dictionary as a reader has it. Nothing is unpacked until a value is asked for. Any thread may use it. */
public final class SpanParts {
    private final Supplier<PutDictionary> dictionary;

    SpanParts(List<byte[]> tagged) {
        dictionary = Suppliers.memoize(() -> new PutDictionary(
                tagged.stream().map(part -> parse(part).getPut().toByteArray()).toList()));
    }

    /** The record as its writer made it. Throws if it needs a dictionary and there is none, since a saved write may not be skipped. */
    public static byte[] asWritten(byte[] logged, @Nullable SpanParts parts) {
        SpanTag tag = SpanTag.of(ByteBuffer.wrap(logged));
        if (tag == null) {
            return logged;
        }
        if (!tag.isShrunk()) {
            return Arrays.copyOfRange(logged, SpanTag.BYTES, logged.length);
        }
        if (parts == null) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "A write came without its dictionary. The program that read it from the log is of an earlier release, so upgrade that");
        }
        StreamRecord put = parse(logged);
        byte[] value = parts.dictionary.get().restore(put.getPut().toByteArray());
        return put.toBuilder().setPut(unsafeWrap(value)).build().toByteArray();
    }

    private static StreamRecord parse(byte[] tagged) {
        try {
            return StreamRecord.parser().parseFrom(tagged, SpanTag.BYTES, tagged.length - SpanTag.BYTES);
        } catch (InvalidProtocolBufferException e) {
            throw new TarnException(ErrorCode.CORRUPT, "A record that a log node has tagged is malformed", e);
        }
    }
}
