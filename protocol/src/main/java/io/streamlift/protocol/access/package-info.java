/** Tokens, and what they grant. Values only: the registry keeps them, and each node checks them. */
package io.streamlift.protocol.access;
