package io.streamlift.feed.core;

/** What the registry has told a worker of vouches. The worker's questions are numbered from 1. */
final class VouchWatch {
    private long asked;
    private long ended;
    private long ruledOutBy;
    private int count;

    /** Returns the number of a question that is about to be sent. */
    long ask() {
        return ++asked;
    }

    /** With an answer, or without. */
    void ended(long question) {
        ended = Math.max(ended, question);
    }

    void answered(long question, int vouches) {
        count = Math.max(count, vouches);
        ruledOutBy = vouches == 0 ? Math.max(ruledOutBy, question) : ruledOutBy;
    }

    /** How many there have been since the feed began, at least. */
    int count() {
        return count;
    }

    long nextQuestion() {
        return asked + 1;
    }

    boolean hasEnded(long question) {
        return ended >= question;
    }

    /** Whether there had been no vouch when that question was sent. */
    boolean isRuledOutAt(long question) {
        return ruledOutBy >= question;
    }

    boolean wasLastRuledOut() {
        return isRuledOutAt(ended);
    }
}
