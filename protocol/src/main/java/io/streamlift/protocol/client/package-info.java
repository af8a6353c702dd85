/** What a client and a node say to each other. Many messages share a frame, and answers come in any order. */
package io.streamlift.protocol.client;
