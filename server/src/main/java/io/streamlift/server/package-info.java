/** The node process: the deterministic core, given real threads, sockets, a disk and a link to the registry. */
package io.streamlift.server;
