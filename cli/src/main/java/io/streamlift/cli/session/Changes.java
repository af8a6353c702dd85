package io.streamlift.cli.session;

import io.streamlift.protocol.registry.AdminRequest;
import io.streamlift.protocol.registry.RegistryReply;

/**
 * Whether a command has changed the cluster so far. Exit code 1 tells a script that nothing was changed, so a command that fails
 * after one of its steps has taken effect exits with {@link Exit#UNKNOWN}.
 */
public final class Changes {
    private volatile boolean made;

    /** Notes that the registry has answered that request without a refusal. */
    public void answered(AdminRequest request, RegistryReply reply) {
        if (isChange(request) && !(reply instanceof RegistryReply.AtStake)) {
            made = true;
        }
    }

    public boolean haveBeenMade() {
        return made;
    }

    private static boolean isChange(AdminRequest request) {
        return switch (request) {
            case AdminRequest.Sequenced _, AdminRequest.ConfirmStopped _ -> true;
            case AdminRequest.VouchForMembers(var processes) -> !processes.isEmpty();
            default -> false;
        };
    }
}
