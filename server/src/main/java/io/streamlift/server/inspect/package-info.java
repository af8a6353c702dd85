/** What a stream's nodes say of their copies, for the HTTP API and the command line alike. */
package io.streamlift.server.inspect;
