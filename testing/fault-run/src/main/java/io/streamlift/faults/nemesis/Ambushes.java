package io.streamlift.faults.nemesis;

import io.streamlift.faults.load.Extensions;
import io.streamlift.local.LocalProcess;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The extra episodes of an extended run. Each leaves a leader with changes of retention that the registry has made, or
 * is about to, without its knowing, and then has another node take over.
 */
final class Ambushes {
    private final Stage stage;
    private final SplittableRandom random;
    private final Extensions load;
    private int played;

    Ambushes(Stage stage, Extensions load) {
        this.load = load;
        this.stage = stage;
        this.random = load.seeds();
    }

    void playNext() throws InterruptedException {
        Thread.sleep(random.nextInt(2_000, 4_000));
        LocalProcess node = Stage.one(stage.cluster.nodes(), random);
        switch (played++ % 3) {
            case 0 -> suddenLoss(node);
            case 1 -> deafLeader(node);
            default -> lateRegistry(node);
        }
        Thread.sleep(random.nextInt(3_000, 6_000));
    }

    private void suddenLoss(LocalProcess node) throws InterruptedException {
        stage.recorder.announce("episode", "LOST_IN_MID_CHANGE");
        intoAVolley();
        remove(node);
    }

    private void intoAVolley() throws InterruptedException {
        load.volley();
        Thread.sleep(random.nextInt(Extensions.VOLLEY_MILLIS / 4, Extensions.VOLLEY_MILLIS));
    }

    private void deafLeader(LocalProcess node) throws InterruptedException {
        stage.recorder.announce("episode", "DEAF_LEADER");
        intoAVolley();
        stage.say("lose the registry's replies to " + node);
        stage.cluster.faults().cutRegistryReplies(node);
        Thread.sleep(random.nextInt(500, 2_000));
        remove(node);
    }

    /** The requests wait in the members' sockets, and are taken up only after the successor has acknowledged appends. */
    private void lateRegistry(LocalProcess node) throws InterruptedException {
        stage.recorder.announce("episode", "LATE_REGISTRY");
        stage.cluster.registry().forEach(stage::pause);
        load.volley();
        Thread.sleep(random.nextInt(300, 1_500));
        remove(node);
        Thread.sleep(random.nextInt(2_000, 4_000));
        stage.say("resume the registry");
        stage.cluster.registry().forEach(LocalProcess::resume);
    }

    private void remove(LocalProcess node) {
        switch (random.nextInt(3)) {
            case 0 -> stage.kill(List.of(node));
            case 1 -> stage.pause(node);
            default -> {
                stage.cutFromNodes(node);
            }
        }
    }
}
