package io.streamlift.node.background;

import io.streamlift.node.leader.Leaders;
import io.streamlift.node.log.ReplicaState;
import io.streamlift.node.outbox.RegistryClient;
import io.streamlift.node.peer.Sender;
import io.streamlift.node.peer.StreamMessage;
import io.streamlift.node.recovery.CopyReader;
import io.streamlift.node.replica.Replica;
import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Rank;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.registry.Exclusion;
import io.streamlift.protocol.registry.RecordChange;
import io.streamlift.protocol.registry.WorkItem;
import io.streamlift.protocol.stream.StreamName;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Frees the copies that records have left out. An epoch without this node shows that it is no member any more, but not
 * that anybody else can still read the events. So a copy that has left only stops voting, and is freed once a majority of
 * the present quorum has said that it holds a later epoch's log, durably, and has read its history back, and the
 * registry has said after that that the stream needs no recovery.
 *
 * <p>The registry also refuses a copy that outranks the log with which its stream went on after an {@linkplain Exclusions exclusion}. That
 * copy mends no other, and is freed only once {@link CopySaver} has written its last events to a file.
 *
 * <p>The quorum is asked when the registry orders it, which is after some slack and never for a lost stream, or when a
 * new plan needs this node to copy the stream afresh.
 */
public final class ReplicaGc {
    private static final long ASK_AGAIN_MILLIS = 200;

    /** How long an order keeps its place in the job's window. A later answer still counts. */
    private static final long ORDER_MILLIS = 1_000;

    /** A question that is forgotten is only asked again. */
    private static final int MAX_QUESTIONS = 8_192;

    private static final class Question {
        final int copyEpoch;

        /** The members that have answered, and in which boot. */
        final Map<Integer, Integer> holders = new HashMap<>(4);

        long askedMillis = Long.MIN_VALUE / 2;

        boolean askingRegistry;

        /** The view in which the registry was asked, if it has said that the copy outranks no exclusion. A retirement can change that. */
        long continuedInView = -1;

        /** What the copy holds beyond this rank is in a file. */
        @Nullable
        Rank savedBeyond;

        /** The leader that waits to send a new copy, if any. */
        int leader = NodeList.NOBODY;

        Runnable orderDone = () -> {};

        Question(int copyEpoch) {
            this.copyEpoch = copyEpoch;
        }

        void endOrder() {
            Runnable done = orderDone;
            orderDone = () -> {};
            done.run();
        }
    }

    private final BackgroundContext shard;
    private final Leaders leaders;
    private final CopySaver saver;
    private final LinkedHashMap<StreamName, Question> questions = new LinkedHashMap<>();

    public ReplicaGc(BackgroundContext shard, Leaders leaders, CopyReader reader) {
        this.shard = shard;
        this.leaders = leaders;
        saver = new CopySaver(shard, reader);
    }

    /** Takes an item of the registry's list of copies to drop. See {@link WorkItem#target}. */
    public void take(WorkItem item, Runnable done) {
        shard.cache.with(item.stream(), replica -> {
            replica.noteUseByMove();
            shard.replicas.learn(replica, item.record());
            shard.replicas.fenceIfBlank(replica);
            int epoch = item.record().epoch();
            if (!replica.state().hasLeft()) {
                report(replica, new RecordChange.Dropped(item.stream(), epoch), done);
            } else if (item.target().isEmpty() || replica.state().copyEpoch() >= epoch) {
                report(replica, new RecordChange.Left(item.stream(), epoch), done);
            } else {
                Question question = ask(replica);
                question.endOrder();
                question.orderDone = done;
                shard.host.schedule(ORDER_MILLIS, question::endOrder);
            }
        });
    }

    /** A leader wants to send a new copy, which cannot be stored beside the one that has left. */
    public void makeRoom(Replica replica, int leader) {
        if (replica.state().hasLeft() && replica.record().lists(shard.self())) {
            ask(replica).leader = leader;
        }
    }

    /** Answers another node whose copy has left, unless this one cannot yet stand in for it. */
    public void answer(Replica replica, int from, int copyEpoch) {
        replica.noteUseByMove();
        if (!supersedes(replica, copyEpoch)) {
            // A crash can come between a promise and its mark, and an idle stream would then never write one.
            leaders.attend(replica, false);
            return;
        }
        Runnable confirm = () -> {
            if (supersedes(replica, copyEpoch)) {
                shard.replicas.afterDurable(
                        replica, () -> shard.send(from, replica, new StreamMessage.Held(copyEpoch)));
            }
        };
        if (replica.log().floor() >= replica.log().memoryStart()) {
            confirm.run();
        } else {
            shard.history.verify(replica, from, intact -> {
                if (intact) {
                    confirm.run();
                }
            });
        }
    }

    public void held(Replica replica, Sender holder, int copyEpoch) {
        Question question = questions.get(replica.stream());
        ReplicaState state = replica.state();
        if (question == null || !state.hasLeft() || copyEpoch != state.copyEpoch() || copyEpoch != question.copyEpoch) {
            return;
        }
        question.holders.put(holder.node(), holder.boot());
        if (question.askingRegistry || !isHeld(replica, question)) {
            return;
        }
        if (!shard.registryClient.isOverloaded()) {
            askRegistry(replica, question);
        }
    }

    /** A recovery is reading the copy, and may go on with it. No answer that is on its way may free it now. */
    public void keep(StreamName stream) {
        questions.remove(stream);
    }

