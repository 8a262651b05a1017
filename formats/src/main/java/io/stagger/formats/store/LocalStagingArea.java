package io.stagger.formats.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.files.AtomicExchange;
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
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * A sibling of the target directory, so that one rename or exchange publishes its content.
 *
 * <p>A publisher claims the target by renaming its content, and revokes the claims of all others by
 * renaming their content back. Only then does it check the target. So if another process has
 * published since the check, the source of this one's rename is missing, and it checks again.
 */
final class LocalStagingArea implements StagingArea {
  private static final String NAME_PREFIX = ".stagger-staging-";
  private static final String CLAIM_PREFIX = "claim-";
  private static final String PREVIOUS_PREFIX = "previous";

  /**
   * Has the target's file name, for a reader that searches the parent while the target is hidden.
   */
  private static final String TARGET_NAME_FILE = "target-name";

  /** An export modifies its staging directory whenever it starts or commits a file. */
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(12);

  /** See {@link AtomicExchange#tryExchangePaths}. */
  @FunctionalInterface
  interface PathExchange {
    boolean tryExchangePaths(Path first, Path second) throws IOException;
  }

  private final Path target;
  private final Path parent;
  private final Path directory;
  private final PathExchange exchange;
  private final Path content;

  /** The content while it has a claim. The name identifies the target. */
  private final Path claim;

  /** The directory that was at the target. The name identifies the target. */
  private final Path previous;

  private boolean isRetained;

  LocalStagingArea(Path target, Path parent, String token) {
    this(target, parent, token, AtomicExchange::tryExchangePaths);
  }

  LocalStagingArea(Path target, Path parent, String token, PathExchange exchange) {
    this.target = target;
    this.parent = parent;
    this.exchange = exchange;
    directory = parent.resolve(NAME_PREFIX + token);
    UUID targetId = UUID.nameUUIDFromBytes(String.valueOf(target.getFileName()).getBytes(UTF_8));
    content = directory.resolve(CONTENT_DIRECTORY);
    claim = directory.resolve(CLAIM_PREFIX + targetId);
    previous = directory.resolve(PREVIOUS_PREFIX + "-" + targetId);
  }

  @Override
  public String getLocation() {
    return directory.toString();
  }

  @Override
  public TargetState observeTarget() throws IOException {
    Path ancestor = LocalFileStore.findExistingAncestor(parent);
    if (!Files.isDirectory(ancestor)) {
      throw new NotDirectoryException(ancestor.toString());
    }
    if (!Files.isWritable(ancestor)) {
      throw new AccessDeniedException(ancestor.toString());
    }
    if (Files.exists(target)
        && !Files.getAttribute(target, "unix:dev").equals(Files.getAttribute(parent, "unix:dev"))) {
      throw new IOException("a mount point cannot be replaced; name a directory below it");
    }
    return new LocalTargetState(target);
  }

  /** Undoes the first of two renames. A publisher that is between them starts again. */
  @Override
  public Optional<String> recoverOutput() throws IOException {
    if (Files.notExists(target) && Files.isDirectory(parent)) {
      for (Path sibling : listSiblings()) {
        if (Files.exists(sibling.resolve(directory.relativize(previous)))) {
          revokeClaim(sibling);
        }
      }
    }
    return Optional.empty();
  }

  @Override
  public List<String> listContentFiles() throws IOException {
    return new LocalTargetState(content).listFiles();
  }

  @Override
  public boolean create() throws IOException {
    Files.createDirectories(directory);
    try {
      Files.createDirectory(content);
    } catch (FileAlreadyExistsException e) {
      return false;
    }
    revokeOtherClaims();
    deleteAbandonedSiblings();
    return true;
  }

  /**
   * Deletes what killed clients of this user left. Both times come from the file system's clock.
   */
  private void deleteAbandonedSiblings() throws IOException {
    Instant expiryTime = Files.getLastModifiedTime(directory).toInstant().minus(IDLE_TIMEOUT);
    for (Path sibling : listSiblings()) {
      try {
        if (Files.getLastModifiedTime(sibling).toInstant().isBefore(expiryTime)
            && Files.getOwner(sibling, LinkOption.NOFOLLOW_LINKS)
                .equals(Files.getOwner(directory))) {
          deleteStagingDirectory(sibling);
        }
      } catch (FileSystemException ignored) {
        // Another export is deleting the same directory.
      }
    }
  }

