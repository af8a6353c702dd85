/** How storage orders and delays its own work, on whatever threads it is given. */
package io.streamlift.storage.task;
