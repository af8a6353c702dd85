package io.streamlift.cli.session;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an argument that names a local file. It refuses an address, which would otherwise pass for a directory such as "s3:". */
public final class LocalPath implements ITypeConverter<Path> {
    /** A colon before the first slash, as scp and rclone read it. One within a time of day does not count. */
    private static final Pattern ADDRESS = Pattern.compile("[^/]*(?:(?<![0-9]{2}):|:(?![0-9]{2}))");

    @Override
    public Path convert(String text) {
        if (ADDRESS.matcher(text).lookingAt()) {
            throw new TypeConversionException(
                    "'" + text
                            + "' is an address of a kind that is not supported here. If you mean a local file of that name, write ./ before it.");
        }
        return Path.of(text);
    }
}
