package io.streamlift.registry.server;

import static java.util.Objects.requireNonNull;

import io.streamlift.protocol.file.CopiedDirectory;
import io.streamlift.protocol.file.DurableFiles;
import io.streamlift.registry.link.MarkFile;
import io.streamlift.registry.raft.VotersFile;
import io.streamlift.registry.wire.Peer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's data directory, locked against other processes, and the note of whose it is. */
final class MemberDirectory implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(MemberDirectory.class);
    private static final String LOCK = "lock";
    private static final String NOTE = "member.properties";

    /** Rises with each release that changes the state machine's rules or its bytes, so that earlier releases refuse the directory. */
    private static final String FORMAT = "6";

    private static final Set<String> READABLE_FORMATS = Set.of("5", FORMAT);

    private static final String MARK = "committed.mark";
    private static final String UNFIT = "unfit.txt";

    /**
     * The membership under which the log was last written.
     *
     * @param founders the members to assume while the log names none; Ratis stores them only once it has a leader
     */
    record Membership(UUID group, String id, List<Peer> founders) {}

    private final Path path;
    private final FileChannel lock;
    private final CopiedDirectory flushed;
    private final MarkFile committed;
    private volatile @Nullable Membership membership;
    private volatile @Nullable String unfit;
    private boolean formatIsRaised;

    private MemberDirectory(Path path, String name, FileChannel lock) throws IOException {
        this.path = path;
        this.lock = lock;
        takeLock();
        flushed = CopiedDirectory.flushIfNew(path, LOCK, lock);
        membership = Files.notExists(path.resolve(NOTE))
                ? null
                : Files.size(path.resolve(NOTE)) == 0 ? recover(path, name) : read(path, name);
        if (!Files.notExists(path.resolve(UNFIT))) {
            unfit = new String(Files.readAllBytes(path.resolve(UNFIT)), StandardCharsets.UTF_8).strip();
        }
        try {
            committed = new MarkFile(path.resolve(MARK));
        } catch (UncheckedIOException e) {
            throw new IOException(e.getMessage(), e);
        }
    }

    static MemberDirectory open(Path given, String name) throws IOException {
        Path path = Files.createDirectories(given).toRealPath();
        if (Files.notExists(path.resolve(NOTE))) {
            requireBlank(path);
        }
        FileChannel lock = FileChannel.open(
                path.resolve(LOCK), StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
        try {
            return new MemberDirectory(path, name, lock);
        } catch (IOException e) {
            lock.close();
            throw e;
        }
    }

    Path path() {
        return path;
    }

    /** Null if the directory is blank. */
    @Nullable
    Membership membership() {
        return membership;
    }

    /** The last command that this directory's member knew to be committed. Ratis keeps no such thing. */
    MarkFile committed() {
        return committed;
    }

    /** Why the data must not be used or given to another member, or null if it may. */
    @Nullable
    String unfit() {
        return unfit;
    }

    /** From now on, and after a restart too, the member counts as one that has lost its disk. Nothing is deleted. */
    synchronized void markUnfit(String reason) throws IOException {
        unfit = reason;
        DurableFiles.replace(path.resolve(UNFIT), reason + "\n");
    }

    /** Makes earlier releases refuse the directory. It must come before this release's commands can reach the log. */
    void raiseFormat() throws IOException {
        if (!formatIsRaised) {
            save(requireNonNull(membership));
        }
    }

    void save(Membership next) throws IOException {
        Properties note = new Properties();
        note.setProperty("format", FORMAT);
        note.setProperty("group", next.group().toString());
        note.setProperty("id", next.id());
        next.founders().forEach(peer -> note.setProperty("founder." + peer.id(), peer.address()));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        note.store(out, "A member of a Streamlift registry. Do not edit.");
        DurableFiles.replace(path.resolve(NOTE), out.toByteArray());
        membership = next;
        formatIsRaised = true;
        flushed.noteInUse();
    }

    @Override
    public void close() throws IOException {
        committed.save().join();
        lock.close();
    }

    private void takeLock() throws IOException {
        String inUse = "the data directory " + path + " is in use by another process";
        try {
            if (lock.tryLock() == null) {
                throw new IOException(inUse);
            }
        } catch (OverlappingFileLockException e) {
            throw new IOException(inUse, e);
        }
    }

    /** A new volume may come with hidden entries, such as {@code .snapshot}. */
    private static void requireBlank(Path path) throws IOException {
        Set<String> harmless = Set.of(LOCK, NOTE + ".tmp", "lost+found");
        try (Stream<Path> entries = Files.list(path)) {
            if (entries.map(entry -> entry.getFileName().toString())
                    .anyMatch(name -> !name.startsWith(".") && !harmless.contains(name))) {
                throw new IOException("the data directory " + path + " is not empty, and is not a registry member's");
            }
        }
    }

    /** On a full disk, 0.4.0 emptied the note. The log says whose it is, and no start trusts it to be the latest anyway. */
    private static @Nullable Membership recover(Path path, String name) throws IOException {
        LOG.warn(
                "{} is empty, as a full disk left it in 0.4.0. The member takes its identity from its log",
                path.resolve(NOTE));
        return VotersFile.readAny(path)
                .map(stored -> new Membership(
                        stored.group(),
                        stored.voters().stream()
                                .filter(voter -> voter.name().equals(name))
                                .findAny()
                                .orElseGet(() -> Peer.fresh(name, ""))
                                .id(),
                        stored.voters()))
                .orElse(null);
    }

    private static Membership read(Path path, String name) throws IOException {
        Properties note = new Properties();
        try (InputStream in = Files.newInputStream(path.resolve(NOTE))) {
            note.load(in);
            String id = note.getProperty("id", "");
            if (!id.startsWith(name + "@")) {
                throw new IOException("the data directory " + path + " belongs to registry member '"
                        + new Peer(id, "").name() + "', not '" + name + "'");
            }
            String format = note.getProperty("format", "1");
            if (!READABLE_FORMATS.contains(format)) {
                throw new IOException(
                        "the data directory " + path + " has format " + format
                                + ", which this version of Streamlift cannot read. It has not been changed; run the version that wrote it");
            }
            List<Peer> founders = note.stringPropertyNames().stream()
                    .filter(key -> key.startsWith("founder."))
                    .sorted()
                    .map(key -> new Peer(key.substring("founder.".length()), note.getProperty(key)))
                    .toList();
            return new Membership(UUID.fromString(note.getProperty("group", "")), id, founders);
        } catch (IllegalArgumentException e) {
            throw new IOException(
                    path.resolve(NOTE) + " is damaged; start the member on an empty directory, and it will rejoin", e);
        }
    }
}
