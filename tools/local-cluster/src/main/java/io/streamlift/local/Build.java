package io.streamlift.local;

import java.nio.file.Path;
import java.util.List;

/** The code that a process is started with, so that a test can mix releases. */
public record Build(String classpath, List<String> javaFlags) {
    /** That of the present process. */
    public static Build own(String... javaFlags) {
        return new Build(System.getProperty("java.class.path"), List.of(javaFlags));
    }

    /** The jars in a directory, such as the {@code lib} of an unpacked archive. */
    public static Build in(Path jars) {
        return new Build(jars.toAbsolutePath() + "/*", List.of());
    }
}
