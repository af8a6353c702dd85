/** The old rules that are more than a condition. They stand apart from {@code OldRule} because they use the tables, which use that. */
package io.streamlift.registry.replay.releases;
