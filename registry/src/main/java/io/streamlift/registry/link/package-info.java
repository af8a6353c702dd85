/** How a node reaches the registry. All of its state belongs to one thread of its own. */
package io.streamlift.registry.link;
