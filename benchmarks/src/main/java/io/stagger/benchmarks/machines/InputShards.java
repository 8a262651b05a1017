package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.nightly.TimedProcess;
import io.stagger.files.FileOperations;
import io.stagger.generator.graph.GraphGenerator;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;

/** Generates this machine's shard of each input, and keeps it for later plans. */
record InputShards(Plan plan, Machine machine) {
  /** Returns a directory whose name depends on the generator's arguments and code. */
  Path getDirectory(PlannedJob job) throws IOException {
    int key = List.of(listArguments(job), machine.getWorkerCount(), hashGenerator(job)).hashCode();
    return plan.directory.resolve("inputs", "%s-%08x".formatted(job.getLabel(), key));
  }

  void generateShard(PlannedJob job) throws IOException, InterruptedException {
    Path directory = getDirectory(job);
    Path marker = Path.of(directory + ".shard");
    String shard = machine.getWorkerIndex() + "/" + machine.getWorkerCount();
    Files.createDirectories(plan.directory.resolve("inputs"));
    if (Files.exists(marker) && Files.readString(marker).equals(shard)) {
      return;
    }
    Files.deleteIfExists(marker);
    FileOperations.deleteTree(directory);
    if (machine.getWorkerIndex() >= 0) {
      List<String> options = List.of("--shard=" + shard, "--output=" + directory);
      TimedProcess.runProcess(Build.getCurrent().createCommand(listArguments(job), options));
      TimedProcess.runProcess(new ProcessBuilder("sync"));
    }
    Files.writeString(marker, shard);
  }

  long getRowCount(PlannedJob job) {
    return (job.readsGraph() ? plan.edgesPerWorker : plan.pointsPerWorker)
        * machine.getWorkerCount();
  }

  private List<String> listArguments(PlannedJob job) {
    List<String> arguments = new ArrayList<>(List.of("generate"));
    arguments.addAll(
        job.readsGraph()
            ? List.of("graph", "--edges=" + getRowCount(job))
            : List.of(
                "points", "--points=" + getRowCount(job), "--dimensions=" + plan.dimensionCount));
    arguments.addAll(List.of("--shape=" + job.shape(), "--seed=" + plan.seed));
    return arguments;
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
