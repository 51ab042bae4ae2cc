package dev.tarn.records;

import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor.JavaType;
import com.google.protobuf.Message;
import dev.tarn.proto.Delta;
import dev.tarn.proto.FieldChange;
import dev.tarn.proto.FieldTotal;
import dev.tarn.proto.FieldUpdates;
import dev.tarn.proto.FieldValue;
import dev.tarn.proto.Part;
import dev.tarn.proto.StreamRecord;
import dev.tarn.protocol.Limits;
import dev.tarn.protocol.batch.PackedValues;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** What makes the delta of a {@code Restored} record sound: each of its pieces must be so as a write of its own. */
final class RestoredDeltas {
    /** The exact sum of doubles has up to 1,074 decimals, and some 330 digits before them. */
    private static final int MOST_DIGITS = 2_048;

    private RestoredDeltas() {}

    static OptionalInt highestSchemaId(Delta delta, DatasetCodec codec) {
        return IntStream.concat(
                        delta.getSchemaIdsList().stream().mapToInt(Integer::intValue),
                        asWrites(delta).stream().flatMapToInt(write -> StreamRecords.schemaId(write, codec).stream()))
                .max();
    }

    static void validate(Delta delta, DatasetCodec codec) {
        require(delta.getHidesBase() || !delta.hasRow());
        require(codec.isOrdered() || !(delta.hasOrder() || delta.hasDeletedOrder()));
        require(delta.getPiecesCount() == 0);
        requireKnownFields(delta);
        delta.getSchemaIdsList().forEach(codec.schemas()::value);
        List<StreamRecord> writes = asWrites(delta);
        writes.forEach(write -> StreamRecords.validate(write, codec, Origin.SAVED));
        // A replica files each change under its field's first name, which may be far longer.
        long columnBytes = writes.stream()
                .map(StreamRecords::fields)
                .flatMap(fields -> fields.getFieldsMap().keySet().stream()
                        .map(name -> codec.updates().column(fields.getSchemaId(), name)))
                .mapToLong(Utf8::encodedLength)
                .sum();
        Limits.check("The size in bytes of a restored key's column names", columnBytes, Limits.VALUE_BYTES);
        for (FieldChange change : delta.getChangesList()) {
            for (FieldTotal total : change.getTotalsList()) {
                require(total.hasWhole()
                        == Amounts.isWhole(codec.schemas().field(total.getSchemaId(), total.getName())));
                require(total.getRestDigits().size() <= MOST_DIGITS);
                require(total.getRestScale() >= -MOST_DIGITS && total.getRestScale() <= MOST_DIGITS);
                require(total.getIntFloor() >>> Integer.SIZE == 0 && total.getIntCeiling() >>> Integer.SIZE == 0);
            }
        }
    }

    /** A replica would keep the others in the key's delta, whose size is limited. */
    private static void requireKnownFields(Message message) {
        require(message.getUnknownFields().asMap().isEmpty());
        message.getAllFields().forEach((field, value) -> {
            if (field.getJavaType() == JavaType.MESSAGE) {
                (field.isRepeated() ? (List<?>) value : List.of(value))
                        .forEach(inner -> requireKnownFields((Message) inner));
            }
        });
    }

    static List<StreamRecord> asWrites(Delta delta) {
        List<StreamRecord> writes = new ArrayList<>();
        if (delta.hasRow()) {
            byte[] row = inline(delta.getRow()).toByteArray();
            writes.add(write().setPut(delta.getRow().getInline())
                    .setPacked(PackedValues.isPacked(row, 0, row.length))
                    .build());
        }
        delta.getChangesList().forEach(change -> writes.add(asWrite(change).build()));
        return writes;
    }

    private static StreamRecord.Builder asWrite(FieldChange change) {
        require((change.hasSet() ? 1 : 0) + change.getTotalsCount() + change.getItemsCount() == 1);
        if (change.hasSet()) {
            return write().setSet(fields(change.getSet()));
        }
        if (change.getItemsCount() > 0) {
            return write().setAppend(fields(change.getItems(0))).setKeepLast(change.getKeep());
        }
        FieldTotal total = change.getTotals(0);
        return write().setAdd(FieldUpdates.newBuilder()
                .setSchemaId(total.getSchemaId())
                .putFields(total.getName(), ByteString.copyFrom(Amounts.of(total))));
    }

    private static StreamRecord.Builder write() {
        return StreamRecord.newBuilder().setKey(ByteString.copyFrom(new byte[1]));
    }

    private static FieldUpdates.Builder fields(FieldValue value) {
        require(!value.getRuns());
        return FieldUpdates.newBuilder()
                .setSchemaId(value.getSchemaId())
                .putFields(value.getName(), inline(value.getValue()));
    }

    private static ByteString inline(Part part) {
        require(part.hasInline() && part.getSize() == part.getInline().size());
        return part.getInline();
    }

    private static void require(boolean sound) {
        if (!sound) {
            throw new Misfit("What a backup has of a key is malformed");
        }
    }
}
