/**
 * Turns the inventories of a cluster's stopped nodes into the steps that fill a new registry. It does no I/O, and runs in the operator's
 * command and in the simulator. See docs/design/rebuild.md.
 */
package io.streamlift.registry.rebuild;
