/**
 * What the cluster has lately done, for operators to look at. It is fed by committed commands, so every member has the
 * same and a new leader carries on, but it is kept in memory only. No decision may depend on it.
 */
package io.streamlift.registry.activity;
