package io.streamlift.local;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** What {@code cluster.json} holds: the processes of a cluster and their ports, which never change. */
record Layout(ClusterOptions options, List<Entry> entries) {
    private static final String FILE = "cluster.json";
    private static final JsonMapper JSON = new JsonMapper();

    /** One process. It serves HTTP on the port after its own. */
    record Entry(String name, boolean registry, String zone, int port) {
        String address() {
            return "127.0.0.1:" + port;
        }

        String httpAddress() {
            return "127.0.0.1:" + (port + 1);
        }
    }

    static Layout of(ClusterOptions options) {
        return new Layout(options, List.of())
                .adding(options.registryMembers(), true)
                .adding(options.nodes(), false);
    }

    static boolean existsIn(Path dir) {
        return Files.exists(dir.resolve(FILE));
    }

    static Layout load(Path dir) {
        if (!existsIn(dir)) {
            throw new IllegalArgumentException("there is no cluster in " + dir + "; make one with 'cluster up'");
        }
        return JSON.readValue(dir.resolve(FILE), Layout.class);
    }

    void save(Path dir) {
        FileTrees.replace(
                dir.resolve(FILE), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this));
    }

    Layout adding(int count, boolean registry) {
        List<Entry> all = new ArrayList<>(entries);
        long before = all.stream()
                .filter(entry -> entry.registry == registry)
                .mapToLong(entry -> Long.parseLong(entry.name.replaceAll("\\D", "")))
                .max()
                .orElse(0);
        for (long index = before; index < before + count; index++) {
            String name = (registry ? "registry-" : "node-") + (index + 1);
            all.add(new Entry(name, registry, "zone-" + (index % options.zones() + 1), nextPort(all)));
        }
        return new Layout(options, List.copyOf(all));
    }

    Layout without(String name) {
        return new Layout(
                options,
                entries.stream().filter(entry -> !entry.name.equals(name)).toList());
    }

    private int nextPort(List<Entry> taken) {
        if (options.basePort() != 0) {
            int port = taken.isEmpty() ? options.basePort() : taken.getLast().port + 2;
            if (!Ports.isPairFree(port)) {
                throw new IllegalStateException("port " + port + " or the next is in use; choose another base port");
            }
            return port;
        }
        while (true) {
            int port = Ports.nextPair();
            if (taken.stream().noneMatch(entry -> entry.port == port)) {
                return port;
            }
        }
    }
}
