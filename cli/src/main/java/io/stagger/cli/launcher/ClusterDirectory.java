package io.stagger.cli.launcher;

import io.stagger.api.StaggerException;
import io.stagger.client.ClientConfig;
import io.stagger.coordinator.server.CoordinatorAddress;
import io.stagger.coordinator.server.CoordinatorConfig;
import io.stagger.coordinator.server.CoordinatorServer;
import io.stagger.transport.security.ClientCredentials;
import io.stagger.transport.security.ClusterCredentials;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The directory that {@code --cluster} names. Settings come from {@code cluster.properties}, which
 * all machines share, then {@code machine.properties}, then {@code nodes/ID/node.properties}.
 */
public record ClusterDirectory(Path path) {
  private static final String CLUSTER_FILE = "cluster.properties";
  private static final String MACHINE_FILE = "machine.properties";
  private static final String NODE_FILE = "node.properties";
  private static final String FORMAT_VERSION = "1";
  private static final String LOOPBACK_HOST = "127.0.0.1";
  private static final Pattern NODE_ID = Pattern.compile("(coordinator|.*worker)-(\\d{1,9})");

  /** Linux gives loopback connections the source 127.0.0.1, so none takes a port of this host. */
  private static final String SECONDARY_LOOPBACK_HOST = "127.0.0.2";

  private static final Path EPHEMERAL_RANGE_FILE =
      Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int FIRST_UNPRIVILEGED_PORT = 1024;
  private static final int LOCAL_PORT_END = 16_384;
  private static final int MIN_LOCAL_PORT_COUNT = 500;
  private static final int MAX_LOCAL_PORT_COUNT = 6384;
  static final Map<String, String> LOCAL_SETTINGS =
      Map.of("local", "true", "host", LOOPBACK_HOST, "allowed-root", "/\ns3://");

  public static boolean hasCluster(Path path) {
    return Files.exists(path.resolve(CLUSTER_FILE));
  }

  public static ClusterDirectory open(Path path) throws IOException {
    if (!hasCluster(path)) {
      throw StaggerException.invalidInput(
          "%s is not a cluster directory: it has no %s".formatted(path, CLUSTER_FILE));
    }
    return new ClusterDirectory(path.toRealPath());
  }

  /**
   * Creates a loopback cluster. Only this user has its token, so jobs may use any of their paths.
   */
  public static ClusterDirectory createLocal(Path path, int coordinatorCount) throws IOException {
    return create(path, chooseLocalAddresses(coordinatorCount), LOCAL_SETTINGS);
  }

  /**
   * Writes only the settings of a loopback cluster to an empty directory, which is enough to launch
   * its processes. {@link #createCredentials} and {@link #writeClientConfig} complete it.
   */
  static ClusterDirectory prepareLocal(Path path, int coordinatorCount) throws IOException {
    var directory = new ClusterDirectory(path.toRealPath());
    directory.createNodesDirectory();
    directory.writeSettings(chooseLocalAddresses(coordinatorCount), LOCAL_SETTINGS);
    return directory;
  }

  /**
   * No outgoing connection can take these addresses, even while their coordinators are stopped. The
   * ports are below the ephemeral range, or else on {@link #SECONDARY_LOOPBACK_HOST}.
   */
  private static List<CoordinatorAddress> chooseLocalAddresses(int coordinatorCount) {
    checkCoordinatorCount(coordinatorCount);
    List<CoordinatorAddress> coordinators = new ArrayList<>();
    String host = LOOPBACK_HOST;
    int endPort = Math.min(LOCAL_PORT_END, readFirstEphemeralPort());
    if (endPort < FIRST_UNPRIVILEGED_PORT + MIN_LOCAL_PORT_COUNT) {
      host = SECONDARY_LOOPBACK_HOST;
      endPort = LOCAL_PORT_END;
    }
    int[] ports = findFreePorts(InetAddress.ofLiteral(host), endPort, 3 * coordinatorCount);
    for (int index = 0; index < coordinatorCount; index++) {
      coordinators.add(
          new CoordinatorAddress(
              "coordinator-" + index,
              host,
              ports[3 * index],
              ports[3 * index + 1],
              ports[3 * index + 2]));
    }
    return coordinators;
  }

  /** Writes the credentials, the configuration and the coordinators' first state. */
  public static ClusterDirectory create(
      Path path, List<CoordinatorAddress> coordinators, Map<String, String> settings)
      throws IOException {
    checkCoordinatorCount(coordinators.size());
    ClusterDirectory directory = new ClusterDirectory(Files.createDirectories(path).toRealPath());
    for (String name : List.of(CLUSTER_FILE, ClientConfig.FILE_NAME, "credentials", "nodes")) {
      if (Files.exists(path.resolve(name))) {
        throw StaggerException.invalidInput(
            "cannot create a cluster in %s: it already contains %s".formatted(path, name));
      }
    }
    directory.createNodesDirectory();
    directory.writeClientConfig(coordinators, directory.createCredentials(coordinators));
    directory.writeSettings(coordinators, settings);
    return directory;
  }

