package io.streamlift.registry.state;

import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.feed.FeedSetting;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.NewStream;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.registry.command.Rejection;
import io.streamlift.registry.replay.OldRule;
import io.streamlift.registry.table.NameRange;
import io.streamlift.registry.table.NodeEntry;
import io.streamlift.registry.table.Tables;
import java.util.List;
import java.util.stream.IntStream;

/** Turns the feed of all streams on and off. */
final class FeedCommands {
    /** A lease is the last event of its stream. */
    static final Retention OF_LEASES = new Retention(0, Retention.UNLIMITED, 1, false);

    private final Tables tables;

    FeedCommands(Tables tables) {
        this.tables = tables;
    }

    RegistryReply.Feed enable(AdminRequest.EnableFeed request, RecordChanges changes) {
        Rejection.require(
                !tables.globals.replays(OldRule.FOURTH_VERSION_REQUESTS_REFUSED),
                "the feed needs cluster version 4. Upgrade every server, and run `streamlift cluster finalize`");
        Rejection.require(
                request.partitions() >= 1 && request.partitions() <= FeedSetting.MAX_PARTITIONS,
                "a feed has 1 to " + FeedSetting.MAX_PARTITIONS + " partitions");
        Rejection.require(request.keepMillis() > 0, "a feed must keep its notices for some time");
        FeedSetting old = tables.feed.setting();
        if (old.isOn()) {
            StreamRecord first = tables.records.current(old.partition(0)).record();
            Rejection.require(
                    old.partitions() == request.partitions()
                            && first.retention().maxAgeMillis() == request.keepMillis(),
                    "the feed is on already, with other settings. Disable it first, which ends every group");
            return status();
        }
        Rejection.require(
                old.id() != 0 || !hasAny(FeedSetting.PREFIX, !tables.globals.hasFifthVersion()),
                "the feed needs the names under " + FeedSetting.PREFIX + ", and an application has streams there");
        FeedSetting setting = new FeedSetting(nextId(), request.partitions());
        Retention retention = new Retention(0, request.keepMillis(), Retention.UNLIMITED, false);
        List<NewStream> partitions = IntStream.range(0, setting.partitions())
                .mapToObj(index ->
                        new NewStream(setting.partition(index), InternalStreamGrowth.factorIn(tables), retention))
                .toList();
        Rejection.require(
                partitions.stream()
                        .noneMatch(each ->
                                tables.records.current(each.stream()).record().exists()),
                "an application has made a stream with the name of a partition. Try again");
        Rejection.require(
                !tables.globals.hasFifthVersion() || !hasAny(setting.ownPrefix(), true),
                "an application has made a stream under " + setting.ownPrefix() + ". Try again");
        // First, so that a wave which is running knows them for the feed's.
        tables.feed.set(setting);
        changes.create(partitions);
        return status();
    }

    RegistryReply.Feed disable() {
        if (tables.feed.setting().isOn()) {
            tables.feed.set(new FeedSetting(nextId(), 0));
        }
        return status();
    }

    /** A node that has stopped cleanly writes nothing before its next boot, which brings the setting. */
    RegistryReply.Feed status() {
        FeedSetting setting = tables.feed.setting();
        return new RegistryReply.Feed(
                setting,
                tables.nodes.all().stream()
                        .filter(node -> setting.isOn()
                                && !node.isRetired()
                                && !node.farewell
                                && node.reportedPosition + tables.rebuild.feedOffset() <= setting.id())
                        .map(NodeEntry::name)
                        .toList(),
                tables.feed.vouches());
    }

    /** The record of a stream that is deleted for good is never removed, so it must not forbid the feed for ever. Nor may a mirror's notes of its source's groups, which have the id of no feed. */
    private boolean hasAny(String prefix, boolean ofAnyKind) {
        boolean[] isFound = {false};
        StreamName last = null;
        do {
            last = tables.records.scan(NameRange.ofPrefix(prefix).after(last), (stream, row) -> {
                boolean isNote = FeedSetting.isMadeByAFeed(stream)
                        && stream.toString().startsWith(FeedSetting.NEVER.groupsPrefix());
                isFound[0] = ofAnyKind || !(isNote || row.record().retention().deleted());
                return !isFound[0];
            });
        } while (last != null && !isFound[0]);
        return isFound[0];
    }

    /** One command may hold several changes. */
    private long nextId() {
        return Math.max(
                tables.globals.position + tables.rebuild.feedOffset(),
                tables.feed.setting().id() + 1);
    }
}
