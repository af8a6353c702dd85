package io.streamlift.protocol.stream;

import io.streamlift.protocol.wire.Bytes;

/** SipHash-2-4, a hash whose collisions cannot be found without its key. One instance hashes one input. */
final class SipHash {
    private long v0;
    private long v1;
    private long v2;
    private long v3;

    private SipHash(long key0, long key1) {
        v0 = key0 ^ 0x736f6d6570736575L;
        v1 = key1 ^ 0x646f72616e646f6dL;
        v2 = key0 ^ 0x6c7967656e657261L;
        v3 = key1 ^ 0x7465646279746573L;
    }

    static long of(long key0, long key1, byte[] bytes) {
        SipHash state = new SipHash(key0, key1);
        int whole = bytes.length & -Long.BYTES;
        for (int i = 0; i < whole; i += Long.BYTES) {
            state.absorb(Long.reverseBytes(Bytes.getLong(bytes, i)));
        }
        long word = 0;
        for (int i = whole; i < bytes.length; i++) {
            word |= (bytes[i] & 0xffL) << (Byte.SIZE * (i - whole));
        }
        state.absorb(word | (long) bytes.length << (Long.SIZE - Byte.SIZE));
        state.v2 ^= 0xff;
        state.rounds(4);
        return state.v0 ^ state.v1 ^ state.v2 ^ state.v3;
    }

    private void absorb(long word) {
        v3 ^= word;
        rounds(2);
        v0 ^= word;
    }

    private void rounds(int count) {
        for (int round = 0; round < count; round++) {
            v0 += v1;
            v1 = Long.rotateLeft(v1, 13) ^ v0;
            v0 = Long.rotateLeft(v0, 32);
            v2 += v3;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 += v3;
            v3 = Long.rotateLeft(v3, 21) ^ v0;
            v2 += v1;
            v1 = Long.rotateLeft(v1, 17) ^ v2;
            v2 = Long.rotateLeft(v2, 32);
        }
    }
}
