package io.streamlift.cli.stream;

import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault;
import io.streamlift.protocol.registry.AdminRequest.SetRetentionDefault.Action;
import io.streamlift.protocol.registry.RegistryReply.RetentionDefaults;
import io.streamlift.protocol.registry.RetentionDefault;
import io.streamlift.protocol.registry.RetentionRollout;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "defaults",
        header = "Show or set the limits of the streams under a prefix.",
        description =
                "The longest prefix of a stream's name counts. Without --existing, only new streams get the limits.",
        footer = {"%nExample:", "  streamlift stream defaults --prefix chat/ --max-age 90d --dir /tmp/c"})
final class DefaultsCommand implements Runnable {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final int POLLS_A_REPORT = 8;

    @Option(names = "--prefix", paramLabel = "PREFIX", description = "The one to change.")
    @Nullable
    String prefix;

    @Mixin
    LimitOptions limits;

    // Lets the default of a shorter prefix apply again. Off, since setting one is the usual change. Nothing was
    // measured. See journal/retention-by-prefix.md.
    @Option(names = "--remove", description = "Remove the prefix's default.")
    boolean remove;

    // Gives the limits to existing streams too. Off, since that replaces their own and may delete their events. Turn it
    // on to change a whole prefix. See journal/retention-by-prefix.md.
    @Option(
            names = "--existing",
            description =
                    "Also replace the limits of the streams that exist, and wait for that. It goes on if this command is interrupted.")
    boolean existing;

    @Mixin
    Target target;

    @Mixin
    Output output;

    record View(
            String prefix,
            @Nullable Long maxAgeSeconds,
            @Nullable Long maxCount,
            @Nullable Rollout rollout) {}

    record Rollout(long checked, @Nullable String next) {}

    @Override
    public void run() {
        boolean sets = limits.areGiven();
        if (prefix == null ? sets || remove : sets == remove) {
            throw new IllegalArgumentException("a change needs --prefix, and either limits, --everything or --remove");
        }
        if (existing && !sets) {
            throw new IllegalArgumentException("--existing needs --prefix, and limits or --everything");
        }
        try (Session session = target.connect()) {

            if (prefix != null) {
                Action action = remove ? Action.REMOVE : existing ? Action.SET_FOR_ALL : Action.SET;
                var wanted = new RetentionDefault(prefix, limits.maxAgeMillis(), limits.maxCount(), 0);
                long version = session.ask(
                                new SetRetentionDefault(wanted, action, SetRetentionDefault.ANY_VERSION),
                                RetentionDefaults.class)
                        .version();
                if (existing) {
                    awaitRollout(session, version);
                }
            }
            RetentionDefaults all = list(session);
            all.defaults().forEach(each -> print(each, all));
        }
    }

    private void awaitRollout(Session session, long number) {
        for (int polls = 1; ; polls++) {
            RetentionRollout rollout = list(session).rollouts().stream()
                    .filter(each -> each.number() == number)
                    .findAny()
                    .orElseThrow(() -> new IllegalStateException(
                            "the default has been changed again, so some streams may not have got these limits"));
            if (rollout.done()) {
                return;
            }
            if (polls % POLLS_A_REPORT == 0) {
                output.warn(inWords(viewOf(rollout)));
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    private static RetentionDefaults list(Session session) {
        return session.ask(new AdminRequest.ListRetentionDefaults(), RetentionDefaults.class);
    }

    private void print(RetentionDefault each, RetentionDefaults all) {
        View view = new View(
                each.prefix(),
                LimitOptions.orNull(Math.ceilDiv(each.maxAgeMillis(), 1_000)),
                LimitOptions.orNull(each.maxCount()),
                all.unfinishedRolloutOf(each).map(DefaultsCommand::viewOf).orElse(null));
        output.print(
                view,
                "A new stream under " + each.prefix() + " keeps "
                        + LimitOptions.inWords(view.maxAgeSeconds, view.maxCount)
                        + (view.rollout == null ? "" : " " + inWords(view.rollout)));
    }

    private static Rollout viewOf(RetentionRollout rollout) {
        return new Rollout(
                rollout.checked(),
                rollout.next() == null ? null : rollout.next().toString());
    }

    private static String inWords(Rollout rollout) {
        return String.format(
                Locale.ROOT,
                "Existing streams are being changed; at least %,d are done%s.",
                rollout.checked,
                rollout.next == null ? "" : ", and the next is " + rollout.next);
    }
}
