package io.stagger.formats.store;

import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.util.List;

/** One kind of storage. Each operation rejects a location outside the allowed roots. */
public interface FileStore {
  /** Returns whether {@code location} is an allowed file or directory. */
  boolean isVisible(String location) throws IOException;

  /**
   * Returns whether the directory {@code location} exists. This alone ignores the allowed roots,
   * because the log of a table may lie above the root that holds its files.
   *
   * @throws AccessDeniedException if the store does not tell
   */
  boolean hasDirectory(String location) throws IOException;

  /** Returns the directories above the file {@code location}, nearest first, with no final '/'. */
  List<String> listAncestors(String location) throws IOException;

  /** Returns the file {@code location}, or the files below it that {@code filter} accepts. */
  List<InputFile> listFiles(String location, NameFilter filter) throws IOException;

  /** Opens a listed file. Opening or reading it fails if it has changed. */
  ByteSource openFile(String location, long size, int fingerprint) throws IOException;

  boolean isWritable(String stagingLocation) throws IOException;

  PendingFile createFile(String stagingLocation, String name) throws IOException;

  StagingArea getStagingArea(String targetLocation, String token) throws IOException;
}
