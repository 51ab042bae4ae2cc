package dev.tarn.cli.push;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import dev.tarn.records.DatasetCodec;
import dev.tarn.records.Names;
import dev.tarn.records.Schemas;
import dev.tarn.records.Times;
import dev.tarn.records.Types;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.List;
import org.apache.avro.Conversions;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericFixed;

/** How late a row is: one of its columns as a number. It reads the encoded value, so all formats rank alike. */
final class RowRank {
    private static final Conversions.DecimalConversion DECIMALS = new Conversions.DecimalConversion();

    private final DatasetCodec codec;
    private final String column;
    private final Schema type;
    private final Schema onlyColumn;

    RowRank(DatasetCodec codec, String column) {
        Schemas schemas = codec.schemas();
        Schema value = schemas.newestValue();
        Schema.Field field = Names.find(value, column);
        if (field == null) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "--latest-by takes one of the columns "
                            + value.getFields().stream().map(Schema.Field::name).toList() + ", not '" + column + "'");
        }
        this.codec = codec;
        this.column = column;
        this.type = Types.nonNull(field.schema());
        this.onlyColumn =
                Types.record(value.getFullName(), null, () -> List.of(new Schema.Field(field, field.schema())));
    }

    BigDecimal of(byte[] value) {
        Object cell = codec.values().toRecord(value, onlyColumn).get(0);
        boolean decimal = type.getLogicalType() instanceof LogicalTypes.Decimal;
        return switch (cell) {
            case Long number -> BigDecimal.valueOf(number);
            case Integer number -> BigDecimal.valueOf(number);
            case Number number when Double.isFinite(number.doubleValue()) -> BigDecimal.valueOf(number.doubleValue());
            case ByteBuffer bytes when decimal -> DECIMALS.fromBytes(bytes, type, type.getLogicalType());
            case GenericFixed fixed when decimal -> DECIMALS.fromFixed(fixed, type, type.getLogicalType());
            case CharSequence text -> seconds(text.toString());
            case null, default -> throw unranked(String.valueOf(cell));
        };
    }

    /** Text has no order that can be trusted, unless it is a time. One without a zone counts as UTC. */
    private BigDecimal seconds(String text) {
        try {
            Instant time = Times.parseInstant(text);
            return BigDecimal.valueOf(time.getEpochSecond()).add(BigDecimal.valueOf(time.getNano(), 9));
        } catch (DateTimeException e) {
            throw unranked('"' + text + '"');
        }
    }

    private TarnException unranked(String cell) {
        return new TarnException(
                ErrorCode.INVALID, "--latest-by needs a number or an ISO-8601 time in '" + column + "', not " + cell);
    }
}
