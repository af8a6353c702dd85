/** Host names and connecting to them, for clients, nodes and the registry alike. No event loop waits for a name server. */
package io.streamlift.protocol.net;
