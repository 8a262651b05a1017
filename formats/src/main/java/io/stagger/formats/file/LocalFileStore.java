package io.stagger.formats.file;

import io.stagger.api.StaggerException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32C;

/** The machine's file system. Checks the allowed roots after it has resolved symbolic links. */
final class LocalFileStore implements FileStore {
  private static final int FINGERPRINT_SAMPLE_BYTES = 4096;

  private final List<Path> allowedRoots;

  LocalFileStore(List<Path> allowedRoots) {
    this.allowedRoots = allowedRoots;
  }

  @Override
  public boolean isVisible(String location) throws IOException {
    Path path = Path.of(location);
    return Files.isReadable(path) && isAllowed(path.toRealPath());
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
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(resolveAllowedPath(directory))) {
      for (Path entry : entries) {
        Path child = directory.resolve(entry.getFileName());
        Path relativeChild = relativePath.resolve(entry.getFileName());
        if (!Files.isDirectory(child)) {
          if (filter.acceptsFile(relativeChild)) {
            files.add(describeFile(child));
          }
        } else if (filter.acceptsDirectory(relativeChild)) {
          collectFiles(child, relativeChild, filter, files);
        }
      }
    }
  }

  private InputFile describeFile(Path path) throws IOException {
    if (!Files.isRegularFile(resolveAllowedPath(path))) {
      throw StaggerException.invalidInput(path + " is not a regular file");
    }
    String name = path.toString();
    long size = Files.size(path);
    CRC32C checksum = new CRC32C();
    ByteBuffer sample = ByteBuffer.allocate(FINGERPRINT_SAMPLE_BYTES);
    try (ByteSource source = openFile(name, size)) {
      for (long position : new long[] {0, size / 2, Math.max(0, size - sample.capacity())}) {
        source.read(position, sample.clear());
        checksum.update(sample.flip());
      }
    }
    return new InputFile(name, size, (int) checksum.getValue(), () -> openFile(name, size));
  }

  @Override
  public ByteSource openFile(String location, long expectedSize) throws IOException {
    return new ChannelSource(FileChannel.open(resolveAllowedPath(Path.of(location))), expectedSize);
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
          "%s resolves to a path outside the allowed roots %s".formatted(path, allowedRoots));
    }
    return realPath;
  }

  private boolean isAllowed(Path realPath) throws IOException {
    for (Path root : allowedRoots) {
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
      LocalStagingArea.syncPath(temporaryPath);
      Path directory = Objects.requireNonNull(target.getParent());
      if (!directory.equals(content)
          && !directory.toFile().mkdir()
          && !Files.isDirectory(directory)) {
        throw new IOException("cannot create the directory " + directory);
      }
      Files.move(temporaryPath, target, StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private record ChannelSource(FileChannel channel, long expectedSize) implements ByteSource {
    @Override
    public void read(long position, ByteBuffer target) throws IOException {
      long origin = position - target.position();
      while (target.hasRemaining() && channel.read(target, origin + target.position()) >= 0) {}
      if (channel.size() != expectedSize) {
        throw new IOException(
            "its size changed from %d to %d bytes during the import"
                .formatted(expectedSize, channel.size()));
      }
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }
}
