package io.stagger.formats.file;

import io.stagger.api.StaggerException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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

  private Path resolveAllowedPath(Path path) throws IOException {
    Path realPath = path.toRealPath();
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
