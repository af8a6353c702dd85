package io.streamlift.cli.session;

import java.nio.file.Path;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an argument that names a local file. It refuses an address, which would otherwise pass for a directory such as "s3:". */
public final class LocalPath implements ITypeConverter<Path> {
    /** A scheme has two letters or more, unlike a drive. Some tools write those of object stores with no slash. */
    private static final Pattern ADDRESS = Pattern.compile(
            "[\\s\"'\\uFEFF]*([a-z][a-z0-9+.-]+:[/\\\\]|(s3|gs|b2|azure|sftp):)", Pattern.CASE_INSENSITIVE);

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
