package dev.tarn.records;

import com.google.common.primitives.Longs;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Conversions between numbers. They throw ArithmeticException or IllegalArgumentException rather than lose digits. */
final class Numbers {
    private static final int LONG_DIGITS = 19;
    private static final int MAX_TEXT_CHARS = 2000;

    private Numbers() {}

    static boolean isInteger(Object value) {
        return value instanceof Long
                || value instanceof Integer
                || value instanceof Short
                || value instanceof Byte
                || value instanceof BigInteger;
    }

    /** Null unless the text is just how a long is printed. */
    static @Nullable Long parseExactly(String text) {
        Long number = Longs.tryParse(text);
        return number != null && number.toString().equals(text) ? number : null;
    }

    /** For a number whose digits are all its own: an integer, or a decimal that was never a float. */
    static long toLong(Object value) {
        if (isInteger(value)) {
            return value instanceof BigInteger big ? big.longValueExact() : ((Number) value).longValue();
        }
        if (!(value instanceof Number)) {
            throw new ArithmeticException();
        }
        return unscaled(toDecimal(value), LONG_DIGITS, 0).longValueExact();
    }

    /**
     * Refuses, for a column that is exact, a number that a float or a double has rounded to more than 1.
     *
     * @param isText whether it was written out, where a point or an exponent is all that tells of a double
     */
    static void checkNotRounded(Kind target, Object value, boolean isText) {
        boolean suspect = value instanceof Double || value instanceof Float;
        if (isText && value instanceof BigDecimal decimal) {
            // A decimal column has a point of its own, so there only digits that were left out count.
            suspect = target != Kind.DECIMAL || decimal.scale() < 0;
        }
        if (suspect && value instanceof Number number && isCoarse(number)) {
            throw rounded(value);
        }
    }

    static Misfit rounded(Object value) {
        return new Misfit("is exact, but " + Misfit.show(value) + " has been through a floating-point number, so digits"
                + " may be lost. Write it as an integer; in pandas, use the type Int64");
    }

    /** A fraction in JSON has no width, so it takes the nearest double. A Java decimal must print as that double. */
    static double toDouble(Object value, boolean fromJson) {
        if (value instanceof Double || value instanceof Float) {
            return ((Number) value).doubleValue();
        }
        if (value instanceof Number number) {
            double rounded = number.doubleValue();
            checkRounded(number, rounded, fromJson, () -> Double.toString(rounded));
            return rounded;
        }
        return switch (value instanceof CharSequence ? value.toString() : "") {
            case "NaN" -> Double.NaN;
            case "Infinity" -> Double.POSITIVE_INFINITY;
            case "-Infinity" -> Double.NEGATIVE_INFINITY;
            default -> throw new IllegalArgumentException();
        };
    }

    /** Likewise. A Java double must be a float, or print as one. */
    static float toFloat(Object value, boolean fromJson) {
        if (value instanceof Float exact) {
            return exact;
        }
        if (!(value instanceof Number number) || (value instanceof Double wide && !Double.isFinite(wide))) {
            return (float) toDouble(value, fromJson);
        }
        float rounded = number.floatValue();
        if (!(value instanceof Double wide && wide == rounded)) {
            checkRounded(
                    number,
                    rounded,
                    fromJson,
                    () -> isInteger(number) ? Double.toString(rounded) : Float.toString(rounded));
        }
        return rounded;
    }

    static BigDecimal toDecimal(Object value) {
        if (value instanceof BigDecimal decimal) {
            return decimal;
        }
        String text = value.toString();
        if (text.length() > MAX_TEXT_CHARS) {
            throw new ArithmeticException();
        }
        return new BigDecimal(text);
    }

    static BigInteger unscaled(BigDecimal number, int precision, int scale) {
        if (number.signum() == 0) {
            return BigInteger.ZERO;
        }
        // Checked first, since rescaling 1e999999999 would not end.
        long wholeDigits = (long) number.precision() - number.scale();
        if (wholeDigits > precision - scale || wholeDigits <= -scale) {
            throw new ArithmeticException();
        }
        return number.setScale(scale, RoundingMode.UNNECESSARY).unscaledValue();
    }

    private static boolean isCoarse(Number number) {
        double size = Math.abs(number.doubleValue());
        return Double.isFinite(size) && size >= (number instanceof Float ? 0x1p24 : 0x1p53);
    }

    /** Refuses an overflow, and a number that is neither held exactly nor the way that its float is printed. */
    private static void checkRounded(Number number, double rounded, boolean fromJson, Supplier<String> printed) {
        if (Double.isInfinite(rounded)) {
            throw new ArithmeticException();
        }
        if (isInteger(number) ? Math.abs(rounded) >= 0x1p24 : !fromJson) {
            BigDecimal exact = toDecimal(number);
            if (exact.compareTo(new BigDecimal(rounded)) != 0 && exact.compareTo(new BigDecimal(printed.get())) != 0) {
                throw new ArithmeticException();
            }
        }
    }
}
