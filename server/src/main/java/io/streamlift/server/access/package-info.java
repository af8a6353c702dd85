/** A server's own certificate: trying a new one before it is used, and telling the registry when it expires. */
package io.streamlift.server.access;
