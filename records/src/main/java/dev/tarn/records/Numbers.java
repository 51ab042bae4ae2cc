package dev.tarn.records;

import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;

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

    static long toLong(Object value) {
        if (isInteger(value)) {
            return value instanceof BigInteger big ? big.longValueExact() : ((Number) value).longValue();
        }
        // A large double has lost its last digits already.
        if (!(value instanceof Number number) || (!(value instanceof BigDecimal) && isCoarse(number))) {
            throw new ArithmeticException();
        }
        return unscaled(toDecimal(value), LONG_DIGITS, 0).longValueExact();
    }

    static double toDouble(Object value) {
        if (value instanceof Double || value instanceof Float) {
            return ((Number) value).doubleValue();
        }
        if (value instanceof Number number) {
            double rounded = number.doubleValue();
            checkRounded(number, rounded);
            return rounded;
        }
        return switch (value.toString()) {
            case "NaN" -> Double.NaN;
            case "Infinity" -> Double.POSITIVE_INFINITY;
            case "-Infinity" -> Double.NEGATIVE_INFINITY;
            default -> throw new IllegalArgumentException();
        };
    }

    /** A fraction in JSON has no width, so it takes the nearest float. A Java double must be a float, or print as one. */
    static float toFloat(Object value, boolean fromJson) {
        if (value instanceof Float exact) {
            return exact;
        }
        if (!(value instanceof Number number) || (value instanceof Double wide && !Double.isFinite(wide))) {
            return (float) toDouble(value);
        }
        float rounded = number.floatValue();
        checkRounded(number, rounded);
        if (!fromJson
                && value instanceof Double wide
                && wide != rounded
                && wide != Double.parseDouble(Float.toString(rounded))) {
            throw new ArithmeticException();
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
        return Math.abs(number.doubleValue()) >= (number instanceof Float ? 0x1p24 : 0x1p53);
    }

    /** Refuses an overflow, and an integer that is neither held exactly nor the way that a float is printed. */
    private static void checkRounded(Number number, double rounded) {
        if (Double.isInfinite(rounded)) {
            throw new ArithmeticException();
        }
        if (isInteger(number) && Math.abs(rounded) >= 0x1p24) {
            BigDecimal exact = toDecimal(number);
            if (exact.compareTo(new BigDecimal(rounded)) != 0 && exact.compareTo(BigDecimal.valueOf(rounded)) != 0) {
                throw new ArithmeticException();
            }
        }
    }
}
