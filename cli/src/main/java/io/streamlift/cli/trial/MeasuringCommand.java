package io.streamlift.cli.trial;

import io.streamlift.cli.session.Output;
import io.streamlift.workload.display.Display;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that starts a cluster, shows its progress on standard error, and prints its figures last. */
abstract class MeasuringCommand implements Callable<Integer> {
    @Option(names = "--dir", paramLabel = "DIR", description = "Make the cluster under DIR. Default: a temporary one.")
    @Nullable
    Path dir;

    @Mixin
    Output output;

    /** Returns the figures by name, in order. One of them is {@code passed}, which decides the exit code. */
    abstract Map<String, Object> measure(Display display) throws IOException;

    @Override
    public Integer call() throws IOException {
        Map<String, Object> figures = measure(Display.on(output.err()));
        output.figures(figures);
        return Objects.equals(figures.get("passed"), true) ? 0 : 1;
    }
}
