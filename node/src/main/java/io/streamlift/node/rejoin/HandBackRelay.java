package io.streamlift.node.rejoin;

import io.streamlift.node.peer.PeerMessage;
import io.streamlift.node.replica.ShardContext;
import io.streamlift.protocol.registry.Letter;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.MalformedException;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.protocol.wire.WireWriter;
import io.streamlift.storage.WitnessStatement;
import java.util.function.ObjIntConsumer;

/**
 * Carries a hand-back through the registry, between an owner and a witness that cannot reach each other. A letter is a statement: with its
 * events it is an offer, and without them the owner's leave to drop them.
 */
public final class HandBackRelay {
    private final ShardContext home;
    private final ObjIntConsumer<PeerMessage> receiver;
    private boolean fetching;

    /** {@code receiver} is given each message that arrives, and its sender. */
    public HandBackRelay(ShardContext home, ObjIntConsumer<PeerMessage> receiver) {
        this.home = home;
        this.receiver = receiver;
    }

    void post(int node, WitnessStatement statement) {
        if (!home.registryClient.isOutOfTouch()) {
            WireWriter body = new WireWriter();
            statement.write(body);
            home.host.ask(new NodeRequest.PostLetter(new Letter(home.self(), node, body.toByteArray())), _ -> {});
        }
    }

    void fetch() {
        if (!fetching) {
            fetching = true;
            home.host.ask(new NodeRequest.FetchLetters(home.self()), reply -> {
                fetching = false;
                if (reply instanceof RegistryReply.Letters(var letters)) {
                    letters.forEach(this::open);
                }
            });
        }
    }

    private void open(Letter letter) {
        WitnessStatement statement;
        try {
            statement = WitnessStatement.read(new WireReader(letter.body()));
        } catch (MalformedException _) {
            // As good as lost.
            return;
        }
        receiver.accept(
                statement.hasEvents() ? new PeerMessage.HandBack(statement) : new PeerMessage.TakenBack(statement),
                letter.from());
    }
}
