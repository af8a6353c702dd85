/**
 * Joins the journal and the sealed store into a {@link io.streamlift.storage.NodeStorage}.
 *
 * <p>It has no threads, clock or files of its own: it is given {@link io.streamlift.storage.engine.Workers} and a
 * {@link io.streamlift.storage.engine.Volume}, so the server and the simulator run the same code.
 */
package io.streamlift.storage.engine;
