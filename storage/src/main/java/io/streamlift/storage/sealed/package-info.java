/**
 * What replicas have sealed: buffers in memory, over two trees of sorted runs, one of states and one of history. A newer
 * layer wins over an older. The manifest says which runs there are, and how much of the journal they cover.
 *
 * <p>Everything here blocks. One thread at a time seals, one spills, one for each tree merges, and any number read.
 */
package io.streamlift.storage.sealed;
