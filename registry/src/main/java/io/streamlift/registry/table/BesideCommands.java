package io.streamlift.registry.table;

import java.util.function.Supplier;

/** How a query lets commands go on while it reads many rows. Whatever else it has seen of the state may have changed afterwards. */
public interface BesideCommands {
    /** For a caller that applies commands on the same thread. */
    BesideCommands NEVER = Supplier::get;

    <T> T read(Supplier<T> reader);
}
