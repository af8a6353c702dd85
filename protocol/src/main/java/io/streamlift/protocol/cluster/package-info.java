/** Where things are: nodes, the slot table and each stream's record. Node ids count from 1 and are never reused. */
package io.streamlift.protocol.cluster;
