/** What nodes say to each other. Any message may be lost, repeated or late, at a cost in time only. */
package io.streamlift.node.peer;
