package io.stagger.client;

/** When the client stores input files in the cluster, instead of naming their location. */
public enum UploadMode {
  /** When no worker can read them, but the client can. */
  AUTO,
  ALWAYS,
  NEVER
}
