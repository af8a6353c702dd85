package io.streamlift.local;

/** The code that a process is started with, so that a test can mix releases. */
public record Build(String classpath) {
    /** That of the present process. */
    public static Build own() {
        return new Build(System.getProperty("java.class.path"));
    }
}
