package io.stagger.formats.store;

import java.io.IOException;
import java.util.List;

/** A hidden location whose {@link #CONTENT_DIRECTORY} later replaces a target directory. */
public interface StagingArea {
  String CONTENT_DIRECTORY = "content";

  /** Whenever the target has this file, it is complete. */
  String MARKER_NAME = "job.json";

  String getLocation();

  /** Returns the names in the target directory. Throws if the target cannot be written. */
  List<String> listTargetNames() throws IOException;

  /** Returns the relative paths of the target's files that the content lacks. */
  List<String> listUnstagedFiles() throws IOException;

  /** Creates the location and its content directory. Returns false if it already exists. */
  boolean create() throws IOException;

  /** Replaces the target with the content, which must have the file {@link #MARKER_NAME}. */
  void replaceTarget() throws IOException;

  /** Deletes the location. Idempotent. */
  void delete() throws IOException;
}
