package io.streamlift.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** What is passed on unparsed could forge fields or events, so the parser must agree on every text that is. */
class CompactJsonTest {
    private static final List<String> USUAL = List.of(
            "{\"user\":12,\"text\":\"h\u00e9 \u20ac \ud83d\ude00 \\\"a\\\"\\n\\\\/\",\"to\":[1,-0.5e+10,true,false,null,{},[]]}",
            "{\"\ud83d\ude00\u00e9\\t\":{\"\":[[0E1,10.25]]}}",
            "\"\"",
            "-0");

    private static final byte[] TELLING = "{}[],:\"\\/ \n019-+.eEtfnu".getBytes(UTF_8);

    @Test
    void usualJsonIsRecognised() {
        assertThat(USUAL).allMatch(text -> isRecognisedRightly(text.getBytes(UTF_8)));
    }

    @Test
    void whatIsBeyondTheParsersLimitsIsNot() {
        assertThat(List.of(
                        "", "[".repeat(600) + "]".repeat(600), "1".repeat(2_000), "{\"" + "a".repeat(60_000) + "\":1}"))
                .noneMatch(text -> CompactJson.is(text.getBytes(UTF_8)));
    }

    @Test
    void theParserAgreesOnEveryBeginningOfACharacter() {
        for (int pair = 0; pair <= 0xFFFF; pair++) {
            for (String rest : List.of("", "80", "bfbf")) {
                var _ = isRecognisedRightly(HexFormat.of().parseHex("22%04x%s22".formatted(pair, rest)));
            }
        }
    }

    @Test
    void theParserAgreesOnTextsThatAreSlightlyChanged() {
        Random random = new Random(1);
        int recognised = 0;
        for (int round = 0; round < 200_000; round++) {
            byte[] text = USUAL.get(random.nextInt(USUAL.size())).getBytes(UTF_8);
            for (int changes = 1 + random.nextInt(3); changes > 0; changes--) {
                text = changed(text, random);
            }
            recognised += isRecognisedRightly(text) ? 1 : 0;
        }
        assertThat(recognised).isBetween(10_000, 190_000);
    }

    private static byte[] changed(byte[] text, Random random) {
        int at = random.nextInt(text.length + 1);
        int resume = Math.min(text.length, at + random.nextInt(3));
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        out.write(text, 0, at);
        if (random.nextInt(4) > 0) {
            out.write(random.nextBoolean() ? random.nextInt() : TELLING[random.nextInt(TELLING.length)]);
        }
        out.write(text, resume, text.length - resume);
        return out.toByteArray();
    }

    private static boolean isRecognisedRightly(byte[] text) {
        boolean compact = CompactJson.is(text);
        if (compact) {
            assertThat(Json.parse(text, JsonInput::anyValue))
                    .as(() -> new String(text, UTF_8))
                    .isEqualTo(text);
        }
        return compact;
    }
}
