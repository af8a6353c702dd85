package io.streamlift.node.agent;

import io.streamlift.node.host.Host;
import io.streamlift.protocol.cluster.ClusterVersion;
import io.streamlift.protocol.registry.NodeRequest;
import io.streamlift.protocol.registry.RegistryReply;
import io.streamlift.storage.Identity;
import io.streamlift.storage.NodeStorage;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes over a data directory whose cluster version this build does not serve, before anything else is written to it. It waits until the
 * registry is at a version that it serves, so a node that is started by mistake leaves its directory usable by the earlier one.
 */
final class DirectoryUpgrade {
    private static final Logger LOG = LoggerFactory.getLogger(DirectoryUpgrade.class);
    private static final long RETRY_MILLIS = 200;

    private final NodeStorage storage;
    private final Identity identity;
    private final Host host;

    DirectoryUpgrade(NodeStorage storage, Identity identity, Host host) {
        this.storage = storage;
        this.identity = identity;
        this.host = host;
    }

    void run(Runnable upgraded, Consumer<String> refused) {
        LOG.info(
                "An earlier release wrote this data directory. It stays as it is until the registry runs this release");
        ask(upgraded, refused);
    }

    private void ask(Runnable upgraded, Consumer<String> refused) {
        host.ask(new NodeRequest.GetVersion(), reply -> {
            if (!(reply instanceof RegistryReply.Version(var cluster, var version))
                    || version < ClusterVersion.SERVED.oldest()) {
                host.schedule(RETRY_MILLIS, () -> ask(upgraded, refused));
            } else if (!cluster.equals(identity.cluster())) {
                refused.accept("the data directory belongs to cluster " + identity.cluster()
                        + ", but the registry is that of " + cluster);
            } else {
                if (storage.hasEarlierFormat()) {
                    storage.save(identity);
                    LOG.info("The data directory has been upgraded, and earlier releases now refuse it");
                }
                upgraded.run();
            }
        });
    }
}
