package dev.tarn.records;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.avro.LogicalType;
import org.apache.avro.LogicalTypes;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Dates, times and durations: a count of the type's units in Avro, ISO-8601 in JSON. */
public final class Times {
    private static final long NANOS_PER_SECOND = 1_000_000_000;
    private static final long SECONDS_PER_DAY = 86_400;
    private static final long DAYS_NEAR_EPOCH = 60;
    private static final long LAST_DAY = LocalDate.of(9999, 12, 31).toEpochDay();
    private static final int MAX_TEXT_CHARS = 100;
    private static final Set<String> DURATIONS = Set.of("duration-millis", "duration-micros", "duration-nanos");

    /** ISO-8601, and as warehouses write it: a space for the T, and a zone such as " UTC", " -0800" or "+01". */
    private static final DateTimeFormatter DATE_TIME = new DateTimeFormatterBuilder()
            .parseCaseInsensitive()
            .append(DateTimeFormatter.ISO_LOCAL_DATE)
            .optionalStart()
            .appendPattern("['T'][' ']")
            .append(DateTimeFormatter.ISO_LOCAL_TIME)
            .appendPattern("[' ']")
            .optionalStart()
            .appendOffset("+HH:MM:ss", "UTC")
            .optionalEnd()
            .appendPattern("[XXXXX][X]")
            .toFormatter(Locale.ROOT)
            .withResolverStyle(ResolverStyle.STRICT);

    /** The digits of a date and a time without separators, such as 20260101120000. */
    private static final Pattern COMPACT = Pattern.compile(
            "(19|20)\\d\\d(0[1-9]|1[0-2])(0[1-9]|[12]\\d|3[01])([01]\\d|2[0-3])[0-5]\\d([0-5]\\d(\\d{3})?)?");

    private static final long FIRST_USUAL_DAY = LocalDate.of(1990, 1, 1).toEpochDay();
    private static final long LAST_USUAL_DAY = LocalDate.of(2100, 1, 1).toEpochDay();

    private Times() {}

