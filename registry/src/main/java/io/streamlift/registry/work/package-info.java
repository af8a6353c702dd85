/**
 * Which streams must move, where to, and which node is to see to it: waves, repair and clean-up. Nothing is queued.
 * Work is always worked out from the records as they are, so none can be lost or done twice.
 */
package io.streamlift.registry.work;