  /** Also formats the coordinators' data directories. */
  ClusterCredentials createCredentials(List<CoordinatorAddress> coordinators) throws IOException {
    ClusterCredentials credentials =
        ClusterCredentials.generate(
            getCredentialsDirectory(),
            coordinators.stream().map(CoordinatorAddress::host).toList());
    for (int index = 0; index < coordinators.size(); index++) {
      Node node = getNode(coordinators.get(index).id(), Node.Role.COORDINATOR, index);
      CoordinatorServer.format(
          new CoordinatorConfig(
              node.id(), coordinators, node.getDataDirectory(), getCredentialsDirectory(), false));
    }
    return credentials;
  }

  ClientConfig writeClientConfig(
      List<CoordinatorAddress> coordinators, ClusterCredentials credentials) throws IOException {
    var config =
        new ClientConfig(
            coordinators.stream()
                .collect(Collectors.toMap(CoordinatorAddress::id, CoordinatorAddress::toUrl)),
            credentials.getClientCredentials().getApiToken(),
            Files.readString(
                getCredentialsDirectory().resolve(ClientCredentials.CA_CERTIFICATE_FILE)));
    config.write(path);
    return config;
  }

  /**
   * Copies the installed credentials into {@code client.json}, and replaces the {@code http} URLs
   * that earlier releases wrote, for scripts that read the file.
   */
  public void updateClientConfig() throws IOException {
    Path file = path.resolve(ClientConfig.FILE_NAME);
    if (Files.exists(file)) {
      ClientConfig stored = ClientConfig.read(path);
      ClientCredentials credentials = ClientCredentials.load(getCredentialsDirectory());
      var current =
          new ClientConfig(
              stored.coordinators(), credentials.getApiToken(), credentials.getAuthorityPem());
      if (!current.equals(stored) || Files.readString(file).contains("http://")) {
        current.write(path);
      }
    }
  }

