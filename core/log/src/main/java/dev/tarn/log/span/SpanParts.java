package dev.tarn.log.span;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.common.base.Suppliers;
import com.google.protobuf.CodedInputStream;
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

    /** A record as its writer made it, with the value of its put if restoring the record took that. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Written(byte[] record, byte @Nullable [] unpackedPut) {}

    /** The record as its writer made it. Throws if it needs a dictionary and there is none, since a saved write may not be skipped. */
    public static Written asWritten(byte[] logged, @Nullable SpanParts parts) {
        SpanTag tag = SpanTag.of(ByteBuffer.wrap(logged));
        if (tag == null) {
            return new Written(logged, null);
        }
        if (!tag.isShrunk()) {
            return new Written(Arrays.copyOfRange(logged, SpanTag.BYTES, logged.length), null);
        }
        if (parts == null) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "A write came without its dictionary. The program that read it from the log is of an earlier release, so upgrade that");
        }
        StreamRecord put = parse(logged);
        PutDictionary.Restored restored =
                parts.dictionary.get().restore(put.getPut().toByteArray());
        return new Written(
                put.toBuilder().setPut(unsafeWrap(restored.packed())).build().toByteArray(), restored.value());
    }

    private static StreamRecord parse(byte[] tagged) {
        try {
            CodedInputStream in = unsafeWrap(tagged, SpanTag.BYTES, tagged.length - SpanTag.BYTES)
                    .newCodedInput();
            in.enableAliasing(true);
            StreamRecord record = StreamRecord.parser().parseFrom(in);
            in.checkLastTagWas(0);
            return record;
        } catch (InvalidProtocolBufferException e) {
            throw new TarnException(ErrorCode.CORRUPT, "A record that a log node has tagged is malformed", e);
        }
    }
}
