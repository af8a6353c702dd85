package io.streamlift.client.core;

/** Whether somebody, for whom a change is being made, still wants it. It is asked before each attempt is sent. */
public interface Consent {
    Consent ALWAYS = () -> Answer.GIVEN;

    enum Answer {
        GIVEN,
        /** The attempt is put off, and the question asked again. */
        NOT_KNOWN,
        /** The call ends as if its time had run out. */
        WITHDRAWN
    }

    /** Called on the client's I/O thread, so it must not block. */
    Answer ask();

    /** The change has just been fitted to how things stand now. So consent must rest on nothing that was learnt before. */
    default void renew() {}

    /** What a read asks, or any other request that changes nothing. */
    default Consent forQuestions() {
        return ALWAYS;
    }
}
