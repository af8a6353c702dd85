package io.streamlift.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeList;
import io.streamlift.protocol.cluster.Retention;
import io.streamlift.protocol.cluster.StreamRecord;
import io.streamlift.protocol.wire.WireWriter;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client from before the fifth release cannot read a retention with two positions. */
class EarlierClientTest {
    private static final StreamRecord BOTH = recordWith(new Retention(7, 0, 3, false, 2));
    private static final StreamRecord ORDERED = recordWith(new Retention(2, 0, 3, false));
    private static final StreamRecord GONE = recordWith(new Retention(7, 0, 3, false));

    @Test
    void itsTailsAndItsChangesGoByWhatWasOrdered() {
        assertThat(bytesOf(new Response.Subscribed(1, 7, BOTH, 9), 0))
                .isEqualTo(bytesOf(new Response.Subscribed(1, 7, ORDERED, 9), Integer.MAX_VALUE));
        assertThat(bytesOf(new Response.Retained(1, BOTH, 7, 9), 0))
                .isEqualTo(bytesOf(new Response.Retained(1, ORDERED, 7, 9), Integer.MAX_VALUE));
    }

    @Test
    void otherAnswersShowAllThatIsGone() {
        assertThat(bytesOf(new Response.Redirect(1, BOTH, 1, false, null), 0))
                .isEqualTo(bytesOf(new Response.Redirect(1, GONE, 1, false, null), Integer.MAX_VALUE));
    }

    private static StreamRecord recordWith(Retention retention) {
        return new StreamRecord(4, NodeList.of(1), NodeList.EMPTY, retention);
    }

    private static byte[] bytesOf(Response response, int release) {
        WireWriter out = new WireWriter();
        out.setReaderRelease(release);
        ClientCodec.writeResponseFrame(List.of(response), 0, out);
        return out.toByteArray();
    }
}
