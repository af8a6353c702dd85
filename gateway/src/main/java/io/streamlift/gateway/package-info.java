/**
 * What lies between a node's HTTP and gRPC APIs and the cluster. An API only translates: {@link io.streamlift.gateway.Gateway} admits
 * each request, its {@link io.streamlift.gateway.access.Caller} says what it may do, and its {@link io.streamlift.gateway.Requester}
 * keeps a change from being made once nobody waits for it. Any thread may call, and none is blocked.
 */
package io.streamlift.gateway;
