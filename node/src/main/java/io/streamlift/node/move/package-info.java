/**
 * One stream's reconfiguration by joint consensus: its learners catch up, and the registry promotes them. It belongs
 * to one shard's loop.
 */
package io.streamlift.node.move;
