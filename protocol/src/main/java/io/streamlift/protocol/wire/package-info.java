/** Bytes in and out: big-endian numbers, varints and length-prefixed strings. Readers trust no input. */
package io.streamlift.protocol.wire;
