package io.streamlift.storage.sealed;

/**
 * Ties the store to its journal.
 *
 * @param salt marks the frames of this store's journal
 * @param replayFrom everything journalled before this position is sealed
 * @param journalEnd the seals may rest on anything up to here, so a journal that ends sooner has lost something
 */
public record Progress(long salt, long replayFrom, long journalEnd) {}
