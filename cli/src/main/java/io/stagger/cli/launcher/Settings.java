package io.stagger.cli.launcher;

import io.stagger.api.StaggerException;
import io.stagger.cli.warmup.ResidentMemory;
import io.stagger.coordinator.server.CoordinatorAddress;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The settings of a machine's nodes, by the option names of {@code cluster start} without the
 * dashes. The getters supply the defaults. A list has one element a line.
 */
public record Settings(Map<String, String> values) {
  private static final long MIB = 1 << 20;
  private static final long COORDINATOR_RESERVE_BYTES = 512 * MIB;
  private static final long MIN_WORKER_BYTES = 96 * MIB;
  private static final long MIN_WARM_UP_BYTES = 1536 * MIB;
  private static final long JVM_OVERHEAD_BYTES = 48 * MIB;
  private static final long IDLE_HEAP_BYTES = 14 * MIB;

  /** A thread that parses holds about half of this, whatever the size of its task. */
  private static final long MIN_BYTES_PER_THREAD = 12 * MIB;

  private static final int DEFAULT_WORKER_PORT = 7410;

  private static final Pattern HEAP_OPTION =
      Pattern.compile("(?:-Xmx|-XX:MaxHeapSize=)(\\d{1,15})([kmgtKMGT]?)");

  /** Set by Kubernetes, by ECS, and by Podman, systemd and deploy/Dockerfile. */
  private static final List<String> CONTAINER_VARIABLES =
      List.of("KUBERNETES_SERVICE_HOST", "ECS_CONTAINER_METADATA_URI_V4", "container");

  public Settings {
    values = Map.copyOf(values);
  }

  /** Reads a properties file, which need not exist. */
  static Settings readFile(Path file) throws IOException {
    Properties properties = new Properties();
    if (Files.exists(file)) {
      properties.load(new StringReader(Files.readString(file)));
    }
    Map<String, String> values = new HashMap<>();
    properties.stringPropertyNames().forEach(key -> values.put(key, properties.getProperty(key)));
    return new Settings(values);
  }

  void writeFile(Path file) throws IOException {
    Properties properties = new Properties();
    properties.putAll(values);
    StringWriter text = new StringWriter();
    properties.store(text, null);
    FileOperations.writeAtomically(file, text.toString().getBytes(StandardCharsets.UTF_8));
  }

  public Settings withOverrides(Map<String, String> overrides) {
    Map<String, String> merged = new HashMap<>(values);
    merged.putAll(overrides);
    return new Settings(merged);
  }

  /** Returns whether the whole cluster runs on this machine's loopback interface. */
  public boolean isLocal() {
    return Boolean.parseBoolean(values.get("local"));
  }

  boolean isEphemeral() {
    return Boolean.parseBoolean(values.get("ephemeral"));
  }

  public int getCopyCount() {
    return (int) getNumber("copies", 2, 2, 3);
  }

  String getHost() throws IOException {
    String host = values.get("host");
    return host != null ? host : InetAddress.getLocalHost().getHostName();
  }

  List<String> getList(String key) {
    return values.getOrDefault(key, "").lines().toList();
  }

  static String formatCoordinators(List<CoordinatorAddress> coordinators) {
    return coordinators.stream()
        .map(address ->
            "%s %s %s %s %s"
                .formatted(
                    address.id(),
                    address.host(),
                    address.httpPort(),
                    address.raftPort(),
                    address.workerPort()))
        .collect(Collectors.joining("\n"));
  }

  public List<CoordinatorAddress> getCoordinators() {
    return getList("coordinator-addresses").stream()
        .map(line -> line.split(" ", -1))
        .map(fields ->
            new CoordinatorAddress(
                fields[0],
                fields[1],
                Integer.parseInt(fields[2]),
                Integer.parseInt(fields[3]),
                Integer.parseInt(fields[4])))
        .toList();
  }

  /** Returns the CPUs to which workers are pinned, or an empty list. */
  public List<Integer> getWorkerCpus() {
    String text = values.get("worker-cpus");
    List<Integer> cpus = new ArrayList<>();
    for (String range : text == null ? new String[0] : text.split(",", -1)) {
      String[] ends = range.split("-", -1);
      if (!range.matches("\\d{1,5}(-\\d{1,5})?")
          || Integer.parseInt(ends[0]) > Integer.parseInt(ends[ends.length - 1])) {
        throw StaggerException.invalidInput(
            "--worker-cpus must be a list such as 0,2,8-23, but is '%s'".formatted(text));
      }
      IntStream.rangeClosed(Integer.parseInt(ends[0]), Integer.parseInt(ends[ends.length - 1]))
          .forEach(cpus::add);
    }
    return cpus;
  }

  public int getWorkerCount() {
    return parseWorkerCount(isLocal() ? 2 : 0);
  }

  private int parseWorkerCount(int minCount) {
    int defaultCount = Math.max(isLocal() ? 3 : 1, getCpuCount() / getWorkerThreadCount());
    return (int) getNumber("workers", defaultCount, minCount, 4096);
  }

  public int getWorkerThreadCount() {
    return (int) getNumber("worker-threads", 1, 1, 1024);
  }

  /** Returns the threads of a worker that has an equal share of the machine's cores. */
  int computeThreadShare() {
    return Math.max(1, getCpuCount() / Math.max(1, parseWorkerCount(0)));
  }

  /** Returns the port of worker {@code index}; 0 selects a free port. */
  int getWorkerPort(int index) {
    return getPort("worker-port", isLocal() ? 0 : DEFAULT_WORKER_PORT, index);
  }

