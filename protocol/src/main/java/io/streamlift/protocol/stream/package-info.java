/** Streams and their events. Events have one encoding, used on the wire, in the journal and in sealed history. */
package io.streamlift.protocol.stream;
