package io.streamlift.protocol.wire;

/**
 * Stored bytes that pass their checksum, but name a format that this build does not know. That is never damage: starting an older
 * build by mistake must not cost a server its data.
 */
public final class UnsupportedFormatException extends MalformedException {
    /** Takes what was found, such as "the data directory has format 9". */
    public UnsupportedFormatException(String finding) {
        super(finding + ", which this version of Streamlift cannot read. Run the version that wrote it");
    }
}