    /** A node that has been retired by force runs on until it hears of that, and this node's view may be as old as its own. */
    private void askRegistry(Replica copy, Question question) {
        StreamName stream = copy.stream();
        question.askingRegistry = true;
        shard.registryClient.changeInBatch(mayFree(copy, question.savedBeyond), new RegistryClient.Outcome() {
            @Override
            public void accept(@Nullable StreamRecord record) {
                question.askingRegistry = false;
                if (record != null) {
                    shard.cache.with(stream, replica -> {
                        shard.replicas.learn(replica, record);
                        if (questions.get(stream) == question && isHeld(replica, question)) {
                            free(replica, question);
                        }
                    });
                }
            }

            @Override
            public void unmade(StreamRecord record) {
                question.askingRegistry = false;
                if (question.savedBeyond != null) {
                    // The stream may have given up more since, so the next order begins again.
                    question.savedBeyond = null;
                } else {
                    saver.save(stream, exclusion -> saved(stream, question, exclusion));
                }
            }
        });
    }

    private void saved(StreamName stream, Question question, Exclusion exclusion) {
        question.savedBeyond = exclusion.last();
        shard.cache.with(stream, replica -> {
            if (questions.get(stream) == question && !question.askingRegistry && isHeld(replica, question)) {
                askRegistry(replica, question);
            }
        });
    }

    private RecordChange mayFree(Replica copy, @Nullable Rank savedBeyond) {
        Rank last =
                savedBeyond != null ? savedBeyond : Rank.of(copy.log().last().rank());
        return new RecordChange.MayFree(copy.stream(), copy.state().copyEpoch(), last);
    }

    /** Runs the task unless the replica is a copy that has left, and the stream may have gone on with other events after a false vouch. */
    public void unlessForked(Replica replica, Consumer<Replica> task) {
        Question question = replica.state().hasLeft() ? questionAbout(replica) : null;
        long view = shard.membership.view().version();
        if (question == null || question.continuedInView == view) {
            task.accept(replica);
        } else if (!shard.registryClient.isOverloaded()) {
            StreamName stream = replica.stream();
            shard.registryClient.change(mayFree(replica, null), new RegistryClient.Outcome() {
                @Override
                public void accept(@Nullable StreamRecord record) {
                    if (record != null && questions.get(stream) == question) {
                        question.continuedInView = view;
                        shard.cache.with(stream, task);
                    }
                }

                @Override
                public void unmade(StreamRecord record) {}
            });
        }
    }

    private boolean isHeld(Replica replica, Question question) {
        return replica.state().hasLeft()
                && replica.state().copyEpoch() == question.copyEpoch
                && replica.record().quorum().majority(node -> holds(question, node))
                && !shard.membership.view().needsRecovery(replica.record());
    }

    private void free(Replica replica, Question question) {
        StreamRecord record = replica.record();
        replica.noteUseByMove();
        questions.remove(replica.stream());
        shard.replicas.free(replica);
        if (record.lists(shard.self()) && question.leader != NodeList.NOBODY) {
            shard.send(question.leader, replica, new StreamMessage.Nudge());
        }
        Runnable done = question.orderDone;
        question.orderDone = () -> {};
        report(replica, new RecordChange.Dropped(replica.stream(), record.epoch()), done);
    }

    /** The mark of any later epoch follows everything that was ever committed of that copy. */
    private boolean supersedes(Replica replica, int copyEpoch) {
        return replica.record().quorum().contains(shard.self())
                && replica.log().last().ballot().epoch() > copyEpoch;
    }

    /** A member's word ends with its boot, since it may come back on another disk. */
    private boolean holds(Question question, int node) {
        Integer boot = question.holders.get(node);
        return boot != null && shard.peers.isInBoot(node, boot);
    }

    private Question ask(Replica replica) {
        Question question = questionAbout(replica);
        if (shard.nowMillis() - question.askedMillis >= ASK_AGAIN_MILLIS) {
            question.askedMillis = shard.nowMillis();
            NodeList quorum = replica.record().quorum();
            // If those that have answered are a majority now, and were not then, only another answer shows it.
            boolean enough = quorum.majority(node -> holds(question, node));
            quorum.stream()
                    .filter(node -> (enough || !holds(question, node)) && shard.peers.isAlive(node))
                    .forEach(node -> shard.send(node, replica, new StreamMessage.AskHeld(question.copyEpoch)));
        }
        return question;
    }

    private Question questionAbout(Replica replica) {
        Question question = questions.get(replica.stream());
        if (question == null || question.copyEpoch != replica.state().copyEpoch()) {
            question = new Question(replica.state().copyEpoch());
            questions.put(replica.stream(), question);
            if (questions.size() > MAX_QUESTIONS) {
                questions.pollFirstEntry();
            }
        }
        return question;
    }

    private void report(Replica replica, RecordChange change, Runnable done) {
        shard.replicas.afterDurable(replica, () -> send(change, done));
    }

    /** A freed copy is reported until the registry answers. It would not ask again if the stream were lost meanwhile. */
    private void send(RecordChange change, Runnable done) {
        shard.registryClient.changeInBatch(change, record -> {
            if (record == null && change instanceof RecordChange.Dropped) {
                shard.host.schedule(ORDER_MILLIS, () -> send(change, () -> {}));
            }
            done.run();
        });
    }
}
