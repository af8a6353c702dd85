package io.streamlift.node.rejoin;

import static java.util.Objects.requireNonNull;

import io.streamlift.node.log.Summary;
import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.node.shard.Shard;
import io.streamlift.node.shard.Shards;
import io.streamlift.node.stats.Stat;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.stream.StreamName;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/** Pages through some peers' summaries of the streams that they share with this node, and picks out those that differ from its own. */
public final class Comparison {
    public interface Listener {
        /** Runs on the shard of those streams. {@code unsure} are those for which agreeing with the peer proves nothing. */
        void differ(Shard shard, List<Summary> theirs, Set<StreamName> unsure, Runnable done);

        void finished(int peer);
    }

    private static final long RESEND_MILLIS = 1_000;

    /** The peer reads its next pages while this node compares the last. */
    private static final int MAX_PAGES_OPEN = 4;

    private static final class Cursor {
        PeerMessage.Compare question;
        long askedMillis = Long.MIN_VALUE / 2;
        boolean atEnd;
        int pagesOpen;

        Cursor(PeerMessage.Compare question) {
            this.question = question;
        }
    }

    private final Shards shards;
    private final ShardContext home;
    private final Listener listener;
    private final Map<Integer, Cursor> cursors = new LinkedHashMap<>();

    Comparison(Shards shards, NodeList peers, Listener listener) {
        this(shards, peers, shards.home().membership.boot(), listener);
    }

    /** It takes only the answers to questions with that number. */
    public Comparison(Shards shards, NodeList peers, int number, Listener listener) {
        this.listener = listener;
        this.shards = shards;
        this.home = shards.home();
        peers.stream().forEach(peer -> cursors.put(peer, new Cursor(new PeerMessage.Compare(number, null))));
    }

    int peersLeft() {
        return cursors.size();
    }

    public boolean isPending(int peer) {
        return cursors.containsKey(peer);
    }

    /** Asks again where an answer is overdue, and ends with the peers that are excused. */
    public void tick(IntPredicate excused) {
        for (int peer : List.copyOf(cursors.keySet())) {
            Cursor cursor = requireNonNull(cursors.get(peer));
            if (excused.test(peer)) {
                // A page that is open may still leave replicas in doubt, and none may be after the comparison has
                // ended.
                if (cursor.pagesOpen == 0) {
                    finish(peer);
                }
            } else if (home.nowMillis() - cursor.askedMillis >= RESEND_MILLIS) {
                ask(peer, cursor);
            }
        }
    }

    /** Says whether the answer was awaited. */
    public boolean take(int peer, PeerMessage.Compared answer) {
        Cursor cursor = cursors.get(peer);
        if (cursor == null || cursor.atEnd || !cursor.question.equals(answer.question())) {
            return false;
        }
        cursor.pagesOpen++;
        cursor.atEnd = answer.resumeAfter() == null;
        cursor.question = new PeerMessage.Compare(answer.question().boot(), answer.resumeAfter());
        ask(peer, cursor);
        compare(answer.summaries(), new HashSet<>(answer.unsure()), () -> {
            if (cursor.pagesOpen-- == MAX_PAGES_OPEN) {
                ask(peer, cursor);
            }
            if (cursor.atEnd && cursor.pagesOpen == 0) {
                home.stats.count(Stat.PEERS_COMPARED);
                finish(peer);
            }
        });
        return true;
    }

    /** Replicas whose sealed state agrees, as nearly all do, are never brought into memory. */
    private void compare(List<Summary> theirs, Set<StreamName> unsure, Runnable done) {
        home.storage.loadRising(theirs.stream().map(Summary::stream).toList(), states -> {
            List<Summary> differing = new ArrayList<>();
            for (int i = 0; i < states.size(); i++) {
                Summary other = theirs.get(i);
                Summary sealed = Summary.of(other.stream(), states.get(i));
                if (other.castsDoubtOn(sealed)
                        || unsure.contains(other.stream())
                        || other.record().epoch() > sealed.record().epoch()) {
                    differing.add(other);
                }
            }
            List<Summary> rest = theirs.subList(states.size(), theirs.size());
            shards.share(
                    differing,
                    Summary::stream,
                    (shard, share, one) -> listener.differ(shard, share, unsure, one),
                    rest.isEmpty() ? done : () -> compare(rest, unsure, done));
        });
    }

    private void ask(int peer, Cursor cursor) {
        if (!cursor.atEnd && cursor.pagesOpen < MAX_PAGES_OPEN) {
            cursor.askedMillis = home.nowMillis();
            home.peers.send(peer, cursor.question);
        }
    }

    private void finish(int peer) {
        cursors.remove(peer);
        listener.finished(peer);
    }
}
