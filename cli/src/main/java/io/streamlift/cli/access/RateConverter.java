package io.streamlift.cli.access;

import io.streamlift.protocol.access.TokenLimits;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a token's limit. It refuses 0, which could be meant as nothing or as no limit. */
final class RateConverter implements ITypeConverter<Long> {
    private static final Pattern RATE = Pattern.compile("([0-9]{1,9}) ?(kib|mib|gib|)");
    private static final List<String> UNITS = List.of("", "kib", "mib", "gib");

    static final class Weight implements ITypeConverter<Integer> {
        @Override
        public Integer convert(String text) {
            int weight = text.strip().matches("[0-9]{1,4}") ? Integer.parseInt(text.strip()) : 0;
            if (weight < 1 || weight > TokenLimits.MAX_WEIGHT) {
                throw new TypeConversionException("give a whole number from 1 to " + TokenLimits.MAX_WEIGHT);
            }
            return weight;
        }
    }

    @Override
    public Long convert(String text) {
        String plain = text.strip().toLowerCase(Locale.ROOT);
        if (plain.equals("unlimited")) {
            return TokenLimits.UNLIMITED;
        }
        Matcher rate = RATE.matcher(plain);
        if (!rate.matches() || Long.parseLong(rate.group(1)) == 0) {
            throw new TypeConversionException(
                    "give 'unlimited', or a whole number from 1 to 999999999, which KiB, MiB or GiB may follow");
        }
        return Long.parseLong(rate.group(1)) << (10 * UNITS.indexOf(rate.group(2)));
    }
}
