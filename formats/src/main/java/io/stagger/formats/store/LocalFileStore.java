package io.stagger.formats.store;

import io.stagger.api.StaggerException;
import io.stagger.files.FileOperations;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** The machine's file system. Checks the allowed roots after it has resolved symbolic links. */
public final class LocalFileStore implements FileStore {
  private static final int FINGERPRINT_SAMPLE_BYTES = 4096;

  private final List<Path> allowedRoots;

  private final List<Path> protectedDirectories;

  public LocalFileStore(List<Path> allowedRoots, List<Path> protectedDirectories) {
    this.protectedDirectories = protectedDirectories;
    this.allowedRoots = allowedRoots;
  }

  @Override
  public boolean isVisible(String location) throws IOException {
    Path path = Path.of(location);
    return Files.isReadable(path) && isAllowed(path.toRealPath());
  }

  @Override
  public boolean hasDirectory(String location) {
    return Files.isDirectory(Path.of(location));
  }

  @Override
  public List<String> listAncestors(String location) throws IOException {
    Path parent = Path.of(location).resolveSibling(".").toRealPath();
    return Stream.iterate(parent, path -> path.getNameCount() > 0, Path::getParent)
        .map(Path::toString)
        .toList();
  }

  @Override
  public List<InputFile> listFiles(String location, NameFilter filter) throws IOException {
    Path path = Path.of(location);
    if (!Files.isDirectory(path)) {
      return List.of(describeFile(path));
    }
    List<InputFile> files = new ArrayList<>();
    collectFiles(path, Path.of(""), filter, files);
    return List.copyOf(files);
  }

