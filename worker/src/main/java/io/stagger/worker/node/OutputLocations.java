package io.stagger.worker.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.runtime.TaskPool;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The locations and real paths of the outputs on the workers, which restored metadata may lack.
 * They are stored in a file whose name has its checksum. Confined to the event loop.
 */
final class OutputLocations {
  private static final Logger LOG = LoggerFactory.getLogger(OutputLocations.class);
  private static final String NAME_PREFIX = "output-locations-";
  private static final String SEPARATOR = "\0";

  /** Each of the catalog's 100,000 outputs has its location, and up to two real paths. */
  private static final int MAX_LOCATION_COUNT = 300_000;

  private final Disk disk;
  private final TaskPool diskPool;

  /** Oldest first. */
  private final SequencedSet<String> locations = new LinkedHashSet<>();

  /** The files that may exist. While {@link #isSaving}, only that task uses it. */
  private final Set<String> possibleNames = new LinkedHashSet<>();

  private boolean hasUnsavedLocation;
  private boolean isSaving;

  OutputLocations(Disk disk, TaskPool diskPool) {
    this.disk = disk;
    this.diskPool = diskPool;
  }

  /** Reads the intact files among {@code fileNames}. Blocks, and precedes all other calls. */
  void loadLocations(List<String> fileNames) {
    fileNames.stream().filter(name -> name.startsWith(NAME_PREFIX)).forEach(this::loadFile);
  }

  private void loadFile(String name) {
    possibleNames.add(name);
    try {
      byte[] content = new byte[(int) disk.getFileSize(name)];
      disk.readFile(name, 0, MemorySegment.ofArray(content));
      if (formatFileName(content).equals(name)) {
        Arrays.stream(new String(content, UTF_8).split(SEPARATOR, -1))
            .filter(location -> !location.isEmpty())
            .forEach(locations::add);
      }
    } catch (IOException e) {
      LOG.warn("cannot read {}: {}", name, e.toString());
    }
  }

  /** Lists the locations, newest first. */
  List<String> listLocations() {
    return List.copyOf(locations.reversed());
  }

  /** Stores {@code added} in the background. After a failure, the next call tries again. */
  void addLocations(List<String> added) {
    for (String location : added) {
      if (location.startsWith("/")) {
        hasUnsavedLocation |= locations.isEmpty() || !locations.getLast().equals(location);
        locations.addLast(location);
      }
    }
    while (locations.size() > MAX_LOCATION_COUNT) {
      locations.removeFirst();
    }
    if (isSaving || !hasUnsavedLocation) {
      return;
    }
    isSaving = true;
    hasUnsavedLocation = false;
    List<String> saved = List.copyOf(locations);
    diskPool.submit(
        () -> writeFile(String.join(SEPARATOR, saved).getBytes(UTF_8)),
        _ -> {
          isSaving = false;
          addLocations(List.of());
        },
        cause -> {
          isSaving = false;
          hasUnsavedLocation = true;
          LOG.debug("cannot store the output locations: {}", cause.toString());
        });
  }

  private String writeFile(byte[] text) throws IOException {
    byte[] content = Arrays.copyOf(text, text.length + Math.floorMod(-text.length, Disk.ALIGNMENT));
    String newName = formatFileName(content);
    possibleNames.add(newName);
    disk.writeFile(newName, 0, List.of(MemorySegment.ofArray(content)));
    disk.syncFile(newName);
    disk.syncDirectory();
    for (String name : List.copyOf(possibleNames)) {
      if (!name.equals(newName)) {
        disk.deleteFile(name);
        possibleNames.remove(name);
      }
    }
    return newName;
  }

  private static String formatFileName(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content);
    return "%s%08x".formatted(NAME_PREFIX, checksum.getValue());
  }
}
