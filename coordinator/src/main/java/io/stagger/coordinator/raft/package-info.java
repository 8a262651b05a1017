/**
 * The replicated log on Apache Ratis, with the rules for old, empty and corrupt disks that Ratis
 * lacks. No other package uses Ratis.
 */
package io.stagger.coordinator.raft;
