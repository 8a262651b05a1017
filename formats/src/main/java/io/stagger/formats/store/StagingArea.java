package io.stagger.formats.store;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** A hidden location whose {@link #CONTENT_DIRECTORY} later replaces a target directory. */
public interface StagingArea {
  String CONTENT_DIRECTORY = "content";

  /** Whenever the target has this file, it has all files of one output, and none of another. */
  String MARKER_NAME = "job.json";

  /** The relative path of a part. The groups are its directory and its extension. */
  Pattern PART_NAME = Pattern.compile("([^/]+)/part-\\d{5,}(\\.(?:tsv|parquet|npy))");

  /** The directories between an S3 target and a staged file, with their leading '/'. */
  Pattern S3_CONTENT_PATH = Pattern.compile("/_stagger-staging-[^/]+/content(?=/|$)");

  /** The permission to replace a target. */
  @FunctionalInterface
  interface TargetCheck {
    /** Throws if {@code target} must not be replaced. */
    void checkTarget(TargetState target) throws IOException;
  }

  String getLocation();

  /** Changes nothing. Throws if the target cannot be written. */
  TargetState observeTarget() throws IOException;

  /**
   * Recovers the output of a target whose replacement was interrupted, without failing a publisher
   * that is still running. Returns its location, unless that is the target or there is none.
   */
  Optional<String> recoverOutput() throws IOException;

  /** Returns the relative paths of the content's files. */
  List<String> listContentFiles() throws IOException;

  /** Creates the location and its content directory. Returns false if it already exists. */
  boolean create() throws IOException;

  /** Adds the file {@link #MARKER_NAME} with {@code json} to the content. */
  void writeMarker(byte[] json) throws IOException;

  /**
   * Replaces the target with the content. It deletes only a state that {@code check} has accepted,
   * even if this process is paused while others publish.
   */
  void replaceTarget(TargetCheck check) throws IOException;

  /** Deletes a local target that {@code check} accepts, even on a full disk. Needs no content. */
  default void deleteTarget(TargetCheck check) throws IOException {
    throw new UnsupportedOperationException("cannot delete the target of " + getLocation());
  }

  /** Undoes {@link #replaceTarget} in a local directory, if {@code check} accepts the target. */
  default void restoreTarget(TargetCheck check) throws IOException {
    throw new UnsupportedOperationException("the replaced output of " + getLocation() + " is gone");
  }

  /** Returns the content of a local directory if it exists, or else the replaced target. */
  default TargetState observeRetained() {
    throw new UnsupportedOperationException("the replaced output of " + getLocation() + " is gone");
  }

  /** Deletes the location, unless it holds the only whole output. Idempotent. */
  void delete() throws IOException;
}
