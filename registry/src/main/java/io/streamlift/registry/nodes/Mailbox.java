package io.streamlift.registry.nodes;

import io.streamlift.protocol.registry.Letter;
import io.streamlift.protocol.registry.RegistryReply;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * Letters between nodes that reach the registry but not each other. They are in one member's memory, and no part of its state, so senders
 * repeat them as they would on a network. When it is full, the oldest go. Any thread may use it.
 */
public final class Mailbox {
    private static final long MAX_BYTES = 8 << 20;
    private static final int MAX_LETTERS = 1_024;
    private static final int LETTERS_PER_ANSWER = 16;

    private final LinkedHashSet<Letter> letters = new LinkedHashSet<>();
    private long heldBytes;

    public synchronized RegistryReply post(Letter letter) {
        heldBytes += letters.add(letter) ? letter.body().length : 0;
        while (heldBytes > MAX_BYTES || letters.size() > MAX_LETTERS) {
            remove(letters.getFirst());
        }
        return new RegistryReply.Done("posted");
    }

    public synchronized RegistryReply fetch(int node) {
        List<Letter> taken = letters.stream()
                .filter(letter -> letter.to() == node)
                .limit(LETTERS_PER_ANSWER)
                .toList();
        taken.forEach(this::remove);
        return new RegistryReply.Letters(taken);
    }

    private void remove(Letter letter) {
        letters.remove(letter);
        heldBytes -= letter.body().length;
    }
}
