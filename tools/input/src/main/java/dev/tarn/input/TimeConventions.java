package dev.tarn.input;

import dev.tarn.protocol.ErrorCode;
import dev.tarn.protocol.TarnException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Map;
import org.apache.avro.LogicalType;
import org.apache.avro.Schema;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericRecord;
import org.jspecify.annotations.Nullable;

/**
 * What a Parquet or Avro file's metadata says of the way its times were written.
 *
 * @param julianDates whether early dates and INT64 timestamps count in Spark's old calendar, Julian until 1582
 * @param julianInt96 the same for INT96 timestamps
 */
record TimeConventions(boolean isSpark, boolean julianDates, boolean julianInt96) {
    private static final String SPARK = "org.apache.spark.";

    // From these on, Spark's old calendar and its time zones agree with today's.
    private static final long FIRST_SURE_DAY = LocalDate.of(1582, 10, 15).toEpochDay();
    private static final long FIRST_SURE_MS =
            Instant.parse("1900-01-01T00:00:00Z").toEpochMilli();

    static TimeConventions of(Map<String, String> metadata) {
        boolean isSpark = metadata.keySet().stream().anyMatch(key -> key.startsWith(SPARK));
        // The oldest releases name no version.
        String version = metadata.getOrDefault(SPARK + "version", "2.");
        boolean before3 = isSpark && version.startsWith("2.");
        return new TimeConventions(
                isSpark,
                before3 || metadata.containsKey(SPARK + "legacyDateTime"),
                before3 || version.startsWith("3.0.") || metadata.containsKey(SPARK + "legacyINT96"));
    }

    /** Refuses a time that stands for another one in the old calendar. Spark uses that for these three types alone. */
    static void refuseEarly(String column, LogicalType type, long units) {
        boolean early = switch (type.getName()) {
            case "date" -> units < FIRST_SURE_DAY;
            case "timestamp-millis" -> units < FIRST_SURE_MS;
            case "timestamp-micros" -> units < FIRST_SURE_MS * 1000;
            default -> false;
        };
        if (early) {
            throw new TarnException(
                    ErrorCode.INVALID,
                    "the column " + column
                            + " has a date before 1582-10-15 or a timestamp before 1900 in Spark's old calendar, which would"
                            + " be read as another time. Push it from Spark, or write it again in the rebase mode CORRECTED");
        }
    }

    /** The same for each time within an Avro value. */
    static void refuseEarlyIn(String column, Schema declared, @Nullable Object value) {
        Schema type = declared.isUnion()
                ? declared.getTypes().get(GenericData.get().resolveUnion(declared, value))
                : declared;
        switch (value) {
            case GenericRecord record ->
                type.getFields().forEach(field -> refuseEarlyIn(field.name(), field.schema(), record.get(field.pos())));
            case Collection<?> items -> items.forEach(item -> refuseEarlyIn(column, type.getElementType(), item));
            case Map<?, ?> map -> map.values().forEach(item -> refuseEarlyIn(column, type.getValueType(), item));
            case Number units
            when type.getLogicalType() != null -> refuseEarly(column, type.getLogicalType(), units.longValue());
            case null, default -> {}
        }
    }
}