    /** Reads a date, or a date and a time. Without a zone it counts as UTC. Throws DateTimeException for other text. */
    public static Instant parseInstant(String text) {
        TemporalAccessor parsed = DATE_TIME.parse(text.strip());
        return LocalDate.from(parsed)
                .atTime(Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT))
                .toInstant(Objects.requireNonNullElse(parsed.query(TemporalQueries.offset()), ZoneOffset.UTC));
    }

    /**
     * The time in a cell of a {@link Row}: text as for {@link #parseInstant}, or a date or timestamp with its type. A bare
     * number is refused, since it doesn't name its unit.
     */
    public static Instant toInstant(@Nullable Object cell) {
        return read(cell, Times::parseInstant);
    }

    /** Whether such a cell names a moment, unlike a date or a local timestamp. */
    public static boolean hasZone(@Nullable Object cell) {
        return read(
                cell,
                text -> text.endsWith("Z") || DATE_TIME.parse(text.strip()).query(TemporalQueries.offset()) != null);
    }

    private static <T> T read(@Nullable Object cell, Function<String, T> parser) {
        Object value = cell instanceof Typed typed ? typed.value() : Scalars.unwrap(cell);
        Schema type = cell instanceof Typed typed ? Encoder.branchOf(typed.type(), value) : null;
        try {
            if (type != null && value instanceof Number units && Kind.of(type).isTemporal()) {
                return parser.apply(toText(type, units.longValue()));
            } else if (value instanceof CharSequence text) {
                return parser.apply(text.toString());
            }
        } catch (DateTimeException e) {
            throw notATime(value);
        }
        throw notATime(value);
    }

    private static Misfit notATime(@Nullable Object value) {
        return new Misfit(
                "Expected a timestamp, or an ISO-8601 time such as 2030-01-31T02:00:00Z, not " + Misfit.show(value));
    }

    /** Takes a java.time value, its text, or a bare count. A fraction finer than the unit is refused. */
    static long toUnits(Schema schema, Object value) {
        Kind kind = Kind.of(schema);
        if (value instanceof Number) {
            return checkedCount(schema, Numbers.toLong(value));
        }
        Object time = value instanceof CharSequence text ? parse(kind, text) : value;
        if (time instanceof OffsetDateTime || time instanceof ZonedDateTime) {
            time = Instant.from((TemporalAccessor) time);
        }
        if (kind == Kind.DATE && time instanceof LocalDate date) {
            return date.toEpochDay();
        } else if (kind == Kind.TIME && time instanceof LocalTime clock) {
            return count(schema, Duration.ofNanos(clock.toNanoOfDay()));
        } else if (kind == Kind.LOCAL_TIMESTAMP && time instanceof LocalDateTime local) {
            return count(schema, Duration.between(Instant.EPOCH, local.toInstant(ZoneOffset.UTC)));
        } else if (kind == Kind.TIMESTAMP && time instanceof Instant instant) {
            return count(schema, Duration.between(Instant.EPOCH, instant));
        } else if (kind == Kind.DURATION && time instanceof Duration duration) {
            return count(schema, duration);
        }
        throw new DateTimeException("It is another kind of time");
    }

    /** From the units of one type to those of another of its kind. */
    static long convert(Schema from, long units, Schema to) {
        if (!isValid(from, units)) {
            throw new ArithmeticException();
        }
        if (Kind.of(from) == Kind.DATE || perSecond(from) == perSecond(to)) {
            return units;
        }
        return count(to, toDuration(from, units));
    }

    /** A bare count doesn't name its unit. One that is off by 1,000 puts a recent time close to 1970, or far ahead. */
    private static long checkedCount(Schema schema, long units) {
        if (!isValid(schema, units)) {
            throw new ArithmeticException();
        }
        Kind kind = Kind.of(schema);
        if (kind == Kind.TIME || kind == Kind.DURATION || units == 0) {
            return units;
        }
        long days = kind == Kind.DATE ? units : units / perSecond(schema) / SECONDS_PER_DAY;
        boolean inRange = days >= -LAST_DAY && days <= LAST_DAY;
        if (inRange && days >= FIRST_USUAL_DAY && days <= LAST_USUAL_DAY) {
            return units;
        }
        if (COMPACT.matcher(Long.toString(units)).matches()) {
            throw implausible(schema, units, "It looks like a date and a time without separators");
        }
        if (!inRange || (kind != Kind.DATE && Math.abs(days) < DAYS_NEAR_EPOCH)) {
            throw implausible(schema, units, "It is likely in another unit");
        }
        return units;
    }

    private static Misfit implausible(Schema schema, long units, String cause) {
        return new Misfit("counts " + Types.describe(schema) + ", so " + units + " would be " + toText(schema, units)
                + ". " + cause + ": write it in ISO-8601");
    }

    static boolean isValid(Schema schema, long units) {
        return Kind.of(schema) != Kind.TIME || (units >= 0 && units < unitsPerDay(schema));
    }

    static long unitsPerDay(Schema schema) {
        return SECONDS_PER_DAY * perSecond(schema);
    }

    static String toText(Schema schema, long units) {
        Kind kind = Kind.of(schema);
        if (kind == Kind.DATE) {
            return LocalDate.ofEpochDay(units).toString();
        }
        Duration length = toDuration(schema, units);
        Instant instant = Instant.EPOCH.plus(length);
        return switch (kind) {
            case DURATION -> length.toString();
            case TIME -> DateTimeFormatter.ISO_LOCAL_TIME.format(instant.atOffset(ZoneOffset.UTC));
            case LOCAL_TIMESTAMP -> DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(instant.atOffset(ZoneOffset.UTC));
            default -> instant.toString();
        };
    }

    private static Object parse(Kind kind, CharSequence text) {
        if (text.length() > MAX_TEXT_CHARS) {
            throw new DateTimeException("It is too long");
        }
        String plain = text.toString();
        return switch (kind) {
            case TIME -> LocalTime.parse(plain);
            case DURATION -> Duration.parse(plain);
            default -> DATE_TIME.parseBest(plain, OffsetDateTime::from, LocalDateTime::from, LocalDate::from);
        };
    }

    private static Duration toDuration(Schema schema, long units) {
        long perSecond = perSecond(schema);
        return Duration.ofSeconds(
                Math.floorDiv(units, perSecond), Math.floorMod(units, perSecond) * (NANOS_PER_SECOND / perSecond));
    }

    private static long count(Schema schema, Duration length) {
        long seconds = length.getSeconds();
        int nanos = length.getNano();
        long perSecond = perSecond(schema);
        long unitNanos = NANOS_PER_SECOND / perSecond;
        if (nanos % unitNanos != 0) {
            throw new ArithmeticException();
        }
        return BigInteger.valueOf(seconds)
                .multiply(BigInteger.valueOf(perSecond))
                .add(BigInteger.valueOf(nanos / unitNanos))
                .longValueExact();
    }

    /** As "timestamp-millis". Null unless the type is a date, a time or a duration. */
    public static @Nullable String typeName(Schema schema) {
        return Kind.of(schema).isTemporal() ? unit(schema) : null;
    }

    /** The name of a time's logical type. */
    static String unit(Schema schema) {
        LogicalType known = schema.getLogicalType();
        return known != null ? known.getName() : Objects.requireNonNull(durationUnit(schema));
    }

    /** Avro knows no durations in a long, so only a property marks one: Tarn's, or Spark's. Null for any other long. */
    static @Nullable String durationUnit(Schema schema) {
        if (!schema.hasProps()) {
            return null;
        }
        String own = schema.getProp(LogicalType.LOGICAL_TYPE_PROP);
        if (own != null) {
            return DURATIONS.contains(own) ? own : null;
        }
        String spark = schema.getProp("spark.sql.catalyst.type");
        return spark != null && spark.startsWith("interval ") ? "duration-micros" : null;
    }

    /** Avro's own duration: 12 bytes of months, days and milliseconds. */
    static boolean isInterval(Schema schema) {
        return schema.getLogicalType() instanceof LogicalTypes.Duration;
    }

    /** The type in which a new column of intervals is stored. */
    static Schema storedInterval() {
        Schema millis = Schema.create(Schema.Type.LONG);
        millis.addProp(LogicalType.LOGICAL_TYPE_PROP, "duration-millis");
        return millis;
    }

    static Duration fromInterval(byte[] bytes) {
        ByteBuffer parts = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
        if (parts.getInt() != 0) {
            throw new Misfit("is a duration with months, which have no fixed length");
        }
        return Duration.ofDays(Integer.toUnsignedLong(parts.getInt()))
                .plusMillis(Integer.toUnsignedLong(parts.getInt()));
    }

    private static long perSecond(Schema schema) {
        String name = unit(schema);
        return name.endsWith("millis") ? 1_000 : name.endsWith("micros") ? 1_000_000 : NANOS_PER_SECOND;
    }
}
