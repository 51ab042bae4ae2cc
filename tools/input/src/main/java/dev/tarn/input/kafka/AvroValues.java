package dev.tarn.input.kafka;

import com.google.common.base.Strings;
import dev.tarn.input.ExactAvroReader;
import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.push.write.OptionNeeded;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.avro.io.BinaryDecoder;
import org.apache.avro.io.DecoderFactory;

/** Reads plain Avro binary, which doesn't name its schema, under the one of some schemas that it fits exactly. */
final class AvroValues {
    private static final String IF_DAMAGED = ". If this message is damaged, move the group past it with Kafka's tools";

    private enum Fault {
        LACKS_LAST_FIELDS,
        UNKNOWN_CHOICE,
        DAMAGE
    }

    private final List<ExactAvroReader> readers;

    AvroValues(List<Schema> schemas) {
        readers = schemas.stream().map(ExactAvroReader::new).toList();
    }

    /** A value that may be sound under another schema can be neither skipped nor read in part. */
    GenericRecord read(byte[] value) {
        GenericRecord found = null;
        boolean longer = false;
        List<Exception> failures = new ArrayList<>();
        for (ExactAvroReader reader : readers) {
            BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(value, null);
            GenericRecord row;
            try {
                row = reader.read(null, decoder);
                if (!decoder.isEnd()) {
                    longer = true;
                    continue;
                }
            } catch (IOException | RuntimeException e) {
                failures.add(e);
                continue;
            }

            if (found != null && !meanTheSame(found, row)) {
                throw new OptionNeeded("the value fits two Avro schemas, and means something else under each. Give"
                        + " --avro only the one that its producer has");
            }
            found = row;
        }
        if (found == null) {
            throw misfit(value, longer, failures);
        }
        return found;
    }

    /** Records of different schemas are never equal, but their JSON is. That shows numbers without their units. */
    private static boolean meanTheSame(GenericRecord one, GenericRecord other) {
        return one.toString().equals(other.toString())
                && units(one.getSchema(), one)
                        .toList()
                        .equals(units(other.getSchema(), other).toList());
    }

    private static Stream<String> units(Schema type, Object value) {
        return switch (type.getType()) {
            case RECORD ->
                type.getFields().stream()
                        .flatMap(field -> units(field.schema(), ((GenericRecord) value).get(field.pos())));
            case UNION -> units(type.getTypes().get(GenericData.get().resolveUnion(type, value)), value);
            case ARRAY -> ((Collection<?>) value).stream().flatMap(item -> units(type.getElementType(), item));
            case MAP -> ((Map<?, ?>) value).values().stream().flatMap(item -> units(type.getValueType(), item));
            case INT, LONG, BYTES, FIXED ->
                Stream.of(
                        type.getLogicalType() instanceof LogicalTypes.Decimal decimal
                                ? "scale " + decimal.getScale()
                                : Strings.nullToEmpty(type.getProp("logicalType")));
            default -> Stream.of("");
        };
    }

    private TarnException misfit(byte[] value, boolean longer, List<Exception> failures) {
        if (longer) {
            return new OptionNeeded("bytes are left over after the fields of the Avro schema. If a producer has added a"
                    + " field, add its schema with another --avro. For values with a schema registry's prefix, give --schema-registry instead"
                    + IF_DAMAGED);
        }
        List<Fault> faults =
                readers.stream().map(reader -> fault(value, reader.getSchema())).toList();
        if (faults.contains(Fault.LACKS_LAST_FIELDS)) {
            return new OptionNeeded("the value ends before the last fields of the Avro schema. If its producer has an"
                    + " earlier schema, add that with another --avro" + IF_DAMAGED);
        }
        if (faults.contains(Fault.UNKNOWN_CHOICE)) {
            return new UnknownChoice();
        }
        return new UnreadableAvro(
                "the value is not plain Avro binary of the given schema. If a producer has added, removed or changed a field, add its schema with another --avro",
                failures.getFirst());
    }

    /** Avro's own errors don't tell these apart. */
    private static Fault fault(byte[] value, Schema schema) {
        BinaryDecoder decoder = DecoderFactory.get().binaryDecoder(value, null);
        try {
            for (Schema.Field field : schema.getFields()) {
                if (field.pos() > 0 && decoder.isEnd()) {
                    return Fault.LACKS_LAST_FIELDS;
                }
                pass(field.schema(), decoder);
            }
            return Fault.DAMAGE;
        } catch (UnknownChoice e) {
            return Fault.UNKNOWN_CHOICE;
        } catch (IOException | RuntimeException e) {
            return Fault.DAMAGE;
        }
    }

    private static void pass(Schema type, BinaryDecoder decoder) throws IOException {
        switch (type.getType()) {
            case RECORD -> {
                for (Schema.Field field : type.getFields()) {
                    pass(field.schema(), decoder);
                }
            }
            case ENUM -> choice(type.getEnumSymbols().size(), decoder);
            case UNION -> pass(type.getTypes().get(choice(type.getTypes().size(), decoder)), decoder);
            case STRING, BYTES -> decoder.skipFixed(unsigned(decoder));
            case ARRAY -> {
                for (long left = decoder.readArrayStart(); left > 0; left = left > 1 ? left - 1 : decoder.arrayNext()) {
                    pass(type.getElementType(), decoder);
                }
            }
            case MAP -> {
                for (long left = decoder.readMapStart(); left > 0; left = left > 1 ? left - 1 : decoder.mapNext()) {
                    decoder.skipFixed(unsigned(decoder));
                    pass(type.getValueType(), decoder);
                }
            }
            default -> GenericDatumReader.skip(type, decoder);
        }
    }

    private static int choice(int count, BinaryDecoder decoder) throws IOException {
        int index = unsigned(decoder);
        if (index >= count) {
            throw new UnknownChoice();
        }
        return index;
    }

    private static int unsigned(BinaryDecoder decoder) throws IOException {
        int number = decoder.readInt();
        if (number < 0) {
            throw new IOException("A length or an index is negative");
        }
        return number;
    }

    /** The value has an enum's symbol or a union's branch that a later schema could add. */
    static final class UnknownChoice extends TarnException {
        private static final long serialVersionUID = 1;

        UnknownChoice() {
            super(ErrorCode.INVALID, "the value has an enum symbol or a union branch that the Avro schema lacks");
        }
    }
}
