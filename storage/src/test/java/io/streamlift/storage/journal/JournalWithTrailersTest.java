package io.streamlift.storage.journal;

/** All that holds of a journal with end markers also holds once its frames have trailers. */
class JournalWithTrailersTest extends JournalTest {
    @Override
    Journal resume() {
        Journal journal = super.resume();
        journal.allowTrailers();
        return journal;
    }
}
