package io.stagger.worker.node;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.HistoryPositions;
import io.stagger.transport.proto.BlockId;
import io.stagger.transport.proto.BlockList;
import io.stagger.transport.proto.Directive;
import io.stagger.transport.proto.HistoryPosition;
import io.stagger.transport.runtime.TaskPool;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The newest metadata that a worker's disk has seen, and the blocks that it retains because the
 * coordinators have lost that metadata. Both are stored as the names of empty files, whose creation
 * is atomic and needs no data block. Confined to the event loop.
 */
public final class ObservedHistory {
  private static final Logger LOG = LoggerFactory.getLogger(ObservedHistory.class);
  private static final Pattern POSITION_NAME = Pattern.compile("history-(\\d+)-(\\d+)");
  private static final Pattern RETENTION_NAME = Pattern.compile("retained-before-(\\d+)");

  private final Disk disk;
  private final TaskPool diskPool;
  private final KnownHosts knownHosts;
  private final OutputLocations outputLocations;
  private HistoryPosition position = HistoryPosition.getDefaultInstance();
  private HistoryPosition savedPosition = position;
  private long savedRetentionScope;
  private boolean isSaving;

  /** The position files that may exist. While {@link #isSaving}, only that task uses it. */
  private final Set<String> positionNames = new LinkedHashSet<>();

  /** Blocks of lower scopes are never deleted, since another backup may name them. */
  private long firstCollectableScope;

  public ObservedHistory(Disk disk, TaskPool diskPool) {
    this.disk = disk;
    this.diskPool = diskPool;
    knownHosts = new KnownHosts(disk, diskPool);
    outputLocations = new OutputLocations(disk, diskPool);
  }

  OutputLocations getOutputLocations() {
    return outputLocations;
  }

  KnownHosts getKnownHosts() {
    return knownHosts;
  }

  void loadHistory(List<BlockId> blocks, Runnable onLoaded, Consumer<Throwable> onFailure) {
    diskPool.submit(
        () -> {
          List<String> names = disk.listFiles();
          outputLocations.loadLocations(names);
          return names;
        },
        names -> {
          names.forEach(this::loadFileName);
          knownHosts.loadFileNames(names);
          savedPosition = position;
          savedRetentionScope = firstCollectableScope;
          // A block proves that its scope was allocated, even on a disk without a position.
          long endScope = findEndScope(blocks);
          if (endScope > firstCollectableScope) {
            advancePosition(endScope, 0);
          }
          logRetention();
          onLoaded.run();
        },
        onFailure);
  }

  private void loadFileName(String name) {
    Matcher stored = POSITION_NAME.matcher(name);
    Matcher retention = RETENTION_NAME.matcher(name);
    if (stored.matches()) {
      positionNames.add(name);
      advancePosition(Long.parseLong(stored.group(1)), Long.parseLong(stored.group(2)));
    } else if (retention.matches()) {
      firstCollectableScope = Math.max(firstCollectableScope, Long.parseLong(retention.group(1)));
    }
  }

  HistoryPosition getPosition() {
    return position;
  }

  void recordDirective(Directive directive) {
    if (directive.getHistoryVerified()) {
      advancePosition(directive.getNextScope(), directive.getStateVersion());
      saveIfChanged();
    }
  }

  /** An attempt proves that its id was allocated, before a directive has that position. */
  void recordAttempt(long attemptId) {
    advancePosition(attemptId + 1, 0);
    saveIfChanged();
  }

  /** Retains {@code blocks}, and continues from a {@code current} position that may be older. */
  void recordRollback(HistoryPosition current, List<BlockId> blocks) {
    firstCollectableScope = Math.max(firstCollectableScope, findEndScope(blocks));
    position = current;
    logRetention();
    saveIfChanged();
  }

  long getFirstCollectableScope() {
    return firstCollectableScope;
  }

  boolean isCollectable(BlockId block) {
    return block.getScope() >= firstCollectableScope;
  }

  BlockList selectCollectable(BlockList garbage) {
    return BlockList.newBuilder()
        .addAllBlocks(garbage.getBlocksList().stream().filter(this::isCollectable).toList())
        .build();
  }

  private static long findEndScope(List<BlockId> blocks) {
    return blocks.stream().mapToLong(block -> block.getScope() + 1).max().orElse(0);
  }

  private void advancePosition(long nextScope, long stateVersion) {
    HistoryPosition seen =
        HistoryPosition.newBuilder().setNextScope(nextScope).setStateVersion(stateVersion).build();
    if (HistoryPositions.isBefore(position, seen)) {
      position = seen;
    }
  }

  private void logRetention() {
    if (firstCollectableScope > 0) {
      LOG.warn(
          "The coordinators' metadata was rolled back. Blocks from before that are kept until"
              + " blocks/retained-before-* is deleted and this worker restarts;"
              + " see docs/coordinators.md");
    }
  }

  private void saveIfChanged() {
    if (isSaving || position.equals(savedPosition)) {
      return;
    }
    isSaving = true;
    HistoryPosition saved = position;
    long retainedScope = firstCollectableScope;
    boolean isRetentionSaved = retainedScope == savedRetentionScope;
    diskPool.submit(
        () -> {
          // Until the retention is durable, the old position stays and reveals the rollback again.
          if (!isRetentionSaved) {
            createFile("retained-before-" + retainedScope);
          }
          return writePosition(saved);
        },
        written -> {
          isSaving = false;
          savedPosition = written;
          savedRetentionScope = retainedScope;
          saveIfChanged();
        },
        cause -> {
          isSaving = false;
          LOG.warn("cannot store the metadata position: {}", cause.toString());
        });
  }

  private HistoryPosition writePosition(HistoryPosition saved) throws IOException {
    String positionName = "history-" + saved.getNextScope() + "-" + saved.getStateVersion();
    positionNames.add(positionName);
    createFile(positionName);
    for (String name : List.copyOf(positionNames)) {
      if (!name.equals(positionName)) {
        disk.deleteFile(name);
        positionNames.remove(name);
      }
    }
    return saved;
  }

  private void createFile(String name) throws IOException {
    disk.writeFile(name, 0, List.of());
    disk.syncDirectory();
  }
}
