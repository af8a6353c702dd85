/** The log of every command, which is standard error. In a server, one thread writes it, and no other ever waits for it. */
package io.streamlift.cli.log;
