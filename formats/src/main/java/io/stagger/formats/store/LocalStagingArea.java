package io.stagger.formats.store;

import io.stagger.files.FileOperations;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** A sibling of the target directory, so that one rename publishes its content. */
final class LocalStagingArea implements StagingArea {
  private static final String NAME_PREFIX = ".stagger-staging-";

  /** An export modifies its staging directory whenever it starts or commits a file. */
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(12);

  private final Path target;
  private final Path parent;
  private final Path directory;

  LocalStagingArea(Path target, Path parent, String token) {
    this.target = target;
    this.parent = parent;
    directory = parent.resolve(NAME_PREFIX + token);
  }

  @Override
  public String getLocation() {
    return directory.toString();
  }

  @Override
  public List<String> listTargetNames() throws IOException {
    Path ancestor = LocalFileStore.findExistingAncestor(parent);
    if (!Files.isDirectory(ancestor)) {
      throw new NotDirectoryException(ancestor.toString());
    }
    if (!Files.isWritable(ancestor)) {
      throw new AccessDeniedException(ancestor.toString());
    }
    if (!Files.exists(target)) {
      return List.of();
    }
    if (!Files.getAttribute(target, "unix:dev").equals(Files.getAttribute(parent, "unix:dev"))) {
      throw new IOException("a mount point cannot be replaced; name a directory below it");
    }
    try (Stream<Path> entries = Files.list(target)) {
      return entries.map(entry -> entry.getFileName().toString()).toList();
    }
  }

  @Override
  public List<String> listUnstagedFiles() throws IOException {
    Path content = directory.resolve(CONTENT_DIRECTORY);
    try (Stream<Path> entries = Files.exists(target) ? Files.walk(target) : Stream.empty()) {
      return entries
          .filter(entry -> !Files.isDirectory(entry, LinkOption.NOFOLLOW_LINKS))
          .map(target::relativize)
          .filter(file -> !Files.exists(content.resolve(file)))
          .map(Path::toString)
          .toList();
    }
  }

  @Override
  public boolean create() throws IOException {
    Files.createDirectories(directory);
    try {
      Files.createDirectory(directory.resolve(CONTENT_DIRECTORY));
    } catch (FileAlreadyExistsException e) {
      return false;
    }
    deleteAbandonedSiblings();
    return true;
  }

  /**
   * Deletes what killed clients of this user left. Both times come from the file system's clock.
   */
  private void deleteAbandonedSiblings() throws IOException {
    Instant expiryTime = Files.getLastModifiedTime(directory).toInstant().minus(IDLE_TIMEOUT);
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent, NAME_PREFIX + "*")) {
      for (Path sibling : siblings) {
        if (Files.getLastModifiedTime(sibling).toInstant().isBefore(expiryTime)
            && Files.getOwner(sibling, LinkOption.NOFOLLOW_LINKS)
                .equals(Files.getOwner(directory))) {
          deleteStagingDirectory(sibling);
        }
      }
    } catch (FileSystemException ignored) {
      // Another export is deleting the same directory, or the parent cannot be listed.
    }
  }

  @Override
  public void replaceTarget() throws IOException {
    Path content = directory.resolve(CONTENT_DIRECTORY);
    try (Stream<Path> entries = Files.walk(content)) {
      for (Path subdirectory : entries.filter(Files::isDirectory).toList()) {
        FileOperations.syncPath(subdirectory);
      }
    }
    Path previous = directory.resolve("previous");
    boolean hasPrevious = Files.exists(target.resolve(MARKER_NAME));
    if (hasPrevious) {
      Files.move(target, previous, StandardCopyOption.ATOMIC_MOVE);
    }
    try {
      Files.move(content, target, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      if (hasPrevious) {
        Files.move(previous, target, StandardCopyOption.ATOMIC_MOVE);
      }
      throw e;
    }
    FileOperations.syncPath(parent);
  }

  @Override
  public void delete() throws IOException {
    deleteStagingDirectory(directory);
  }

  private static void deleteStagingDirectory(Path directory) throws IOException {
    // After the rename, a late writer cannot add a file to a directory that is being emptied.
    Path unreachable = directory.resolveSibling(directory.getFileName() + "-deleted");
    try {
      Files.move(directory, unreachable, StandardCopyOption.ATOMIC_MOVE);
    } catch (NoSuchFileException alreadyDeleted) {
      return;
    }
    FileOperations.deleteTree(unreachable);
  }
}
