/**
 * What replicas have sealed, laid out in a key-value store: states, the unsettled list, chunks and recent ids.
 *
 * <p>Everything here blocks. One thread at a time writes, and any number read.
 */
package io.streamlift.storage.sealed;
