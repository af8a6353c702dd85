package io.streamlift.registry.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.streamlift.protocol.Limits;
import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.protocol.wire.FrameReader;
import io.streamlift.protocol.wire.Frames;
import io.streamlift.protocol.wire.WireReader;
import io.streamlift.registry.wire.Call;
import io.streamlift.registry.wire.MemberState;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two voters commit the configuration that adds c, and c is cut off just as that is sent to it. */
@Timeout(180)
class LateConfigurationTest {
    @TempDir
    Path root;

    private Members members;
    private ServerSocket proxy;
    private String advertised;
    private volatile boolean cut;
    private volatile boolean healed;

    @BeforeEach
    void addAMember() throws IOException {
        members = new Members(root, settings -> settings.withSuspendMillis(Long.MAX_VALUE), "a", "b");
        assertThat(members.ask(new AdminRequest.AddMember("c"))).isInstanceOf(RegistryReply.Done.class);
        advertised = members.address("proxy");
        String listen = members.address("c");
        proxy = new ServerSocket(portOf(advertised), 0, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(() -> forwardTo(portOf(listen)));
        List<String> others = List.of(members.address("a"), members.address("b"));
        members.start(RegistrySettings.of("c", root.resolve("c"), listen, advertised, others, false));
        members.await("both to count c as a voter", () -> hasThreeVoters("a") && hasThreeVoters("b"));
        members.await(
                "the leader's answer to c",
                () -> List.of("", "it is catching up")
                        .contains(members.server("c").obstacle()));
    }

    @AfterEach
    void stop() throws IOException {
        proxy.close();
        members.close();
    }

    @Test
    void itIsNotReadyUntilItsOwnLogMakesItAVoter() {
        assertThat(members.server("c").obstacle()).isNotEmpty();

        healed = true;
        members.awaitAllVoting();
        assertThat(members.standing("c").voters()).hasSize(3);
    }

    @Test
    void itElectsALeaderWithTheFollowerIfTheLeaderStopsFirst() throws IOException {
        members.create("before", 3);
        members.stop(members.leader());
        healed = true;

        members.create("after", 1);
        members.assertExist("before", 3);
        assertThat(members.failures).isEmpty();
    }

    private boolean hasThreeVoters(String name) {
        MemberState state = members.standing(name);
        return state.voters().size() == 3 && state.formerVoters().isEmpty();
    }

    private static int portOf(String address) {
        return Integer.parseInt(address.substring(address.indexOf(':') + 1));
    }

    private void forwardTo(int port) {
        try {
            while (true) {
                Socket caller = proxy.accept();
                Thread.startVirtualThread(() -> connect(caller, port));
            }
        } catch (IOException _) {
            // The test is over.
        }
    }

    private void connect(Socket caller, int port) {
        try (caller;
                Socket member = new Socket(InetAddress.getLoopbackAddress(), port)) {
            Thread.startVirtualThread(() -> passAnswers(member, caller));
            member.setTcpNoDelay(true);
            FrameReader frames = new FrameReader();
            byte[] bytes = new byte[1 << 16];
            boolean greeted = false;
            for (int count; (count = caller.getInputStream().read(bytes)) > 0; ) {
                ByteBuffer input = ByteBuffer.wrap(bytes, 0, count);
                for (byte[] frame; (frame = frames.next(input, Limits.MAX_FRAME_BYTES)) != null; greeted = true) {
                    if (greeted && isAppendForAVoter(frame)) {
                        cut = true;
                    }
                    if (cut && !healed) {
                        return;
                    }
                    member.getOutputStream().write(Frames.wrap(frame));
                }
            }
        } catch (IOException _) {
            // The caller connects again.
        }
    }

    private static boolean isAppendForAVoter(byte[] frame) throws IOException {
        WireReader in = new WireReader(frame);
        var _ = in.varlong();
        Call call = Call.read(in);
        return (call instanceof Call.Numbered numbered ? numbered.message() : call) instanceof Call.Raft message
                && message.kind() == Call.Raft.Kind.APPEND
                && !AppendEntriesRequestProto.parseFrom(message.payload()).getInitializing();
    }

    private static void passAnswers(Socket member, Socket caller) {
        try (caller) {
            caller.setTcpNoDelay(true);
            member.getInputStream().transferTo(caller.getOutputStream());
        } catch (IOException _) {
            // The caller connects again.
        }
    }
}
