package io.stagger.formats.s3;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.store.FileStore;
import io.stagger.formats.store.NameFilter;
import io.stagger.formats.store.PendingFile;
import io.stagger.formats.store.StagingArea;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An S3-compatible object store. Connects on first use. */
public final class S3FileStore implements FileStore {
  private static final int MAX_CACHED_RANGE_COUNT = 8;

  /** {@code object} has the fingerprint, so a replaced object has other ranges. */
  private record ObjectRange(S3Objects.Entry object, long start, long end) {}

  private final Map<ObjectRange, ByteBuffer> cachedRanges = new ConcurrentHashMap<>();
  private final Map<S3Objects.Entry, ConcurrentMap<Long, Long>> recordEndsByObject =
      new ConcurrentHashMap<>();
  private final List<S3Location> allowedRoots;
  private final Map<String, String> environment;
  private @Nullable S3Objects objects;

  public S3FileStore(List<S3Location> allowedRoots, Map<String, String> environment) {
    this.allowedRoots = allowedRoots;
    this.environment = environment;
  }

  @Override
  public boolean isVisible(String location) throws IOException {
    S3Location parsed = S3Location.parse(location);
    return isAllowed(parsed)
        && (getObjects().hasObjectsBelow(parsed) || getObjects().findObject(parsed).isPresent());
  }

  @Override
  public boolean hasDirectory(String location) throws IOException {
    return getObjects().hasObjectsBelow(S3Location.parse(location));
  }

  @Override
  public List<String> listAncestors(String location) {
    return IntStream.range(S3Location.SCHEME.length(), location.length())
        .filter(index -> location.charAt(index) == '/')
        .mapToObj(index -> location.substring(0, index))
        .takeWhile(directory -> !directory.matches(".*/\\.{0,2}"))
        .toList()
        .reversed();
  }

  @Override
  public List<InputFile> listFiles(String location, NameFilter filter) throws IOException {
    S3Location parsed = parseAllowed(location);
    List<String> namePrefixes = parsed.isInDirectoryBucket() ? List.of("") : filter.listPrefixes();
    List<S3Objects.Entry> entries = new ArrayList<>();
    for (String namePrefix : namePrefixes) {
      entries.addAll(getObjects().listObjectsBelow(parsed, namePrefix));
    }
    S3StagingArea.checkListedContent(getObjects(), location);
    // A glob's root ends with a slash too.
    if (!location.endsWith("/")) {
      Optional<S3Objects.Entry> object = getObjects().findObject(parsed);
      if (entries.isEmpty()) {
        return object.isEmpty()
            ? List.of()
            : List.of(describeFile(getObjects().confirmSize(object.get())));
      }
      // Some programs mark a directory with an empty object.
      if (object.isPresent() && object.get().size() > 0) {
        throw StaggerException.invalidInput(
            "%s is both an object and a prefix; pass %s/ for the prefix, or rename the object"
                .formatted(location, location));
      }
    }
    int prefixLength = parsed.getPrefix().length();
    return entries.stream()
        .filter(
            entry -> filter.acceptsFile(Path.of(entry.location().key().substring(prefixLength))))
        .map(this::describeFile)
        .toList();
  }

  private InputFile describeFile(S3Objects.Entry entry) {
    return new InputFile(
        entry.location().toString(), entry.size(), entry.fingerprint(), () -> openObject(entry));
  }

  @Override
  public ByteSource openFile(String location, long size, int fingerprint) {
    return openObject(new S3Objects.Entry(parseAllowed(location), size, fingerprint));
  }

  @Override
  public boolean isWritable(String stagingLocation) throws IOException {
    return isVisible(stagingLocation);
  }

  @Override
  public PendingFile createFile(String stagingLocation, String name) throws IOException {
    S3Location directory = parseAllowed(stagingLocation);
    Path temporaryPath = Files.createTempFile("stagger-upload-", "");
    return new PendingFile() {
      @Override
      public Path getTemporaryPath() {
        return temporaryPath;
      }

      @Override
      public void commit() throws IOException {
        try {
          S3StagingArea.uploadContent(getObjects(), directory, name, temporaryPath);
        } finally {
          Files.delete(temporaryPath);
        }
      }
    };
  }

  @Override
  public StagingArea getStagingArea(String targetLocation, String token) {
    return new S3StagingArea(getObjects(), parseAllowed(targetLocation), token);
  }

  private S3Location parseAllowed(String location) {
    S3Location parsed = S3Location.parse(location);
    if (!isAllowed(parsed)) {
      throw StaggerException.invalidInput(
          "%s is not in a bucket of the allowed roots %s".formatted(location, allowedRoots));
    }
    return parsed;
  }

  private boolean isAllowed(S3Location location) {
    return !location.bucket().isEmpty()
        && allowedRoots.stream().anyMatch(root -> root.containsLocation(location));
  }

  private synchronized S3Objects getObjects() {
    if (objects == null) {
      objects = new S3Objects(environment);
    }
    return objects;
  }

  private ByteSource openObject(S3Objects.Entry object) {
    if (recordEndsByObject.size() >= MAX_CACHED_RANGE_COUNT
        && !recordEndsByObject.containsKey(object)) {
      recordEndsByObject.clear();
    }
    return new S3ObjectSource(
        (start, end) -> readRange(new ObjectRange(object, start, end)),
        object.size(),
        recordEndsByObject.computeIfAbsent(object, _ -> new ConcurrentHashMap<>()));
  }

  /** Every split of an object reads its head, and in Parquet its footer, so those are cached. */
  private ByteBuffer readRange(ObjectRange range) throws IOException {
    ByteBuffer content = cachedRanges.get(range);
    if (content == null) {
      content = getObjects().readRange(range.object(), range.start(), range.end());
      if (content.limit() == S3ObjectSource.MIN_REQUEST_BYTES
          && (range.start() == 0 || range.end() == range.object().size())) {
        if (cachedRanges.size() >= MAX_CACHED_RANGE_COUNT) {
          cachedRanges.clear();
        }
        cachedRanges.put(range, content);
      }
    }
    return content;
  }
}
