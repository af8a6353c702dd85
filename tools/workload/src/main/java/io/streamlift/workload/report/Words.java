package io.streamlift.workload.report;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** Figures as people like to read them. */
public final class Words {
    private Words() {}

    public static String count(long value) {
        return format("%,d", value);
    }

    public static String count(double value) {
        return count(Math.round(value));
    }

    public static String millis(double value) {
        if (Double.isInfinite(value)) {
            return "failed";
        }
        return value < 10 ? format("%.2f ms", value) : value < 100 ? format("%.1f ms", value) : count(value) + " ms";
    }

    public static String percent(double share) {
        return format("%.1f%%", 100 * share);
    }

    public static String seconds(double value) {
        return format("%.1f s", value);
    }

    public static String bytes(long value) {
        return value < 1e9 ? format("%.1f MB", value / 1e6) : format("%.2f GB", value / 1e9);
    }

    /** As {@link String#format}, but the same in every locale. */
    @FormatMethod
    public static String format(String pattern, Object... arguments) {
        return String.format(Locale.ROOT, pattern, arguments);
    }
}
