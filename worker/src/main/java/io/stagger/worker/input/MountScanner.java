package io.stagger.worker.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.formats.location.FileAccess;
import io.stagger.transport.proto.MountTable;
import io.stagger.transport.runtime.EventLoop;
import io.stagger.transport.runtime.TaskPool;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Identifies the file systems at and below a worker's allowed roots. While the worker is down, that
 * tells a directory that it shares from one on its own disk.
 */
public final class MountScanner {
  private static final Logger LOG = LoggerFactory.getLogger(MountScanner.class);
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(5);
  private static final Path MOUNT_INFO = Path.of("/proc/self/mountinfo");
  private static final String AUTOMOUNT_TYPE = "autofs";
  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  private static final Pattern MOUNT_LINE =
      Pattern.compile(
          "\\S+ \\S+ (?<device>\\S+) (?<root>\\S+) (?<point>\\S+) .*? - (?<type>\\S+) (?<source>\\S*) .*");

  private final List<Path> roots;

  public MountScanner(List<String> allowedRoots) {
    roots =
        allowedRoots.stream()
            .filter(root -> !FileAccess.isS3Location(root))
            .map(root -> Path.of(root).toAbsolutePath().normalize())
            .toList();
  }

  /** Passes the current table to {@code onTable} on {@code loop}, now and periodically. */
  public void startScans(EventLoop loop, TaskPool blockingPool, Consumer<MountTable> onTable) {
    Runnable scheduleScan =
        () -> loop.schedule(SCAN_INTERVAL, () -> startScans(loop, blockingPool, onTable));
    blockingPool.submit(
        () ->
            createTable(
                Files.exists(MOUNT_INFO) ? new String(Files.readAllBytes(MOUNT_INFO), UTF_8) : "",
                FileIdentity.THIS_MACHINE.describeMachine()),
        table -> {
          onTable.accept(table);
          scheduleScan.run();
        },
        cause -> {
          LOG.warn("cannot identify the mounts of the allowed roots {}", roots, cause);
          scheduleScan.run();
        });
  }

  /** {@code mountInfo} has the format of {@code /proc/self/mountinfo}. */
  MountTable createTable(String mountInfo, Object machine) throws IOException {
    Map<Path, Object> fileSystems = parseMounts(mountInfo, machine);
    Map<String, Long> identitiesByPath = new TreeMap<>();
    for (Path root : roots) {
      Path realRoot = FileAccess.resolveRealPath(root.toString());
      List<Path> realPaths =
          Stream.concat(
                  Stream.of(realRoot),
                  fileSystems.keySet().stream().filter(point -> point.startsWith(realRoot)))
              .toList();
      for (Path realPath : realPaths) {
        long identity = computeIdentity(realPath, fileSystems);
        identitiesByPath.put(realPath.toString(), identity);
        identitiesByPath.put(root.resolve(realRoot.relativize(realPath)).toString(), identity);
      }
    }
    return MountTable.newBuilder()
        .putAllIdentitiesByPath(identitiesByPath)
        .setVersion(FileIdentity.hashParts(List.of(identitiesByPath)) | 1)
        .build();
  }

  private static long computeIdentity(Path realPath, Map<Path, Object> fileSystems) {
    Map.Entry<Path, Object> mount =
        fileSystems.entrySet().stream()
            .filter(entry -> realPath.startsWith(entry.getKey()))
            .max(Comparator.comparingInt(entry -> entry.getKey().getNameCount()))
            .orElseThrow();
    return FileIdentity.hashParts(List.of(mount.getValue(), mount.getKey().relativize(realPath)));
  }

  /** Describes the file system at each mount point. The last mount at a point hides the others. */
  private static Map<Path, Object> parseMounts(String mountInfo, Object machine) {
    Map<Path, Object> fileSystems = new HashMap<>(Map.of(Path.of("/"), machine));
    List<Path> automountPoints = new ArrayList<>();
    for (Matcher line :
        mountInfo.lines().map(MOUNT_LINE::matcher).filter(Matcher::matches).toList()) {
      Path point = Path.of(decodeEscapes(line.group("point")));
      String type = line.group("type");
      // These come and go with each machine's use, so the automounter's map stands for them.
      if (automountPoints.stream().anyMatch(point::startsWith)) {
        continue;
      }
      if (type.equals(AUTOMOUNT_TYPE)) {
        automountPoints.add(point);
      }
      fileSystems.put(
          point,
          type.equals(AUTOMOUNT_TYPE) || FileIdentity.NETWORK_FILE_SYSTEM_TYPES.contains(type)
              ? List.of(type, line.group("source"), line.group("root"))
              : List.of(machine, line.group("device"), line.group("root")));
    }
    return fileSystems;
  }

  private static String decodeEscapes(String field) {
    return OCTAL_ESCAPE
        .matcher(field)
        .replaceAll(escape ->
            Matcher.quoteReplacement(Character.toString(Integer.parseInt(escape.group(1), 8))));
  }
}
