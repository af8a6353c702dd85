/**
 * Who a client is and what it may do, for every port of a node. Checks use a copy of the registry's tokens in memory,
 * so they never wait for a token that the node has heard of. Any thread may call.
 */
package io.streamlift.gateway.access;
