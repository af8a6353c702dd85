/**
 * What the registry stores. Whatever grows with the number of streams stays in the key-value store; the rest is held
 * in memory as well, and loaded at start. One command's changes reach the store in one atomic write.
 */
package io.streamlift.registry.table;
