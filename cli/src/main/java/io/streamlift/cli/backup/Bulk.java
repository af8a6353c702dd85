package io.streamlift.cli.backup;

import io.streamlift.backup.run.Pacer;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.StreamliftClient;
import java.util.function.BiConsumer;
import picocli.CommandLine.Mixin;

/** Gives a command that copies many streams its cluster and its pacing. */
final class Bulk {
    @Mixin
    Pacing pacing;

    @Mixin
    Target target;

    void run(BiConsumer<StreamliftClient, Pacer> transfer) {
        try (Session session = target.connect();
                Pacer pacer = pacing.pacerFor(session.client())) {
            transfer.accept(session.client(), pacer);
        }
    }
}
