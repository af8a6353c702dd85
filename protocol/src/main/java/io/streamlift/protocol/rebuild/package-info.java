/** What a lost registry is rebuilt from: the inventories of stopped nodes, and an export of the registry. */
package io.streamlift.protocol.rebuild;
