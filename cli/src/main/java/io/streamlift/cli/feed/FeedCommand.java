package io.streamlift.cli.feed;

import io.streamlift.cli.session.Durations;
import io.streamlift.cli.session.Exit;
import io.streamlift.cli.session.Output;
import io.streamlift.cli.session.Session;
import io.streamlift.cli.session.Target;
import io.streamlift.client.BlockingClient;
import io.streamlift.feed.FeedGroup;
import io.streamlift.feed.GroupStatus;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "feed",
        header = "Follow every stream, or all under a prefix, with consumer groups.",
        subcommands = {FollowCommand.class, FeedCommand.Group.class},
        footer = {
            "%nExample:",
            "  streamlift feed enable --dir /tmp/c",
            "  streamlift feed follow --group indexer --prefix chat/ --dir /tmp/c"
        })
public final class FeedCommand {
    private static final Duration POLL = Duration.ofMillis(200);

    /** {@code groups} is empty while any node is {@code awaited}. */
    record Report(boolean on, long id, int partitions, List<String> awaited, List<GroupStatus> groups) {}

    @Command(name = "group", header = "Manage the feed's consumer groups.")
    static final class Group {
        @Command(
                name = "delete",
                header = "Forget how far a group has got.",
                description = "Its workers end. The next one to start makes the group anew.")
        void delete(@Parameters(paramLabel = "NAME") String name, @Mixin Target target, @Mixin Output output) {
            try (Session session = target.connect()) {
                if (!FeedGroup.of(session.client(), name).delete()) {
                    throw new IllegalStateException("the feed has no group '" + name + "'");
                }
                output.print(Map.of("deleted", name), "The group '" + name + "' has been deleted.");
            }
        }
    }

    @Command(
            name = "enable",
            header = "Begin a feed.",
            description =
                    "It returns once every node that may write knows of the feed. Groups are then given every later append.",
            exitCodeListHeading = "%nExit codes:%n",
            exitCodeList = {"0:the feed is on", "4:some nodes have yet to report; run it again"})
    int enable(
            @Option(
                            names = "--partitions",
                            paramLabel = "N",
                            defaultValue = "16",
                            description =
                                    "The most workers that a group can use, up to 256. Default: ${DEFAULT-VALUE}.")
                    int partitions,
            @Option(
                            names = "--keep",
                            paramLabel = "TIME",
                            defaultValue = "3d",
                            description = "How far a group may fall behind. Default: ${DEFAULT-VALUE}.")
                    String keep,
            @Option(
                            names = "--wait",
                            paramLabel = "TIME",
                            defaultValue = "30s",
                            description = "How long to wait for the nodes. Default: ${DEFAULT-VALUE}.")
                    String wait,
            @Mixin Target target,
            @Mixin Output output)
            throws InterruptedException {
        var request = new AdminRequest.EnableFeed(partitions, Durations.millis("--keep", keep));
        long dueNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(Durations.millis("--wait", wait));
        try (Session session = target.connect()) {
            RegistryReply.Feed feed = session.ask(request, RegistryReply.Feed.class);
            while (!feed.awaited().isEmpty() && System.nanoTime() < dueNanos) {
                Thread.sleep(POLL);
                feed = session.ask(new AdminRequest.GetFeed(), RegistryReply.Feed.class);
            }
            print(feed, List.of(), output);
            return feed.setting().isOn() && feed.awaited().isEmpty() ? 0 : Exit.UNKNOWN;
        }
    }

    @Command(name = "disable", header = "End the feed, and with it every group. A later feed begins afresh.")
    void disable(@Mixin Target target, @Mixin Output output) {
        try (Session session = target.connect()) {
            print(session.ask(new AdminRequest.DisableFeed(), RegistryReply.Feed.class), List.of(), output);
        }
    }

    @Command(name = "status", header = "Show whether the feed is on, and how far each group has got.")
    void status(@Mixin Target target, @Mixin Output output) {
        try (Session session = target.connect()) {
            RegistryReply.Feed feed = session.ask(new AdminRequest.GetFeed(), RegistryReply.Feed.class);
            boolean active = feed.setting().isOn() && feed.awaited().isEmpty();
            print(
                    feed,
                    active ? BlockingClient.await(GroupStatus.all(session.client(), feed.setting())) : List.of(),
                    output);
        }
    }

    private static void print(RegistryReply.Feed feed, List<GroupStatus> groups, Output output) {
        FeedSetting setting = feed.setting();
        String text = "The feed is off.";
        if (!feed.awaited().isEmpty()) {
            text = "The feed has yet to reach " + String.join(", ", feed.awaited())
                    + ". It begins once they run or have been retired.";
        } else if (setting.isOn()) {
            text = "The feed is on, with " + setting.partitions() + " partitions under " + FeedSetting.PREFIX
                    + setting.id() + "/.";
        }
        if (!groups.isEmpty()) {
            text += "\n\n"
                    + Output.table(
                            "GROUP,PREFIX,PARTITIONS HELD,LAG,BATCHES BEHIND,UNFINISHED STREAMS",
                            groups,
                            group -> List.of(
                                    group.name(),
                                    group.prefix(),
                                    group.partitionsHeld(),
                                    String.format(Locale.ROOT, "%.1f s", group.lagMillis() / 1e3),
                                    group.batchesBehind(),
                                    group.unfinishedStreams()));
        }
        output.print(new Report(setting.isOn(), setting.id(), setting.partitions(), feed.awaited(), groups), text);
    }
}
