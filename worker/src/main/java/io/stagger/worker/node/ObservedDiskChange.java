package io.stagger.worker.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.storage.disk.Disk;
import io.stagger.transport.HistoryPositions;
import io.stagger.transport.proto.DiskChange;
import io.stagger.transport.proto.HistoryPosition;
import io.stagger.transport.runtime.TaskPool;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/**
 * The latest disk loss in the cluster that this worker has seen. It tells restored coordinators the
 * time of a replacement that their backup lacks. Confined to the event loop.
 */
final class ObservedDiskChange {
  private static final Pattern FILE_NAME =
      Pattern.compile("disk-change((?:-\\p{XDigit}{1,16}){4})-(.+)");

  private final MarkerFiles files;
  private DiskChange latest = DiskChange.getDefaultInstance();

  ObservedDiskChange(Disk disk, TaskPool diskPool) {
    files = new MarkerFiles(disk, diskPool, FILE_NAME);
  }

  void loadFileNames(List<String> names) {
    for (MatchResult match : files.loadNames(names)) {
      long[] values = MarkerFiles.parseNumbers(match.group(1));
      HistoryPosition position =
          HistoryPosition.newBuilder().setNextScope(values[0]).setStateVersion(values[1]).build();
      if (HistoryPositions.isBefore(latest.getPosition(), position)) {
        latest =
            DiskChange.newBuilder()
                .setPosition(position)
                .setLeaderMillis(values[2])
                .setHostMillis(values[3])
                .setHost(URLDecoder.decode(match.group(2), UTF_8))
                .build();
      }
    }
  }

  DiskChange getLatest() {
    return latest;
  }

  void recordChange(DiskChange change, String host, long nowMillis) {
    if (HistoryPositions.isBefore(latest.getPosition(), change.getPosition())) {
      latest = change.toBuilder().setHost(host).setHostMillis(nowMillis).build();
      String numbers =
          MarkerFiles.formatNumbers(
              change.getPosition().getNextScope(),
              change.getPosition().getStateVersion(),
              change.getLeaderMillis(),
              nowMillis);
      files.saveNames(List.of("disk-change" + numbers + "-" + URLEncoder.encode(host, UTF_8)));
    }
  }
}