  int getAdvertisedWorkerPort(int index) {
    return getPort("advertised-worker-port", 0, index);
  }

  /** Returns what one worker may allocate, heap and native memory together. */
  long getWorkerDataBytes() {
    return Math.min(getWorkerMemoryBytes() - JVM_OVERHEAD_BYTES, getHeapLimitBytes());
  }

  /** Below 175 MiB, an idle worker's heap would take most of what the fraction leaves. */
  long getJobMemoryBytes() {
    long dataBytes = getWorkerDataBytes();
    return Math.min(
        (long) (NodeMain.JOB_MEMORY_FRACTION * dataBytes), (dataBytes - IDLE_HEAP_BYTES) / 10 * 9);
  }

  /** Returns {@code worker-threads}, unless the memory for jobs lacks their buffers. */
  int getComputeThreadCount() {
    return Math.clamp(getJobMemoryBytes() / MIN_BYTES_PER_THREAD, 1, getWorkerThreadCount());
  }

  String getMachineFailureDomain() throws IOException {
    return values.getOrDefault("failure-domain", getHost());
  }

  /** A container's host name identifies no machine, so it cannot be the default. */
  void checkFailureDomain() {
    if (isLocal() || values.containsKey("failure-domain") || getWorkerCount() == 0) {
      return;
    }
    for (String variable : CONTAINER_VARIABLES) {
      if (System.getenv(variable) != null) {
        throw StaggerException.invalidInput(
            "a worker in a container (%s is set) needs --failure-domain with the name of its machine or zone, because several containers can share a machine"
                .formatted(variable));
      }
    }
  }

  long getNativePoolBytes() {
    return ResidentMemory.computePoolBytes(getWorkerDataBytes(), getWorkerThreadCount());
  }

  private long parseWorkerMemoryBytes() {
    String text = values.get("worker-memory");
    long byteCount;
    if (text == null) {
      long machineBytes =
          ManagementFactory.getPlatformMXBean(com.sun.management.OperatingSystemMXBean.class)
              .getTotalMemorySize();
      long reservedBytes = COORDINATOR_RESERVE_BYTES * (isLocal() ? getCoordinators().size() : 1);
      long shareBytes =
          (machineBytes / 100 * 88 - reservedBytes) / Math.max(1, parseWorkerCount(0));
      byteCount =
          Math.min(shareBytes - JVM_OVERHEAD_BYTES, getHeapLimitBytes()) + JVM_OVERHEAD_BYTES;
    } else if (text.matches("\\d{1,7}[mMgG]")) {
      int shift = text.toLowerCase(Locale.ROOT).endsWith("g") ? 30 : 20;
      byteCount = Long.parseLong(text.substring(0, text.length() - 1)) << shift;
    } else {
      throw StaggerException.invalidInput(
          "--worker-memory must be a size such as 512m or 4g, but is '%s'".formatted(text));
    }
    return byteCount;
  }

  static boolean isHeapOption(String option) {
    return HEAP_OPTION.matcher(option).matches();
  }

  /** Returns the last {@code -Xmx} of the user's options, or the greatest long. */
  private long getHeapLimitBytes() {
    long byteCount = Long.MAX_VALUE;
    for (String option : getList("worker-java-option")) {
      Matcher matcher = HEAP_OPTION.matcher(option);
      if (matcher.matches()) {
        int shift =
            10 * List.of("", "k", "m", "g", "t").indexOf(matcher.group(2).toLowerCase(Locale.ROOT));
        byteCount = Long.parseLong(matcher.group(1)) << shift;
      }
    }
    return byteCount;
  }

  long getWorkerMemoryBytes() {
    long byteCount = parseWorkerMemoryBytes();
    if (byteCount < MIN_WORKER_BYTES) {
      throw StaggerException.invalidInput(
          "each of %d workers would get %d MiB, but needs %d MiB; change --workers or --worker-memory"
              .formatted(getWorkerCount(), byteCount / MIB, MIN_WORKER_BYTES / MIB));
    }
    return byteCount;
  }

  /** By default, nodes warm up if each worker has a core and the memory for it. */
  boolean isWarmUpEnabled() {
    boolean hasResources =
        parseWorkerCount(0) <= getCpuCount() && parseWorkerMemoryBytes() >= MIN_WARM_UP_BYTES;
    return Boolean.parseBoolean(values.getOrDefault("warm-up", Boolean.toString(hasResources)));
  }

  /** Throws if a value is invalid. */
  public void validateValues() {
    checkFailureDomain();
    getCopyCount();
    getWorkerMemoryBytes();
    getWorkerPort(getWorkerCount());
    getAdvertisedWorkerPort(getWorkerCount());
  }

  private int getCpuCount() {
    List<Integer> cpus = getWorkerCpus();
    return cpus.isEmpty() ? Runtime.getRuntime().availableProcessors() : cpus.size();
  }

  private int getPort(String key, int defaultValue, int index) {
    int firstPort = (int) getNumber(key, defaultValue, 0, 65535L - index);
    return firstPort == 0 ? 0 : firstPort + index;
  }

  private long getNumber(String key, long defaultValue, long min, long max) {
    String text = values.getOrDefault(key, Long.toString(defaultValue));
    if (!text.matches("\\d{1,9}") || Long.parseLong(text) < min || Long.parseLong(text) > max) {
      throw StaggerException.invalidInput(
          "--%s must be an integer from %d to %d, but is '%s'".formatted(key, min, max, text));
    }
    return Long.parseLong(text);
  }
}
