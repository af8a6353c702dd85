/** What a mirror keeps on its standby cluster, as immutable values that the mirror, the registry and the nodes share. */
package io.streamlift.protocol.mirror;
