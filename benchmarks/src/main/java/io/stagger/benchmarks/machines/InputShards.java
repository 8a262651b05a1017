package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.page.PageWorkload;
import io.stagger.files.FileOperations;
import io.stagger.formats.location.InputManifest;
import io.stagger.formats.location.ShardManifests;
import io.stagger.generator.PartFiles;
import io.stagger.generator.graph.GraphGenerator;
import io.stagger.generator.points.PointGenerator;
import java.io.IOException;
import java.io.OutputStream;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/**
 * Generates this machine's files of each input, and keeps them for later plans. Any machine can
 * generate any file, so the others replace those of a lost machine, and the input never changes.
 */
final class InputShards {
  static final int PARTS_PER_SHARD = 16;

  /** Copies with different modification times would make each job compare their checksums. */
  private static final FileTime MODIFIED_TIME =
      FileTime.from(Instant.parse("2026-01-01T00:00:00Z"));

  private final Plan plan;
  private final Machine machine;
  private final Map<PlannedJob, List<Integer>> storedParts = new ConcurrentHashMap<>();

  InputShards(Plan plan, Machine machine) {
    this.plan = plan;
    this.machine = machine;
  }

  /** Returns a directory whose name depends on the generator's arguments and code. */
  Path getDirectory(PlannedJob job) throws IOException {
    int key =
        List.of(
                getRowCount(job),
                job.readsGraph() ? 0 : plan.dimensionCount,
                plan.seed,
                machine.getWorkerCount(),
                hashGenerator(job))
            .toString()
            .hashCode();
    return plan.directory.resolve(
        "inputs", "%s%s-%08x".formatted(plan.isPage() ? "page-" : "", job.getLabel(), key));
  }

  long getRowCount(PlannedJob job) {
    return (job.readsGraph() ? plan.edgesPerWorker : plan.pointsPerWorker)
        * machine.getWorkerCount();
  }

  /**
   * Makes the directory hold exactly this machine's files, given that {@code liveWorkers} remain.
   */
  void updateFiles(PlannedJob job, BitSet liveWorkers) throws IOException {
    if (machine.isCatchingUp()) {
      return;
    }
    List<Integer> parts = listParts(liveWorkers, plan.copyCount);
    Path directory = Files.createDirectories(getDirectory(job));
    if (!parts.equals(storedParts.put(job, parts)) && !parts.isEmpty()) {
      writeFiles(createPartFiles(job), parts, directory);
      // The worker beside this process needs the memory.
      System.gc();
    }
  }

  /** Deletes this plan's inputs, as the loss of the disk would. */
  void deleteFiles() throws IOException {
    for (PlannedJob job : storedParts.keySet()) {
      FileOperations.deleteTree(getDirectory(job));
    }
    storedParts.clear();
  }

  /** Returns the workers that hold each shard of {@code page}. */
  List<List<Integer>> listShardHolders(BitSet liveWorkers) {
    return PageWorkload.listShardHolders(machine.getWorkerCount(), liveWorkers, plan.copyCount);
  }

  /** Reads the first copies into the page cache, from which other inputs may have evicted them. */
  void cacheFiles(PlannedJob job, BitSet liveWorkers) throws IOException {
    List<Integer> parts = new ArrayList<>(listParts(liveWorkers, 1));
    // A machine that has just joined has none.
    parts.retainAll(storedParts.getOrDefault(job, List.of()));
    for (int part : parts) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(getDirectory(job), "part-%05d.*".formatted(part))) {
        Files.copy(files.iterator().next(), OutputStream.nullOutputStream());
      }
    }
  }

  private List<Integer> listParts(BitSet liveWorkers, int copyCount) {
    int workerCount = machine.getWorkerCount();
    int worker = machine.getWorkerIndex();
    List<List<Integer>> shardHolders = plan.isPage() ? listShardHolders(liveWorkers) : List.of();
    return IntStream.range(0, PARTS_PER_SHARD * workerCount)
        .filter(part ->
            plan.isPage()
                ? shardHolders.get(part / PARTS_PER_SHARD).stream()
                    .limit(copyCount)
                    .anyMatch(holder -> holder == worker)
                : streamHolders(part, workerCount, liveWorkers, copyCount)
                    .anyMatch(holder -> holder == worker))
        .boxed()
        .toList();
  }

  /**
   * Returns the worker of the part's shard, and then others. These differ for each part of a shard,
   * so that many workers share the files of a lost one.
   */
  static IntStream streamHolders(int part, int workerCount, BitSet liveWorkers, int copyCount) {
    int shard = part / PARTS_PER_SHARD;
    int firstOffset =
        (2 * (part % PARTS_PER_SHARD) + 1) * (workerCount - 1) / (2 * PARTS_PER_SHARD);
    return IntStream.range(0, workerCount)
        .map(rank -> rank == 0 ? 0 : 1 + (firstOffset + rank - 1) % (workerCount - 1))
        .map(offset -> (shard + offset) % workerCount)
        .filter(liveWorkers::get)
        .limit(copyCount);
  }

  private void writeFiles(PartFiles files, List<Integer> parts, Path directory) throws IOException {
    int partCount = PARTS_PER_SHARD * machine.getWorkerCount();
    List<String> names = IntStream.range(0, partCount).mapToObj(files::getFileName).toList();
    try (DirectoryStream<Path> existing = Files.newDirectoryStream(directory)) {
      for (Path file : existing) {
        if (!parts.contains(names.indexOf(file.getFileName().toString()))) {
          Files.delete(file);
        }
      }
    }
    for (int part : parts) {
      Path file = directory.resolve(names.get(part));
      if (!Files.exists(file)) {
        files.writePart(directory, part, partCount);
      }
      Files.setLastModifiedTime(file, MODIFIED_TIME);
    }
    // Dirty pages would otherwise be written during a timed job.
    for (int part : parts) {
      try (FileChannel channel = FileChannel.open(directory.resolve(names.get(part)))) {
        channel.force(true);
      }
    }
    if (!plan.isPage()) {
      Files.write(directory.resolve(InputManifest.FILE_NAME), names);
      return;
    }
    for (int start = 0; start < parts.size(); start += PARTS_PER_SHARD) {
      ShardManifests.writeManifest(
          directory,
          parts.get(start) / PARTS_PER_SHARD,
          machine.getWorkerCount(),
          parts.subList(start, start + PARTS_PER_SHARD).stream()
              .map(part -> directory.resolve(names.get(part)))
              .toList());
    }
  }

  private PartFiles createPartFiles(PlannedJob job) {
    long rowCount = getRowCount(job);
    if (!job.readsGraph()) {
      return new PointGenerator(job.getPointShape(), rowCount, plan.dimensionCount, plan.seed)
          .createPartFiles();
    }
    return plan.isPage()
        ? PageWorkload.createGraphFiles(job.getGraphShape(), rowCount, plan.seed)
        : new GraphGenerator(job.getGraphShape(), rowCount, plan.seed).createPartFiles();
  }

  private static long hashGenerator(PlannedJob job) throws IOException {
    var location = GraphGenerator.class.getProtectionDomain().getCodeSource().getLocation();
    String otherPackage = job.readsGraph() ? "/points/" : "/graph/";
    try (var jar = new ZipFile(Path.of(URI.create(location.toString())).toFile())) {
      return jar.stream()
          .filter(entry ->
              entry.getName().endsWith(".class") && !entry.getName().contains(otherPackage))
          .mapToLong(ZipEntry::getCrc)
          .sum();
    }
  }
}
