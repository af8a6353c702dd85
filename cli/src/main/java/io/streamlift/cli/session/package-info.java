/** What every command shares: which cluster it talks to, with what credentials, and how it prints. */
package io.streamlift.cli.session;
