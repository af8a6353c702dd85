package io.streamlift.local;

import java.io.File;
import java.nio.file.Path;

/** The code that a process is started with, so that a test can mix releases. */
public record Build(String classpath) {
    /** That of the present process. */
    public static Build own() {
        return new Build(System.getProperty("java.class.path"));
    }

    /** This one, with the classes in that directory in place of its own. */
    public Build overlaidWith(Path classes) {
        return new Build(classes.toAbsolutePath() + File.pathSeparator + classpath);
    }
}
