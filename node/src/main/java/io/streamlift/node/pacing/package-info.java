/**
 * Rate limits for background work, steered by the delay that appends see.
 */
package io.streamlift.node.pacing;
