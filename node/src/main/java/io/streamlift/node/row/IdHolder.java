package io.streamlift.node.row;

import io.streamlift.protocol.stream.EventBlock;

/** What may hold a stream's recent ids. A busy stream's table of them is far larger than the processor's cache. */
public interface IdHolder {
    /** For prefetching: reads where the append's first id would be looked for. The result means nothing. */
    default long touchIdOf(EventBlock append) {
        return 0;
    }
}
