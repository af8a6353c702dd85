/** What the processes use: CPU, memory, disk and copied bytes, read once a second on threads of its own. */
package io.streamlift.workload.usage;
