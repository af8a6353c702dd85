package io.streamlift.protocol.feed;

import io.streamlift.protocol.mirror.Standby;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Whether the cluster keeps a feed of all streams, and where.
 *
 * @param id the registry's position at the last change, or 0 if there has been none. So each feed has an id of its own, and a later
 *     setting has a higher one
 * @param partitions how many streams hold the notices, or 0 if the feed is off
 */
public record FeedSetting(long id, int partitions) {
    // Every cluster begins so. A feed lets a program follow every stream, half a second behind at p99 in a wave.
    // It is off because notices are collected and stored whether or not anyone reads them. With one group of
    // everything, the servers used about 5% more processor time. Run `streamlift feed enable` before the first
    // indexer, audit or mirror starts. See journal/feed.md.
    public static final FeedSetting NEVER = new FeedSetting(0, 0);
    public static final int MAX_PARTITIONS = 256;

    /** Three days, as in {@code feed enable}. */
    public static final long DEFAULT_KEEP_MILLIS = 3 * 24 * 3_600_000L;

    /** Begins the name of each of the feed's own streams. These are never announced. */
    public static final String PREFIX = "$feed/";

    private static final byte[] PREFIX_UTF8 = PREFIX.getBytes(StandardCharsets.UTF_8);

    private static final Pattern OF_NODES = Pattern.compile("\\$feed/[0-9]+/([0-9]+|collector)");
    private static final Pattern OF_GROUPS = Pattern.compile("\\$feed/[0-9]+/groups/[^/]+/[0-9]+");

    public static boolean owns(StreamName stream) {
        return hasPrefix(stream.utf8());
    }

    /** Whether the name has the form of a partition's or of the collector's lease, which only nodes may change. */
    public static boolean isForNodes(byte[] name) {
        return hasPrefix(name)
                && OF_NODES.matcher(new String(name, StandardCharsets.UTF_8)).matches();
    }

    /** Whether it has the form of any stream that a feed makes. Backups leave those out, and keep other streams under the prefix. */
    public static boolean isMadeByAFeed(StreamName stream) {
        return isForNodes(stream.utf8())
                || (owns(stream) && OF_GROUPS.matcher(stream.toString()).matches());
    }

    private static boolean hasPrefix(byte[] name) {
        return name.length >= PREFIX_UTF8.length
                && Arrays.equals(name, 0, PREFIX_UTF8.length, PREFIX_UTF8, 0, PREFIX_UTF8.length);
    }

    public static FeedSetting read(WireReader in) {
        return new FeedSetting(in.varlong(), in.varint());
    }

    public void write(WireWriter out) {
        out.varint(id);
        out.varint(partitions);
    }

    public boolean isOn() {
        return partitions > 0;
    }

    public boolean announces(StreamName stream) {
        return isOn() && !owns(stream) && !Standby.owns(stream);
    }

    /** It goes by the stream's slot, so no move changes it. */
    public int partitionOf(StreamName stream) {
        return stream.slot() % partitions;
    }

    /** Begins the names of this feed's streams, and not those of an earlier feed. */
    public String ownPrefix() {
        return PREFIX + id + "/";
    }

    public StreamName partition(int index) {
        return StreamName.of(ownPrefix() + index);
    }

    /** The stream that says which collector is at work. */
    public StreamName collectorLease() {
        return StreamName.of(ownPrefix() + "collector");
    }

    /** The stream that says which worker of the group has the partition, and how far it has got. */
    public StreamName groupLease(String group, int partition) {
        return StreamName.of(leasesPrefix(group) + partition);
    }

    /** A worker of the group needs the append right on this. */
    public String leasesPrefix(String group) {
        return groupsPrefix() + group + "/";
    }

    public String groupsPrefix() {
        return ownPrefix() + "groups/";
    }
}
