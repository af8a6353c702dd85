package io.streamlift.cli.stream;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.cluster.NodeInfo;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.UnknownHostException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EndedProcessesTest {
    @Test
    void aFreePortShowsThatANodeHasEndedOnlyAtALoopbackAddress() throws IOException {
        Stream<String> numbers = NetworkInterface.networkInterfaces()
                .flatMap(NetworkInterface::inetAddresses)
                .filter(address -> address instanceof Inet4Address && !address.isLoopbackAddress())
                .map(InetAddress::getHostAddress);

        assertThat(hasEndedAt("127.0.0.1")).isTrue();
        assertThat(Stream.concat(ownName(), numbers)).noneMatch(EndedProcessesTest::hasEndedAt);
    }

    private static Stream<String> ownName() {
        try {
            return Stream.of(InetAddress.getLocalHost().getHostName()).filter(name -> !name.equals("localhost"));
        } catch (UnknownHostException e) {
            return Stream.empty();
        }
    }

    /** Port 0 is always free. */
    private static boolean hasEndedAt(String host) {
        return EndedProcesses.hasEnded(new NodeInfo(1, "n1", "", host + ":0", "", NodeInfo.State.RETIRED));
    }
}
