package io.streamlift.storage.engine;

import io.streamlift.storage.file.Folder;

/** The place where one node keeps its files. */
public interface Volume {
    Folder folder();

    /** The folder around that one, which stays when that is set aside. */
    Folder outerFolder();

    /** Moves the files, none of which is open, out of the way in one atomic step. */
    void setAside();

    /** How many of the directories that were set aside are still there. */
    int countSetAside();

    long usedBytes();

    long freeBytes();

    /** The size of the whole disk. */
    default long sizeBytes() {
        return usedBytes() + freeBytes();
    }

    /** Has {@link #freeBytes} measured again, if it is not always exact. */
    default void measureFree() {}
}
