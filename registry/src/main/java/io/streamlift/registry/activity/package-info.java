/**
 * What the cluster has lately done, for operators to look at. The timeline is fed by committed commands, so every member has the
 * same and a new leader carries on. All of it is kept in memory only. No decision may depend on it.
 */
package io.streamlift.registry.activity;
