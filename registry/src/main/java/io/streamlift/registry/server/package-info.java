/**
 * The member process: its directory, its one port, and the rules by which it may vote (P5). One thread of its own
 * takes the member through admission, and again whenever it finds itself left out.
 */
package io.streamlift.registry.server;
