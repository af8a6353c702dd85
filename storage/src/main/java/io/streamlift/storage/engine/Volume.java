package io.streamlift.storage.engine;

import io.streamlift.storage.file.Folder;
import io.streamlift.storage.kv.KeyValueStore;

/** The place where one node keeps its files and its key-value store. */
public interface Volume {
    Folder folder();

    /** Opens the store, creating it if there is none. */
    KeyValueStore createStore();

    /** Opens the store, or throws {@link DamagedException} if it is missing or corrupt. */
    KeyValueStore openStore();

    /** Moves the files and the store, which is closed, out of the way in one atomic step. */
    void setAside();

    long usedBytes();

    long freeBytes();
}
