package io.stagger.worker.node;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.runtime.TaskPool;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores a set of strings as the names of empty files, whose creation is atomic and needs no data
 * block. A crash can leave earlier names beside the new ones. Confined to the event loop.
 */
final class MarkerFiles {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerFiles.class);

  private final Disk disk;
  private final TaskPool diskPool;
  private final Pattern namePattern;

  /** The files that may exist. While {@link #isSaving}, only that task uses it. */
  private final Set<String> possibleNames = new LinkedHashSet<>();

  private List<String> names = List.of();
  private List<String> savedNames = List.of();
  private boolean isSaving;

  MarkerFiles(Disk disk, TaskPool diskPool, Pattern namePattern) {
    this.disk = disk;
    this.diskPool = diskPool;
    this.namePattern = namePattern;
  }

  /** Returns a match for each of the directory's {@code fileNames} that belongs to this set. */
  List<Matcher> loadNames(List<String> fileNames) {
    List<Matcher> matches =
        fileNames.stream().map(namePattern::matcher).filter(Matcher::matches).toList();
    savedNames = matches.stream().map(Matcher::group).toList();
    possibleNames.addAll(savedNames);
    return matches;
  }

  /** Replaces the set in the background. After a failure, the next call tries again. */
  void saveNames(List<String> newNames) {
    names = newNames;
    if (isSaving || names.equals(savedNames)) {
      return;
    }
    isSaving = true;
    List<String> existingNames = savedNames;
    diskPool.submit(
        () -> writeFiles(newNames, existingNames),
        written -> {
          isSaving = false;
          savedNames = written;
          saveNames(names);
        },
        cause -> {
          isSaving = false;
          savedNames = List.of();
          LOG.warn("cannot store the files {}: {}", namePattern, cause.toString());
        });
  }

  private List<String> writeFiles(List<String> newNames, List<String> existingNames)
      throws IOException {
    possibleNames.addAll(newNames);
    for (String name : newNames) {
      if (!existingNames.contains(name)) {
        disk.writeFile(name, 0, List.of());
      }
    }
    disk.syncDirectory();
    for (String name : List.copyOf(possibleNames)) {
      if (!newNames.contains(name)) {
        disk.deleteFile(name);
        possibleNames.remove(name);
      }
    }
    return newNames;
  }
}
