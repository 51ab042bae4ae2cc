package dev.tarn.cli.dataset;

import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads numbers of bytes such as 500MB, 1.5TB or 4GiB. */
final class SizeConverter implements ITypeConverter<Long> {
    private static final Pattern SIZE = Pattern.compile("(\\d{1,18}(?:\\.\\d{1,9})?) ?(?:([KMGTP])(I?))?B?");

    @Override
    public Long convert(String text) {
        Matcher size = SIZE.matcher(text.toUpperCase(Locale.ROOT));
        if (!size.matches()) {
            throw new TypeConversionException("'" + text + "' is not a size such as 500MB, 30TB or 4GiB");
        }
        BigDecimal bytes = new BigDecimal(size.group(1));
        if (size.group(2) != null) {
            BigDecimal base = BigDecimal.valueOf(size.group(3).isEmpty() ? 1000 : 1024);
            bytes = bytes.multiply(base.pow("KMGTP".indexOf(size.group(2)) + 1));
        }
        return bytes.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue();
    }
}
