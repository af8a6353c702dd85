/**
 * The protocol on a member's port. After the greeting, each frame is a number that the caller chose and a {@code Call},
 * and is answered, in any order, by a frame of that number and an {@code Answer}.
 */
package io.streamlift.registry.wire;
