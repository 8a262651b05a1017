package io.stagger.cli.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sizes the JVM of {@code stagger worker}. The launch script runs that command twice: the first JVM
 * writes the options of the second, which replaces the script and so receives its signals.
 */
public final class ForegroundWorker {
  private static final String SIZING_PROPERTY = "stagger.sizesWorker";
  private static final String THREADS_PROPERTY = "stagger.workerThreads";
  private static final String THREADS_KEY = "worker-threads";

  private static final String JAVA_OPTION_KEY = "worker-java-option";

  /** The JVM's own logs and agents may write to standard output. */
  private static final Path OPTIONS_DESCRIPTOR = Path.of("/dev/fd/3");

  private ForegroundWorker() {}

  public static boolean isSizingRun() {
    return Boolean.getBoolean(SIZING_PROPERTY);
  }

  /** Adds the defaults of a machine's only worker. The second JVM sees only the worker's cores. */
  public static Settings addDefaults(Settings settings) {
    List<String> javaOptions = new ArrayList<>(settings.getList(JAVA_OPTION_KEY));
    // The launch script splits this variable into words.
    String variable = System.getenv().getOrDefault("STAGGER_JAVA_OPTIONS", "");
    Arrays.stream(variable.split("\\s+")).filter(Settings::isHeapOption).forEach(javaOptions::add);
    Settings counted =
        new Settings(Map.of("workers", "1"))
            .withOverrides(settings.values())
            .withOverrides(Map.of(JAVA_OPTION_KEY, String.join("\n", javaOptions)));
    counted.checkFailureDomain();
    String threadCount =
        System.getProperty(THREADS_PROPERTY, Integer.toString(counted.computeThreadShare()));
    Settings sized = new Settings(Map.of(THREADS_KEY, threadCount)).withOverrides(counted.values());
    String warmsUp =
        System.getProperty(NodeMain.WARM_UP_PROPERTY, Boolean.toString(sized.isWarmUpEnabled()));
    return sized.withOverrides(Map.of("warm-up", warmsUp));
  }

  /** Writes one line for each JVM option, and one {@code NAME=value} for each new variable. */
  public static void writeJvmOptions(Settings settings) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("-D" + THREADS_PROPERTY + "=" + settings.getWorkerThreadCount());
    lines.add("-D" + NodeMain.WARM_UP_PROPERTY + "=" + settings.isWarmUpEnabled());
    Map<String, String> environment = new HashMap<>(System.getenv());
    NodeCommandLine.addWorkerOptions(lines, environment, settings);
    lines.addAll(settings.getList(JAVA_OPTION_KEY));
    environment.entrySet().removeAll(System.getenv().entrySet());
    environment.forEach((name, value) -> lines.add(name + "=" + value));
    Files.write(OPTIONS_DESCRIPTOR, lines);
  }
}
