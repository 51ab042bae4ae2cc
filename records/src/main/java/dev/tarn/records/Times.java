package dev.tarn.records;

import java.math.BigInteger;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import org.apache.avro.Schema;

/** Dates and times: a count of the type's units in Avro, ISO-8601 in JSON. */
final class Times {
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final long SECONDS_PER_DAY = 86_400;
    private static final long DAYS_NEAR_EPOCH = 60;
    private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();

    /** Takes +0100, as strftime writes it, beside +01:00, +01 and Z. */
    private static final DateTimeFormatter WITH_OFFSET = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[XXXXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    private Times() {}

    /** Takes a java.time value, its text, or the count itself. A fraction finer than the unit is refused. */
    static long toUnits(Schema schema, Object value, boolean fromJson) {
        Kind kind = Kind.of(schema);
        if (value instanceof Number) {
            long units = Numbers.toLong(value);
            if (!isValid(schema, units)) {
                throw new ArithmeticException();
            }
            if (fromJson && !isPlausible(schema, units)) {
                throw new Misfit("counts " + schema.getLogicalType().getName() + ", so " + units + " would be "
                        + toText(schema, units) + ". It is likely in another unit: write it in ISO-8601");
            }
            return units;
        }
        TemporalAccessor time = value instanceof TemporalAccessor given ? given : parse(kind, value.toString());
        return switch (kind) {
            case DATE -> LocalDate.from(time).toEpochDay();
            case TIME ->
                count(schema, Instant.ofEpochSecond(0, LocalTime.from(time).toNanoOfDay()));
            case LOCAL_TIMESTAMP -> count(schema, LocalDateTime.from(time).toInstant(ZoneOffset.UTC));
            default -> count(schema, Instant.from(time));
        };
    }

    /** Text doesn't name its unit. One that is off by 1,000 puts a recent time close to 1970, or millennia ahead. */
    private static boolean isPlausible(Schema schema, long units) {
        return switch (Kind.of(schema)) {
            case TIME -> true;
            case DATE -> Math.abs(units) <= LAST_DAY;
            default -> {
                long days = Math.abs(units / perSecond(schema) / SECONDS_PER_DAY);
                yield units == 0 || (days >= DAYS_NEAR_EPOCH && days <= LAST_DAY);
            }
        };
    }

    static boolean isValid(Schema schema, long units) {
        return Kind.of(schema) != Kind.TIME || (units >= 0 && units < SECONDS_PER_DAY * perSecond(schema));
    }

    static String toText(Schema schema, long units) {
        Kind kind = Kind.of(schema);
        if (kind == Kind.DATE) {
            return LocalDate.ofEpochDay(units).toString();
        }
        long perSecond = perSecond(schema);
        Instant instant = Instant.ofEpochSecond(
                Math.floorDiv(units, perSecond), Math.floorMod(units, perSecond) * (NANOS_PER_SECOND / perSecond));
        return switch (kind) {
            case TIME -> DateTimeFormatter.ISO_LOCAL_TIME.format(instant.atOffset(ZoneOffset.UTC));
            case LOCAL_TIMESTAMP -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(instant.atOffset(ZoneOffset.UTC));
            default -> instant.toString();
        };
    }

    private static TemporalAccessor parse(Kind kind, String text) {
        String iso = text.replace(' ', 'T');
        return switch (kind) {
            case DATE -> LocalDate.parse(iso);
            case TIME -> LocalTime.parse(iso);
            case LOCAL_TIMESTAMP -> LocalDateTime.parse(iso);
            default -> OffsetDateTime.parse(iso, WITH_OFFSET);
        };
    }

    private static long count(Schema schema, Instant instant) {
        long perSecond = perSecond(schema);
        long unitNanos = NANOS_PER_SECOND / perSecond;
        if (instant.getNano() % unitNanos != 0) {
            throw new ArithmeticException();
        }
        return BigInteger.valueOf(instant.getEpochSecond())
                .multiply(BigInteger.valueOf(perSecond))
                .add(BigInteger.valueOf(instant.getNano() / unitNanos))
                .longValueExact();
    }

    private static long perSecond(Schema schema) {
        String name = schema.getLogicalType().getName();
        return name.endsWith("millis") ? 1_000 : name.endsWith("micros") ? 1_000_000 : NANOS_PER_SECOND;
    }
}