  private List<Path> listSiblings() throws IOException {
    List<Path> siblings = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(parent, NAME_PREFIX + "*")) {
      entries.forEach(siblings::add);
    } catch (AccessDeniedException ignored) {
      // The parent is writable, but cannot be listed.
    }
    siblings.removeIf(sibling -> sibling.equals(directory) || !Files.isDirectory(sibling));
    return siblings;
  }

  @Override
  public void writeMarker(byte[] json) throws IOException {
    FileOperations.syncPath(Files.write(content.resolve(MARKER_NAME), json));
  }

  @Override
  public void replaceTarget(TargetCheck check) throws IOException {
    try (Stream<Path> entries = Files.walk(content)) {
      for (Path subdirectory : entries.filter(Files::isDirectory).toList()) {
        FileOperations.syncPath(subdirectory);
      }
    }
    if (installContent(check)) {
      checkExchangedDirectory(check);
    }
    FileOperations.syncPath(parent);
  }

  @Override
  public void deleteTarget(TargetCheck check) throws IOException {
    try {
      create();
    } catch (FileSystemException e) {
      deleteTargetByRename(check);
      return;
    }
    replaceTarget(check);
    Files.deleteIfExists(target);
  }

  /** Needs no free block for a directory, and so makes no claim. A publisher would need blocks. */
  private void deleteTargetByRename(TargetCheck check) throws IOException {
    check.checkTarget(observeTarget());
    Path unreachable = createDeletionPath(directory);
    if (!renameIfPresent(target, unreachable)) {
      return;
    }
    try {
      check.checkTarget(new LocalTargetState(unreachable));
    } catch (IOException | RuntimeException e) {
      try {
        renamePath(unreachable, target);
      } catch (IOException failure) {
        throw createRestoreError(unreachable, failure);
      }
      throw e;
    }
    FileOperations.deleteTree(unreachable);
  }

  private static Path createDeletionPath(Path sibling) {
    return sibling.resolveSibling(NAME_PREFIX + UUID.randomUUID() + "-deleted");
  }

  @Override
  public void restoreTarget(TargetCheck check) throws IOException {
    boolean hadTarget = renameIfPresent(previous, content);
    if (!hadTarget) {
      Files.createDirectory(content);
    }
    replaceTarget(check);
    if (!hadTarget) {
      Files.delete(target);
    }
  }

  @Override
  public TargetState observeRetained() {
    return new LocalTargetState(Files.exists(content) ? content : previous);
  }

  /** Returns whether the content was exchanged with a directory. */
  private boolean installContent(TargetCheck check) throws IOException {
    while (true) {
      renamePath(content, claim);
      try {
        revokeOtherClaims();
        TargetState state = observeTarget();
        boolean isEmpty = state.isEmpty();
        check.checkTarget(state);
        if (isEmpty) {
          renamePath(claim, target);
        } else if (exchange.tryExchangePaths(claim, target)) {
          return true;
        } else {
          replaceInTwoRenames(check);
        }
        return false;
      } catch (IOException | RuntimeException e) {
        boolean isRevoked = Files.exists(content);
        if (!isRevoked) {
          throw e;
        }
      }
    }
  }

  /** After a crash between the renames, {@link #recoverOutput} or an export undoes the first. */
  private void replaceInTwoRenames(TargetCheck check) throws IOException {
    FileOperations.syncPath(
        Files.writeString(
            directory.resolve(TARGET_NAME_FILE), String.valueOf(target.getFileName())));
    renamePath(target, previous);
    try {
      check.checkTarget(new LocalTargetState(previous));
      renamePath(claim, target);
    } catch (IOException | RuntimeException e) {
      try {
        renameIfPresent(previous, target);
      } catch (IOException failure) {
        throw createRestoreError(previous, failure);
      }
      throw e;
    }
  }

  /** Other programs revoke no claim, so they may have changed the target since it was checked. */
  private void checkExchangedDirectory(TargetCheck check) throws IOException {
    Path earlier = claim;
    try {
      if (!renameIfPresent(claim, previous) && !renameIfPresent(content, previous)) {
        return;
      }
      earlier = previous;
      check.checkTarget(new LocalTargetState(previous));
    } catch (IOException | RuntimeException e) {
      try {
        exchange.tryExchangePaths(earlier, target);
      } catch (IOException failure) {
        isRetained = true;
        throw createRestoreError(earlier, failure);
      }
      throw e;
    }
  }

  private static IOException createRestoreError(Path earlier, IOException cause) {
    return new IOException("cannot restore the earlier output, which is in " + earlier, cause);
  }

  private void revokeOtherClaims() throws IOException {
    for (Path sibling : listSiblings()) {
      try {
        revokeClaim(sibling);
      } catch (AccessDeniedException ignored) {
        // Another user's publisher detects the change when it checks what it has replaced.
      }
    }
  }

  /** Also restores a target that the owner of {@code stagingDirectory} has moved away. */
  private void revokeClaim(Path stagingDirectory) throws IOException {
    Path unclaimed = stagingDirectory.resolve(CONTENT_DIRECTORY);
    renameIfPresent(stagingDirectory.resolve(directory.relativize(claim)), unclaimed);
    if (Files.exists(unclaimed) && Files.notExists(target)) {
      renameIfPresent(stagingDirectory.resolve(directory.relativize(previous)), target);
    }
  }

  @Override
  public void delete() throws IOException {
    if (!isRetained) {
      revokeClaim(directory);
      deleteStagingDirectory(directory);
    }
  }

  private static void deleteStagingDirectory(Path directory) throws IOException {
    // After the rename, a late writer cannot add a file to a directory that is being emptied.
    // It can create the directory again, so each deletion needs its own name.
    Path unreachable = createDeletionPath(directory);
    if (renameIfPresent(directory, unreachable)) {
      if (holdsUnreplacedOutput(unreachable)) {
        renamePath(unreachable, directory);
      } else {
        FileOperations.deleteTree(unreachable);
      }
    }
  }

  /** Returns whether an earlier output was moved here, and the content did not replace it. */
  private static boolean holdsUnreplacedOutput(Path stagingDirectory) throws IOException {
    try (Stream<Path> entries = Files.list(stagingDirectory)) {
      List<String> names = entries.map(entry -> String.valueOf(entry.getFileName())).toList();
      return names.stream().anyMatch(name -> name.startsWith(PREVIOUS_PREFIX))
          && names.stream()
              .anyMatch(name -> name.equals(CONTENT_DIRECTORY) || name.startsWith(CLAIM_PREFIX));
    }
  }

  private static boolean renameIfPresent(Path source, Path destination) throws IOException {
    try {
      renamePath(source, destination);
      return true;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private static void renamePath(Path source, Path destination) throws IOException {
    Files.move(source, destination, StandardCopyOption.ATOMIC_MOVE);
  }
}
