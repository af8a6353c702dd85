package io.streamlift.sim.scenario;

import io.streamlift.node.log.Ballot;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.stream.StreamName;
import io.streamlift.sim.cluster.SimNode;
import io.streamlift.sim.cluster.SimStream;
import io.streamlift.sim.cluster.SimulatedCluster;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** One stream's way to other nodes, followed from outside so that a test can stop the world at any of its steps. */
final class Move {
    /** Each is reached by the first sign of it, while the rest of it is still to come. */
    enum Step {
        PLAN,
        SYNC,
        JOINT,
        PROMOTE,
        SETTLE
    }

    static final String TOO_LONG_TO_SKIP_SYNC = "x".repeat(16 << 10);

    private final SimulatedCluster cluster;
    private final SimStream stream;
    private final String[] targets;
    private final Set<Step> reached = new LinkedHashSet<>();
    private final long wave;
    private int aborts;

    Move(SimulatedCluster cluster, SimStream stream, String... targets) {
        this.cluster = cluster;
        this.stream = stream;
        this.targets = targets;
        cluster.registry().onChange(this::recordChanged);
        cluster.registry().onAsked(this::asked);
        cluster.onSentTo(this::sent);
        this.wave = stream.moveTo(targets);
    }

    void runTo(Step step) {
        cluster.runUntil(() -> reached.contains(step));
    }

    void runToTheEnd() {
        cluster.runUntil(() -> stream.isSettledOn(targets));
    }

    List<Step> steps() {
        return List.copyOf(reached);
    }

    long wave() {
        return wave;
    }

    int aborts() {
        return aborts;
    }

    private void recordChanged(StreamName name, StreamRecord record) {
        if (!name.equals(stream.name())) {
            return;
        }
        if (record.isMoving()) {
            reached.add(Step.PLAN);
        } else if (stream.isSettledOn(targets)) {
            reached.add(Step.SETTLE);
        } else {
            aborts++;
        }
    }

    private void asked(RecordChange change) {
        if (change instanceof RecordChange.Promote && change.stream().equals(stream.name())) {
            reached.add(Step.PROMOTE);
        }
    }

    private void sent(SimNode target, StreamMessage message) {
        if (!message.stream().equals(stream.name()) || !message.record().isMoving()) {
            return;
        }
        if (isJoint(message.body())) {
            reached.add(Step.JOINT);
        } else if (message.body() instanceof StreamMessage.Replicate replicate
                && replicate.slice().sizeBytes() > 0
                && !message.record().quorum().contains(target.id())) {
            reached.add(Step.SYNC);
        }
    }

    /** A lone owner asks for no votes, so its mark is the first that others hear of its joint ballot. */
    private static boolean isJoint(StreamMessage.Body body) {
        return (body instanceof StreamMessage.Prepare(Ballot ballot) && ballot.joint())
                || (body instanceof StreamMessage.Replicate replicate
                        && replicate.ballot().joint());
    }
}