  private void collectFiles(
      Path directory, Path relativePath, NameFilter filter, List<InputFile> files)
      throws IOException {
    Path realDirectory = resolveAllowedPath(directory);
    filter.reportDirectory(directory);
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(realDirectory)) {
      for (Path entry : entries) {
        Path child = directory.resolve(entry.getFileName());
        Path relativeChild = relativePath.resolve(entry.getFileName());
        boolean isDirectory;
        try {
          isDirectory = Files.readAttributes(child, BasicFileAttributes.class).isDirectory();
        } catch (IOException e) {
          // A dangling link or a failed mount may stand for a directory of shards.
          if (filter.acceptsDirectory(relativeChild)) {
            throw e;
          }
          continue;
        }
        if (!isDirectory) {
          if (filter.acceptsFile(relativeChild)) {
            files.add(describeFile(child));
          }
        } else if (filter.acceptsDirectory(relativeChild)) {
          collectFiles(child, relativeChild, filter, files);
        }
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  /**
   * Returns the names of the files of {@link #listFiles}, without opening them. A dangling link has
   * no file. Any other entry below {@code location} that cannot be listed counts as one.
   */
  public List<String> listFileNames(String location, NameFilter filter) throws IOException {
    Path path = Path.of(location);
    if (!Files.isDirectory(path)) {
      return List.of(path.toString());
    }
    List<String> names = new ArrayList<>();
    collectFileNames(path, Path.of(""), filter, names);
    return names.stream().sorted().toList();
  }

  private void collectFileNames(
      Path directory, Path relativePath, NameFilter filter, List<String> names) throws IOException {
    Path realDirectory = resolveAllowedPath(directory);
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(realDirectory)) {
      filter.reportDirectory(directory);
      for (Path entry : entries) {
        Path child = directory.resolve(entry.getFileName());
        Path relativeChild = relativePath.resolve(entry.getFileName());
        if (!filter.acceptsDirectory(relativeChild) || child.endsWith("lost+found")) {
          continue;
        }
        try {
          if (Files.readAttributes(child, BasicFileAttributes.class).isDirectory()) {
            collectFileNames(child, relativeChild, filter, names);
          } else if (filter.acceptsFile(relativeChild)) {
            names.add(child.toString());
          }
        } catch (NoSuchFileException ignored) {
          // The entry is a dangling link, or was deleted during the listing.
        } catch (IOException | StaggerException e) {
          names.add(child.toString());
        }
      }
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    }
  }

  private InputFile describeFile(Path path) throws IOException {
    if (!Files.isRegularFile(resolveAllowedPath(path))) {
      throw StaggerException.invalidInput(path + " is not a regular file");
    }
    String name = path.toString();
    long size = Files.size(path);
    try (ByteSource source = openChannel(name, size)) {
      int fingerprint = computeFingerprint(source, size);
      return new InputFile(name, size, fingerprint, () -> openFile(name, size, fingerprint));
    }
  }

  private static int computeFingerprint(ByteSource source, long size) throws IOException {
    CRC32C checksum = new CRC32C();
    ByteBuffer sample = ByteBuffer.allocate(FINGERPRINT_SAMPLE_BYTES);
    for (long position : new long[] {0, size / 2, Math.max(0, size - sample.capacity())}) {
      source.read(position, sample.clear());
      checksum.update(sample.flip());
    }
    return (int) checksum.getValue();
  }

  @Override
  public ByteSource openFile(String location, long size, int fingerprint) throws IOException {
    ByteSource source = openChannel(location, size);
    try {
      if (computeFingerprint(source, size) != fingerprint) {
        throw new IOException("its content changed during the import");
      }
      return source;
    } catch (IOException e) {
      source.close();
      throw e;
    }
  }

  private ByteSource openChannel(String location, long size) throws IOException {
    return new LocalFileSource(resolveAllowedPath(Path.of(location)), size);
  }

  @Override
  public boolean isWritable(String stagingLocation) throws IOException {
    Path content = Path.of(stagingLocation, StagingArea.CONTENT_DIRECTORY);
    return isVisible(content.toString()) && Files.isWritable(content);
  }

  @Override
  public PendingFile createFile(String stagingLocation, String name) throws IOException {
    Path staging = resolveAllowedPath(Path.of(stagingLocation));
    Path content = staging.resolve(StagingArea.CONTENT_DIRECTORY);
    String temporaryName = Long.toHexString(ThreadLocalRandom.current().nextLong());
    return new RenamedFile(
        Files.createFile(staging.resolve(temporaryName)),
        content,
        resolveAllowedPath(content.resolve(name)));
  }

  @Override
  public StagingArea getStagingArea(String targetLocation, String token) throws IOException {
    Path target = resolveAllowedPath(Path.of(targetLocation));
    Path parent = resolveAllowedPath(Objects.requireNonNullElse(target.getParent(), target));
    return new LocalStagingArea(target, parent, token);
  }

  static Path findExistingAncestor(Path absolutePath) {
    Path parent = absolutePath.getParent();
    return parent == null || Files.exists(absolutePath, LinkOption.NOFOLLOW_LINKS)
        ? absolutePath
        : findExistingAncestor(parent);
  }

  /** Returns the real path of {@code path}, whose last components need not exist. */
  private Path resolveAllowedPath(Path path) throws IOException {
    Path absolutePath = path.toAbsolutePath();
    Path ancestor = findExistingAncestor(absolutePath);
    Path realPath = ancestor.toRealPath();
    for (int index = ancestor.getNameCount(); index < absolutePath.getNameCount(); index++) {
      if (absolutePath.getName(index).toString().equals("..")) {
        throw new NoSuchFileException(realPath.toString());
      }
      realPath = realPath.resolve(absolutePath.getName(index)).normalize();
    }
    if (!isAllowed(realPath)) {
      throw StaggerException.invalidInput(
          "%s resolves to a path outside the allowed roots %s, or in a node's own directory"
              .formatted(path, allowedRoots));
    }
    return realPath;
  }

  /**
   * Resolves the links of {@code path} other than those of an allowed root that it starts with,
   * which may lead to another disk on each machine.
   */
  public Path resolveLinksBelowRoot(Path path) throws IOException {
    Path realPath = path.toRealPath();
    for (Path root :
        allowedRoots.stream().filter(path::startsWith).sorted(Comparator.reverseOrder()).toList()) {
      Path realRoot = root.toRealPath();
      if (realPath.startsWith(realRoot)) {
        return root.resolve(realRoot.relativize(realPath));
      }
    }
    return realPath;
  }

  private boolean isAllowed(Path realPath) throws IOException {
    return isBelowAny(realPath, allowedRoots) && !isBelowAny(realPath, protectedDirectories);
  }

  private static boolean isBelowAny(Path realPath, List<Path> roots) throws IOException {
    for (Path root : roots) {
      if (Files.exists(root) && realPath.startsWith(root.toRealPath())) {
        return true;
      }
    }
    return false;
  }

  private record RenamedFile(Path temporaryPath, Path content, Path target) implements PendingFile {
    @Override
    public Path getTemporaryPath() {
      return temporaryPath;
    }

    /** Fails once the content directory has been published, because it never creates that. */
    @Override
    public void commit() throws IOException {
      FileOperations.syncPath(temporaryPath);
      Path directory = Objects.requireNonNull(target.getParent());
      if (!directory.equals(content)
          && !directory.toFile().mkdir()
          && !Files.isDirectory(directory)) {
        throw new IOException("cannot create the directory " + directory);
      }
      Files.move(temporaryPath, target, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
