/** What nodes and operators ask of the registry, and its replies. Every request is safe to repeat. */
package io.streamlift.protocol.registry;
