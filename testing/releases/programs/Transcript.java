import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.command.Command;
import io.streamlift.registry.kv.Cursor;
import io.streamlift.registry.kv.Family;
import io.streamlift.registry.kv.MemoryStore;
import io.streamlift.registry.state.Registry;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

final HexFormat hex = HexFormat.of();

/** Replays the whole log in a registry member's directory, and prints each command after the rows that it puts and deletes. */
void main(String[] args) throws IOException {
    MemoryStore store = new MemoryStore();
    Registry registry = new Registry(store);
    Map<String, String> before = new TreeMap<>();
    commandsIn(Path.of(args[0])).forEach((position, bytes) -> {
        registry.apply(position, Command.read(new WireReader(bytes)));
        Map<String, String> after = rowsOf(store);
        after.forEach((key, value) -> {
            if (!value.equals(before.remove(key))) {
                IO.println("put " + key + " " + value);
            }
        });
        before.keySet().forEach(key -> IO.println("delete " + key));
        before.clear();
        before.putAll(after);
        IO.println("command " + position + " " + hex.formatHex(bytes));
    });
}

Map<Long, byte[]> commandsIn(Path directory) throws IOException {
    Map<Long, byte[]> commands = new TreeMap<>();
    try (Stream<Path> files = Files.walk(directory)) {
        for (Path file : files.filter(each -> each.getFileName().toString().startsWith("log_")).toList()) {
            var range = LogSegmentPath.matchLogSegment(file).getStartEnd();
            LogSegment.readSegmentFile(file.toFile(), range, SizeInBytes.valueOf("8MB"), CorruptionPolicy.EXCEPTION, null, entry -> {
                if (entry.hasStateMachineLogEntry()) {
                    commands.put(entry.getIndex() + 1, entry.getStateMachineLogEntry().getLogData().toByteArray());
                }
            });
        }
    }
    return commands;
}

Map<String, String> rowsOf(MemoryStore store) {
    Map<String, String> rows = new TreeMap<>();
    for (Family family : Registry.FAMILIES) {
        try (Cursor cursor = store.forward(family, new byte[0], null)) {
            while (cursor.next()) {
                rows.put(family.name() + ":" + hex.formatHex(cursor.key()), hex.formatHex(cursor.value()));
            }
        }
    }
    return rows;
}
