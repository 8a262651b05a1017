package io.stagger.benchmarks.scale;

import com.google.protobuf.InvalidProtocolBufferException;
import io.stagger.coordinator.proto.LogEntry;
import io.stagger.coordinator.proto.LogEntry.CommandCase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

/** Reads the entries that a coordinator has appended to its Raft log since the previous call. */
final class RaftLogReader {
  /** The log entries of one kind. */
  record Entries(int count, long totalBytes, int maxBytes) {
    Entries add(Entries other) {
      return new Entries(
          count + other.count, totalBytes + other.totalBytes, Math.max(maxBytes, other.maxBytes));
    }
  }

  private final Path dataDirectory;
  private long lastIndex = -1;

  RaftLogReader(Path dataDirectory) {
    this.dataDirectory = dataDirectory;
  }

  /** Omits the entries that a snapshot has replaced in the meantime. */
  Map<CommandCase, Entries> readNewEntries() throws IOException {
    Map<CommandCase, Entries> entriesByKind = new TreeMap<>();
    long previousIndex = lastIndex;
    try (Stream<Path> files = Files.walk(dataDirectory)) {
      for (LogSegmentPath segment :
          files.map(LogSegmentPath::matchLogSegment).filter(Objects::nonNull).toList()) {
        LogSegment.readSegmentFile(
            segment.getPath().toFile(),
            segment.getStartEnd(),
            SizeInBytes.valueOf("1GB"),
            CorruptionPolicy.WARN_AND_RETURN, // The coordinator may be appending.
            null,
            entry -> {
              lastIndex = Math.max(lastIndex, entry.getIndex());
              if (entry.getIndex() > previousIndex && entry.hasStateMachineLogEntry()) {
                int size = entry.getSerializedSize();
                entriesByKind.merge(parseKind(entry), new Entries(1, size, size), Entries::add);
              }
            });
      }
    }
    return entriesByKind;
  }

  private static CommandCase parseKind(LogEntryProto entry) {
    try {
      return LogEntry.parseFrom(entry.getStateMachineLogEntry().getLogData().toByteArray())
          .getCommandCase();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }
}
