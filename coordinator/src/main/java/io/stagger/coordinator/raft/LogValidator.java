package io.stagger.coordinator.raft;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.util.MD5FileUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells an interrupted write from damage before Ratis opens a log. Ratis rejects a torn append, but
 * silently drops what follows a damaged length or header.
 */
final class LogValidator {
  private static final Logger LOG = LoggerFactory.getLogger(LogValidator.class);
  private static final Pattern SEGMENT_NAME =
      Pattern.compile("log_(?:inprogress_)?(\\d+)(?:-(\\d+))?");
  private static final Pattern SNAPSHOT_NAME = Pattern.compile("snapshot\\.\\d+_(\\d+)");
  private static final long OPEN_END = Long.MAX_VALUE;

  private record Segment(Path file, long firstIndex, long endIndex) {
    SegmentScan scanRecords() throws IOException {
      return new SegmentScan(file, firstIndex, endIndex);
    }
  }

  private final Path logDirectory;
  private final TermIndex committedEntry;

  /** {@code committedEntry} comes from the log's {@link CommitMarker}. */
  LogValidator(Path logDirectory, TermIndex committedEntry) {
    this.logDirectory = logDirectory;
    this.committedEntry = committedEntry;
  }

  /** Removes a torn tail. Throws {@link UnreadableLogException}, changing nothing, for damage. */
  void recoverLog() throws IOException {
    List<Segment> segments = listSegments();
    if (segments.isEmpty()) {
      checkHistoryLength(-1);
      return;
    }
    for (int position = 1; position < segments.size(); position++) {
      Segment previous = segments.get(position - 1);
      long lastIndex = previous.scanRecords().getLastIndex();
      if (lastIndex + 1 != segments.get(position).firstIndex()) {
        throw new UnreadableLogException(
            "entry %d is damaged or missing in %s".formatted(lastIndex + 1, previous.file()));
      }
    }
    Segment last = segments.getLast();
    SegmentScan scan = last.scanRecords();
    checkHistoryLength(
        segments.size() == 1 && scan.getLastIndex() < last.firstIndex() ? -1 : scan.getLastIndex());
    // A power loss can persist a batch's sectors in any order, but only a marker proves that.
    if (!hasMarker() && last.endIndex() == OPEN_END && scan.hasIntactRecordInTail()) {
      throw new UnreadableLogException(
          "entry %d is damaged in %s, and intact entries follow it"
              .formatted(scan.getLastIndex() + 1, last.file()));
    }
    truncateTail(last, scan);
  }

  /**
   * Throws {@link UnreadableLogException} unless the latest snapshot is intact and the log
   * continues it. A start finds that out by loading them.
   */
  void checkSnapshot() throws IOException {
    Path snapshotDirectory = logDirectory.resolveSibling("sm");
    Optional<Matcher> latest =
        matchFiles(snapshotDirectory, SNAPSHOT_NAME).stream()
            .max(Comparator.comparingLong(name -> Long.parseLong(name.group(1))));
    long nextIndex = latest.map(name -> Long.parseLong(name.group(1)) + 1).orElse(0L);
    if (listSegments().stream().limit(1).anyMatch(first -> first.firstIndex() > nextIndex)) {
      throw new UnreadableLogException(
          "entry %d is neither in a snapshot nor in %s".formatted(nextIndex, logDirectory));
    }
    if (latest.isPresent()) {
      File file = snapshotDirectory.resolve(latest.get().group()).toFile();
      try {
        MD5FileUtil.verifySavedMD5(file, MD5FileUtil.computeMd5ForFile(file));
      } catch (IOException e) {
        throw new UnreadableLogException(
            "snapshot %s does not match its checksum: %s".formatted(file, e.getMessage()));
      }
    }
  }

  private boolean hasMarker() {
    return !committedEntry.equals(VoteGuard.EMPTY_LOG);
  }

  private void checkHistoryLength(long lastLogIndex) throws IOException {
    long lastIndex =
        matchFiles(logDirectory.resolveSibling("sm"), SNAPSHOT_NAME).stream()
            .mapToLong(name -> Long.parseLong(name.group(1)))
            .reduce(lastLogIndex, Math::max);
    // Ratis writes the member list once entry 0 is committed.
    long requiredIndex =
        Math.max(
            committedEntry.getIndex(),
            Files.exists(logDirectory.resolve("raft-meta.conf")) ? 0 : -1);
    if (lastIndex < requiredIndex) {
      throw new UnreadableLogException(
          "the log in %s is damaged: entry %d was committed, but entry %d is invalid or missing"
              .formatted(logDirectory, requiredIndex, lastIndex + 1));
    }
  }

  private static void truncateTail(Segment segment, SegmentScan scan) throws IOException {
    if (scan.hasInvalidTail()) {
      LOG.warn("Dropping an interrupted append after entry {}", scan.getLastIndex());
    }
    try (var channel = FileChannel.open(segment.file(), StandardOpenOption.WRITE)) {
      // Ratis counts loaded entries as synced, but a killed process may not have synced them.
      channel.truncate(scan.getIntactBytes()).force(true);
    }
    if (scan.getLastIndex() < segment.firstIndex()) {
      Files.delete(segment.file());
    } else if (segment.endIndex() != OPEN_END && scan.getLastIndex() < segment.endIndex()) {
      // Ratis discards conflicting entries by a truncation and then this rename.
      String name = "log_%d-%d".formatted(segment.firstIndex(), scan.getLastIndex());
      Files.move(
          segment.file(), segment.file().resolveSibling(name), StandardCopyOption.ATOMIC_MOVE);
    }
  }

  private List<Segment> listSegments() throws IOException {
    return matchFiles(logDirectory, SEGMENT_NAME).stream()
        .map(name ->
            new Segment(
                logDirectory.resolve(name.group()),
                Long.parseLong(name.group(1)),
                name.group(2) == null ? OPEN_END : Long.parseLong(name.group(2))))
        .sorted(Comparator.comparingLong(Segment::firstIndex))
        .toList();
  }

  private static List<Matcher> matchFiles(Path directory, Pattern pattern) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> pattern.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .toList();
    }
  }
}
