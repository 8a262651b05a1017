package io.stagger.testing.simulator;

import io.stagger.cli.logging.LogConfiguration;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.slf4j.LoggerFactory;

/** Runs a range of seeds in parallel, and groups the failures by their first line. */
public final class SimulateMain {
  private SimulateMain() {}

  public static void main(String[] arguments) throws IOException {
    if (arguments.length != 2 && arguments.length != 3) {
      System.err.println("usage: bin/simulate FIRST_SEED SEED_COUNT [MACHINE_COUNT]");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(arguments[0]);
    long seedCount = Long.parseLong(arguments[1]);
    int machineCount = arguments.length == 3 ? Integer.parseInt(arguments[2]) : 0;
    System.setProperty(LogConfiguration.LEVEL_PROPERTY, seedCount == 1 ? "debug" : "off");
    Map<String, List<Long>> seedsByFailure = new TreeMap<>();
    AtomicLong faultCount = new AtomicLong();
    AtomicLong eventCount = new AtomicLong();
    Path root = Files.createTempDirectory("stagger-simulation-");
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(seed -> {
          try {
            ClusterSimulation.Outcome outcome =
                runInDirectory(seed, machineCount, root.resolve(Long.toString(seed)));
            faultCount.addAndGet(outcome.faultCount());
            eventCount.addAndGet(outcome.eventCount());
          } catch (IOException | RuntimeException | AssertionError e) {
            LoggerFactory.getLogger(SimulateMain.class).error("seed {} failed", seed, e);
            String failure =
                e.toString().lines().findFirst().orElseThrow().replaceAll("[0-9][-0-9a-fE.]*", "N");
            synchronized (seedsByFailure) {
              seedsByFailure.computeIfAbsent(failure, _ -> new ArrayList<>()).add(seed);
            }
          }
        });
    Files.delete(root);
    seedsByFailure.forEach((failure, seeds) ->
        System.out.printf(
            "%d seeds, such as %s: %s%n",
            seeds.size(), seeds.stream().sorted().limit(5).toList(), failure));
    int failedCount = seedsByFailure.values().stream().mapToInt(List::size).sum();
    System.out.printf("%d events, %d faults%n", eventCount.get(), faultCount.get());
    System.out.printf("%d passed, %d failed%n", seedCount - failedCount, failedCount);
    System.exit(failedCount == 0 ? 0 : 1);
  }

  private static ClusterSimulation.Outcome runInDirectory(
      long seed, int machineCount, Path directory) throws IOException {
    try {
      return ClusterSimulation.runSeed(seed, machineCount, Files.createDirectory(directory));
    } finally {
      FileOperations.deleteTree(directory);
    }
  }
}
