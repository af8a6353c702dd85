/**
 * Replicas at rest, kept in primitive arrays with no object for any of them. This package only stores them, and belongs to
 * one shard's loop. The rules are in {@code replica}.
 */
package io.streamlift.node.row;
