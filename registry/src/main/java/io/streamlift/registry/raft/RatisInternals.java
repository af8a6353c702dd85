package io.streamlift.registry.raft;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.DivisionProperties;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;
import org.apache.ratis.util.AwaitToRun;

/** The private fields of Ratis 3.3.0 that the registry reaches. Every start needs them, so a version that lacks one fails every test. */
final class RatisInternals {
    private RatisInternals() {}

    /** Ratis offers no other way to store the term and vote. This must come before it loads them. */
    static void setMetadataFile(RaftStorage storage, RaftStorageMetadataFile file) {
        @SuppressWarnings("unchecked") // Ratis reads it back only as that interface.
        var reference = (AtomicReference<RaftStorageMetadataFile>) field(field(storage, "metaFile"), "ref");
        reference.set(file);
    }

    /** The thread that evicts the log's cache. */
    static AwaitToRun cacheEvictorOf(RaftLog log) {
        return (AwaitToRun) field(log, "cacheEviction");
    }

    /** Ratis offers no other way to change a timeout while it runs. */
    static void setProperties(RaftServer.Division division, DivisionProperties properties) {
        try {
            declared(division, "divisionProperties").set(division, properties);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis keeps its timeouts elsewhere", e);
        }
    }

    private static Object field(Object owner, String name) {
        try {
            return declared(owner, name).get(owner);
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("this version of Ratis has no " + name + " in " + owner.getClass(), e);
        }
    }

    private static Field declared(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
