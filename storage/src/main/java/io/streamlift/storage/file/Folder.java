package io.streamlift.storage.file;

import java.util.List;

/** A flat set of files. Every method may block, and throws {@link UncheckedIOException} when the disk fails. */
public interface Folder {
    /** The names of the files, in order. */
    List<String> list();

    /** Creates an empty file, or empties an existing one. Its name may be lost in a crash until it is renamed. */
    OpenFile create(String name);

    OpenFile open(String name);

    /** Opens a file that will only be read, here and there. */
    default OpenFile openToRead(String name) {
        return open(name);
    }

    /** Renames atomically and durably, replacing any file that has the new name. */
    void rename(String from, String to);

    /** Deletes durably. */
    void delete(String name);

    /** Creates or replaces a small file, atomically and durably. */
    default void replace(String name, byte[] content) {
        String draft = name + ".draft";
        try (OpenFile file = create(draft)) {
            file.write(0, content, content.length);
            file.flush();
        }
        rename(draft, name);
    }

    /** The content of a small file, or its first {@code maxBytes}. */
    default byte[] read(String name, int maxBytes) {
        try (OpenFile file = open(name)) {
            return file.read(0, (int) Math.min(file.size(), maxBytes));
        }
    }
}
