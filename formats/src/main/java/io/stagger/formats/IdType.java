package io.stagger.formats;

/** The representation of all vertex ids of an input. */
public enum IdType {
  INTEGER,
  STRING
}
