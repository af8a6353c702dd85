package io.streamlift.cli.stream;

import io.streamlift.protocol.Limits;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads a position. The numbers on either side of the range mean other things to the client, such as "no condition". */
final class PositionConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        try {
            long position = Long.parseLong(text);
            if (position >= 0 && position <= Limits.MAX_POSITION) {
                return position;
            }
        } catch (NumberFormatException notANumber) {
            // Refused below.
        }
        throw new TypeConversionException("'" + text + "' is not a position: those count from 0");
    }
}