  private void createNodesDirectory() throws IOException {
    Files.createDirectory(
        path.resolve("nodes"),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private void writeSettings(List<CoordinatorAddress> coordinators, Map<String, String> settings)
      throws IOException {
    new Settings(settings)
        .withOverrides(
            Map.of(
                "format-version",
                FORMAT_VERSION,
                "coordinator-addresses",
                Settings.formatCoordinators(coordinators)))
        .writeFile(path.resolve(CLUSTER_FILE));
  }

  Path getCredentialsDirectory() {
    return path.resolve("credentials");
  }

  public Settings readSettings() throws IOException {
    Settings settings = Settings.readFile(path.resolve(CLUSTER_FILE));
    String version = settings.values().get("format-version");
    if (!FORMAT_VERSION.equals(version)) {
      throw StaggerException.invalidInput(
          "%s has format-version %s, but this release reads version %s"
              .formatted(path.resolve(CLUSTER_FILE), version, FORMAT_VERSION));
    }
    return settings.withOverrides(Settings.readFile(path.resolve(MACHINE_FILE)).values());
  }

  public Settings readSettings(Node node) throws IOException {
    return readSettings()
        .withOverrides(Settings.readFile(node.directory().resolve(NODE_FILE)).values());
  }

  void writeNodeSettings(Node node, Map<String, String> settings) throws IOException {
    if (!settings.isEmpty()) {
      new Settings(settings)
          .writeFile(Files.createDirectories(node.directory()).resolve(NODE_FILE));
    }
  }

  /** Validates and stores {@code overrides}, which apply to the nodes that start from now on. */
  public void updateMachineSettings(Map<String, String> overrides) throws IOException {
    checkUser();
    Settings stored = Settings.readFile(path.resolve(MACHINE_FILE));
    Settings previous = readSettings();
    if (!previous.isLocal()
        && LOOPBACK_HOST.equals(stored.values().get("host"))
        && Files.exists(path.resolve("nodes").resolve("worker-0"))) {
      throw StaggerException.invalidInput(
          "%s has the nodes of a local cluster, but the %s of another; run 'cluster stop', move the directory aside, and copy the template again"
              .formatted(path, CLUSTER_FILE));
    }
    Settings updated = previous.withOverrides(overrides);
    int workerCount = updated.getWorkerCount();
    if (!stored.values().isEmpty() && !updated.getHost().equals(previous.getHost())) {
      throw StaggerException.invalidInput(
          "--host is %s, but %s holds the nodes of %s"
              .formatted(updated.getHost(), path, previous.getHost()));
    }
    if (!stored.values().isEmpty() && workerCount < previous.getWorkerCount()) {
      throw StaggerException.invalidInput(
          "--workers is %d, but %s has %d; use 'cluster drain' and 'cluster remove' to shrink it"
              .formatted(workerCount, path, previous.getWorkerCount()));
    }
    updated.validateValues();
    if (!stored.values().isEmpty()
        && !updated.isLocal()
        && !updated.getMachineFailureDomain().equals(previous.getMachineFailureDomain())
        && listNodes().stream()
            .anyMatch(node -> node.role() == Node.Role.WORKER && node.findProcess().isPresent())) {
      throw StaggerException.invalidInput(
          "--failure-domain is %s, but this machine's workers are running in %s; run 'cluster stop' first"
              .formatted(updated.getMachineFailureDomain(), previous.getMachineFailureDomain()));
    }
    Settings next =
        stored
            .withOverrides(overrides)
            .withOverrides(
                Map.of("workers", Integer.toString(workerCount), "host", updated.getHost()));
    // A worker must also start on a full disk, since only it can free its blocks.
    if (!next.equals(stored)) {
      next.writeFile(path.resolve(MACHINE_FILE));
    }
  }

  /** Throws if root is about to write files that the user of this machine's nodes cannot use. */
  public void checkUser() throws IOException {
    Path file = path.resolve(MACHINE_FILE);
    if ("root".equals(System.getProperty("user.name"))
        && Files.exists(file)
        && !Files.getAttribute(file, "unix:uid").equals(0)) {
      throw StaggerException.invalidInput(
          "the nodes in %1$s belong to the user %2$s, who could not use root's files; run this command with 'sudo -u %2$s', or give the directory to root"
              .formatted(path, Files.getOwner(file).getName()));
    }
  }

  /** Lists this machine's coordinators, and then its workers. Empty before the first start. */
  public List<Node> listNodes() throws IOException {
    List<Node> nodes = new ArrayList<>();
    if (Files.exists(path.resolve(MACHINE_FILE))) {
      Settings settings = readSettings();
      List<CoordinatorAddress> coordinators = settings.getCoordinators();
      for (int index = 0; index < coordinators.size(); index++) {
        String host = coordinators.get(index).host();
        if (host.equals(settings.getHost())
            || (settings.isLocal() && host.equals(SECONDARY_LOOPBACK_HOST))) {
          nodes.add(getNode(coordinators.get(index).id(), Node.Role.COORDINATOR, index));
        }
      }
      for (int index = 0, count = settings.getWorkerCount(); index < count; index++) {
        nodes.add(getWorker(settings, index));
      }
    }
    return nodes.stream().filter(node -> !Files.exists(node.getRemovalMarker())).toList();
  }

  /** Lists the nodes with a process on this machine, even if the settings no longer name them. */
  public List<Node> listRunningNodes() throws IOException {
    List<Node> nodes = new ArrayList<>(listNodes());
    if (Files.exists(path.resolve("nodes"))) {
      try (Stream<Path> entries = Files.list(path.resolve("nodes"))) {
        for (Path directory : entries.filter(Files::isDirectory).sorted().toList()) {
          Matcher id = NODE_ID.matcher(directory.getFileName().toString());
          if (id.matches() && nodes.stream().noneMatch(node -> node.id().equals(id.group()))) {
            Node.Role role =
                id.group(1).equals("coordinator") ? Node.Role.COORDINATOR : Node.Role.WORKER;
            nodes.add(getNode(id.group(), role, Integer.parseInt(id.group(2))));
          }
        }
      }
    }
    return nodes.stream()
        .filter(node -> node.findProcess().or(node::findExitingProcess).isPresent())
        .toList();
  }

  public Node getWorker(Settings settings, int index) throws IOException {
    String prefix = settings.isLocal() ? "" : settings.getHost().replace(':', '-') + "-";
    return getNode(prefix + "worker-" + index, Node.Role.WORKER, index);
  }

  public Node getNode(String id, Node.Role role, int index) {
    return new Node(id, role, index, path.resolve("nodes").resolve(id));
  }

  private static void checkCoordinatorCount(int count) {
    if (count != 1 && count != 3 && count != 5) {
      throw StaggerException.invalidInput("a cluster has 1, 3 or 5 coordinators, not " + count);
    }
  }

  private static int[] findFreePorts(InetAddress address, int endPort, int count) {
    return ThreadLocalRandom.current()
        .ints(Math.max(FIRST_UNPRIVILEGED_PORT, endPort - MAX_LOCAL_PORT_COUNT), endPort)
        .distinct()
        .filter(port -> isPortFree(address, port))
        .limit(count)
        .toArray();
  }

  private static int readFirstEphemeralPort() {
    try {
      String range = String.join("", Files.readAllLines(EPHEMERAL_RANGE_FILE));
      return Integer.parseInt(range.split("\\s", 2)[0]);
    } catch (IOException | NumberFormatException e) {
      // Only Linux has this file, and a container may mask it.
      return LOCAL_PORT_END;
    }
  }

  private static boolean isPortFree(InetAddress address, int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, address)) {
      return socket.isBound();
    } catch (BindException e) {
      return false;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
