/**
 * The feed's collector and a group's worker, with no I/O, clock or thread of their own. The thread that drives their {@link
 * io.streamlift.client.core.ClientCore} drives them too, over sockets or in the simulator. They keep P10.
 */
package io.streamlift.feed.core;
