package io.streamlift.registry.server;

import io.streamlift.protocol.net.Addresses;
import io.streamlift.protocol.tls.Tls;
import io.streamlift.registry.state.MemberNames;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How to run one member. The constructor throws {@link IllegalArgumentException} with a sentence for a bad setting.
 *
 * @param listen {@code host:port} to listen on, for nodes and other members alike
 * @param advertised {@code host:port} at which others reach it
 * @param members the addresses of all members, its own included; after the first start any that are current will do
 * @param create true for the first start of a new registry; it has no effect once any of the members has data
 * @param vouched the operator's word that the directory is not an old copy, so that the member votes without waiting
 *     for others that are gone. A wrong word can lose records
 * @param snapshotEntries how many commands to apply between snapshots, at most
 * @param suspendMillis how long a member may be silent before the leader takes its vote
 * @param tls its certificate, or null to speak in the clear and believe anyone
 */
public record RegistrySettings(
        String name,
        Path dataDirectory,
        String listen,
        String advertised,
        List<String> members,
        boolean create,
        boolean vouched,
        long snapshotEntries,
        long suspendMillis,
        @Nullable Tls tls) {
    private static final long SNAPSHOT_ENTRIES = 16_384;

    /** Longer than a restart takes, so that the voters seldom change. */
    private static final long SUSPEND_MILLIS = 10_000;

    public RegistrySettings {
        if (!MemberNames.isValid(name)) {
            throw new IllegalArgumentException(MemberNames.RULE);
        }
        if (members.isEmpty()) {
            throw new IllegalArgumentException("give the addresses of the registry's members");
        }
        if (create && !members.contains(advertised)) {
            throw new IllegalArgumentException(
                    "to create a registry, this member's address " + advertised + " must be among " + members);
        }
        Stream.concat(Stream.of(listen, advertised), members.stream()).forEach(Addresses::parse);
        members = members.stream().distinct().toList();
    }

    /** A member that is reached where it listens. */
    public static RegistrySettings of(
            String name, Path dataDirectory, String listen, List<String> members, boolean create) {
        return of(name, dataDirectory, listen, listen, members, create);
    }

    public static RegistrySettings of(
            String name, Path dataDirectory, String listen, String advertised, List<String> members, boolean create) {
        return new RegistrySettings(
                name,
                dataDirectory,
                listen,
                advertised,
                members,
                create,
                false,
                SNAPSHOT_ENTRIES,
                SUSPEND_MILLIS,
                null);
    }

    public RegistrySettings withVouched(boolean word) {
        return new RegistrySettings(
                name, dataDirectory, listen, advertised, members, create, word, snapshotEntries, suspendMillis, tls);
    }

    public RegistrySettings withTls(@Nullable Tls own) {
        return new RegistrySettings(
                name, dataDirectory, listen, advertised, members, create, vouched, snapshotEntries, suspendMillis, own);
    }

    RegistrySettings withSnapshotEntries(long entries) {
        return new RegistrySettings(
                name, dataDirectory, listen, advertised, members, create, vouched, entries, suspendMillis, tls);
    }

    RegistrySettings withSuspendMillis(long millis) {
        return new RegistrySettings(
                name, dataDirectory, listen, advertised, members, create, vouched, snapshotEntries, millis, tls);
    }
}
