package io.stagger.transport;

/** The receiver of a message within a node. One service's messages never wait behind another's. */
public enum Service {
  /** Heartbeats, assignments and commits, between workers and coordinators. */
  CONTROL,
  /** Messages between the members of a stage attempt. */
  STAGE,
  /** Block transfers. */
  STORAGE,
  /** The messages of the other services that a {@link RelayingNetwork} sends around a cut. */
  RELAY
}
