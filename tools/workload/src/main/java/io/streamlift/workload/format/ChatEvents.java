package io.streamlift.workload.format;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.time.Instant;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Chat messages as JSON of about 420 bytes, which compress about as real ones do. A channel has 40 authors, some far busier than the
 * others. The text is made of invented words, whose frequencies follow Zipf's law.
 */
final class ChatEvents {
    private static final int AUTHORS = 40;
    private static final int WORDS = 16_384;
    private static final int MEAN_WORDS = 10;
    private static final long FIRST_MILLIS = 1_767_225_600_000L;
    private static final long ID_EPOCH_MILLIS = 1_420_070_400_000L;
    private static final int MILLIS_BETWEEN = 30_000;
    private static final String[] VOCABULARY =
            IntStream.range(0, WORDS).mapToObj(ChatEvents::word).toArray(String[]::new);

    private ChatEvents() {}

    static byte[] json(int stream, long serial, long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        long channel = SplitMix.next(stream);
        long author = authorIn(channel, random);
        long millis = FIRST_MILLIS
                + (channel >>> 32)
                + (serial & Integer.MAX_VALUE) * MILLIS_BETWEEN
                + random.nextInt(MILLIS_BETWEEN);
        StringBuilder out = new StringBuilder(512)
                .append("{\"id\":\"")
                .append(idAt(millis, random))
                .append("\",\"channel_id\":\"")
                .append(channel >>> 4)
                .append("\",\"community_id\":\"")
                .append(SplitMix.next(channel) >>> 4)
                .append("\",\"author\":{\"id\":\"")
                .append(author >>> 4)
                .append("\",\"name\":\"")
                .append(Long.toString(SplitMix.next(author) >>> 24, Character.MAX_RADIX))
                .append("\",\"avatar\":\"")
                .append(Long.toHexString(SplitMix.next(author + 1)))
                .append(Long.toHexString(SplitMix.next(author + 2)))
                .append("\"},\"sent_at\":\"")
                .append(Instant.ofEpochMilli(millis))
                .append("\",\"nonce\":\"")
                .append(idAt(millis - random.nextInt(1_000), random))
                .append("\",\"content\":\"")
                .append(VOCABULARY[zipf(WORDS, random)]);
        while (random.nextInt(MEAN_WORDS) > 0) {
            out.append(' ').append(VOCABULARY[zipf(WORDS, random)]);
        }
        out.append("\",\"mentions\":[");
        if (random.nextInt(8) == 0) {
            out.append('"').append(authorIn(channel, random) >>> 4).append('"');
        }
        out.append("],\"attachments\":[],\"reply_to\":")
                .append(random.nextInt(6) == 0 ? "\"" + idAt(millis - random.nextInt(600_000), random) + "\"" : "null")
                .append(",\"pinned\":false,\"flags\":0}");
        return out.toString().getBytes(US_ASCII);
    }

    private static long authorIn(long channel, SplittableRandom random) {
        return SplitMix.next(channel + 1 + zipf(AUTHORS, random));
    }

    /** A time and 22 random bits, as chat services make their ids. */
    private static long idAt(long millis, SplittableRandom random) {
        return ((millis - ID_EPOCH_MILLIS) << 22 | random.nextInt(1 << 22)) & Long.MAX_VALUE;
    }

    /** Below the count, with a chance that falls as one over the rank. */
    private static int zipf(int count, SplittableRandom random) {
        return (int) StrictMath.pow(count + 1, random.nextDouble()) - 1;
    }

    /** Common words are short. */
    private static String word(int rank) {
        SplittableRandom random = new SplittableRandom(rank);
        StringBuilder word = new StringBuilder();
        for (int left = rank + 1; left > 0; left /= 24) {
            word.append("tnshrdlcmwfgypbk".charAt(random.nextInt(16))).append("eeaaoiu".charAt(random.nextInt(7)));
        }
        return random.nextBoolean()
                ? word.toString()
                : word.append("snrtd".charAt(random.nextInt(5))).toString();
    }
}
