package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.client.RetentionDefaults;
import io.streamlift.protocol.registry.RetentionDefault;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "defaults",
        header = "Show or set the limits with which new streams are created, by prefix.",
        description = "The longest prefix of a stream's name counts. No stream that exists is changed.",
        footer = {"%nExample:", "  streamlift stream defaults --prefix chat/ --max-age 90d --dir /tmp/c"})
final class DefaultsCommand implements Runnable {
    @Option(names = "--prefix", paramLabel = "PREFIX", description = "The one to change.")
    @Nullable
    String prefix;

    @Mixin
    LimitOptions limits;

    // Lets the default of a shorter prefix apply again. Off, since setting one is the usual change. Nothing was
    // measured.
    // See journal/retention-by-prefix.md.
    @Option(names = "--remove", description = "Remove the prefix's default.")
    boolean remove;

    @Mixin
    Target target;

    @Mixin
    Output output;

    record View(
            String prefix,
            @Nullable Long maxAgeSeconds,
            @Nullable Long maxCount) {}

    @Override
    public void run() {
        boolean sets = limits.areGiven();
        if (prefix == null ? sets || remove : sets == remove) {
            throw new IllegalArgumentException("a change needs --prefix, and either limits, --everything or --remove");
        }
        try (Session session = target.connect()) {
            RetentionDefaults defaults = session.client().admin().retentionDefaults();
            if (prefix != null) {
                BlockingClient.await(
                        remove
                                ? defaults.remove(prefix)
                                : defaults.set(prefix, limits.maxAgeMillis(), limits.maxCount()));
            }
            BlockingClient.await(defaults.list()).forEach(this::print);
        }
    }

    private void print(RetentionDefault each) {
        View view = new View(
                each.prefix(),
                LimitOptions.orNull(Math.ceilDiv(each.maxAgeMillis(), 1_000)),
                LimitOptions.orNull(each.maxCount()));
        output.print(
                view,
                "A new stream under " + each.prefix() + " keeps "
                        + LimitOptions.inWords(view.maxAgeSeconds, view.maxCount));
    }
}
