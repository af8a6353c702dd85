package io.streamlift.storage;

import io.streamlift.protocol.registry.DiskWatermark;
import java.util.List;
import java.util.Map;

/**
 * The most that one node has heard of another, by which it can tell that the other has gone back in time.
 *
 * @param beat the number of its latest heartbeat in that boot
 * @param formerPosition how far its journal came in the boot just before, or 0
 * @param round how many exchanges with this node it has begun in that boot, or 0 if it does not count them
 */
public record Heard(int boot, long beat, long position, long formerPosition, long round) {
    public static final Heard NOTHING = new Heard(0, 0, 0, 0, 0);

    public static List<DiskWatermark> watermarksOf(Map<Integer, Heard> peers) {
        return peers.entrySet().stream()
                .map(peer -> new DiskWatermark(peer.getKey(), peer.getValue().boot, peer.getValue().position))
                .toList();
    }

    /** A heartbeat from an earlier round does not count, since its sender may have been put back. */
    public Heard and(Heard news) {
        if (news.boot != boot) {
            return news.boot < boot
                    ? this
                    : new Heard(news.boot, news.beat, news.position, positionIn(news.boot - 1), news.round);
        }
        return new Heard(
                boot,
                isPast(news.round) ? beat : Math.max(beat, news.beat),
                Math.max(position, news.position),
                formerPosition,
                Math.max(round, news.round));
    }

    /** A node's entry for itself keeps its age clock for a rebuild of the registry, in place of a heartbeat's number. */
    public static Heard ofOwnClock(int boot, long clockMillis) {
        return new Heard(boot, clockMillis, 0, 0, 0);
    }

    /** The reading in such an entry, or 0 if it is of another boot. */
    public long clockIn(int thatBoot) {
        return thatBoot == boot ? beat : 0;
    }

    public boolean isPast(long thatRound) {
        return thatRound != 0 && thatRound < round;
    }

    public long positionIn(int thatBoot) {
        return thatBoot == boot ? position : thatBoot == boot - 1 ? formerPosition : 0;
    }
}
