package io.streamlift.registry.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerRpc;
import org.apache.ratis.server.ServerFactory;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppender;

/** Plugs {@link Transport} and {@link FollowerAppender} into Ratis, which finds this class by its name. */
public final class TransportType implements RpcType {
    private static final String KEY = "streamlift.factory";

    static Parameters parameters(Transport transport, ReadIndexRounds rounds, RatisStateMachine machine) {
        Parameters parameters = new Parameters();
        parameters.put(KEY, new Factory(transport, rounds, machine), Factory.class);
        return parameters;
    }

    @Override
    public String name() {
        return TransportType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(KEY, Factory.class);
    }

    private record Factory(Transport transport, ReadIndexRounds rounds, RatisStateMachine machine)
            implements ServerFactory {
        @Override
        public RpcType getRpcType() {
            return new TransportType();
        }

        @Override
        public RaftServerRpc newRaftServerRpc(RaftServer server) {
            return transport;
        }

        @Override
        public LogAppender newLogAppender(RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
            return new FollowerAppender(division, leader, follower, transport, rounds, machine);
        }
    }
}
