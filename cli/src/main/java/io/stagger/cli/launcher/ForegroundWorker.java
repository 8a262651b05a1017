package io.stagger.cli.launcher;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sizes the JVM of {@code stagger worker}. The launch script runs that command twice: the first JVM
 * prints the options of the second, which replaces the script and so receives its signals.
 */
public final class ForegroundWorker {
  private static final String SIZING_PROPERTY = "stagger.sizesWorker";
  private static final String THREADS_PROPERTY = "stagger.workerThreads";
  private static final String THREADS_KEY = "worker-threads";

  private ForegroundWorker() {}

  public static boolean isSizingRun() {
    return Boolean.getBoolean(SIZING_PROPERTY);
  }

  /** Adds the defaults of a machine's only worker. The second JVM sees only the worker's cores. */
  public static Settings addDefaults(Settings settings) {
    Settings counted = new Settings(Map.of("workers", "1")).withOverrides(settings.values());
    counted.checkFailureDomain();
    String threadCount =
        System.getProperty(THREADS_PROPERTY, Integer.toString(counted.computeThreadShare()));
    Settings sized = new Settings(Map.of(THREADS_KEY, threadCount)).withOverrides(counted.values());
    String warmsUp =
        System.getProperty(NodeMain.WARM_UP_PROPERTY, Boolean.toString(sized.isWarmUpEnabled()));
    return sized.withOverrides(Map.of("warm-up", warmsUp));
  }

  /** Returns one line for each JVM option, and one {@code NAME=value} for each new variable. */
  public static String formatJvmOptions(Settings settings) {
    List<String> lines = new ArrayList<>();
    lines.add("-D" + THREADS_PROPERTY + "=" + settings.getWorkerThreadCount());
    lines.add("-D" + NodeMain.WARM_UP_PROPERTY + "=" + settings.isWarmUpEnabled());
    Map<String, String> environment = new HashMap<>(System.getenv());
    NodeCommandLine.addWorkerOptions(lines, environment, settings);
    lines.addAll(settings.getList("worker-java-option"));
    environment.entrySet().removeAll(System.getenv().entrySet());
    environment.forEach((name, value) -> lines.add(name + "=" + value));
    return String.join("\n", lines);
  }
}
