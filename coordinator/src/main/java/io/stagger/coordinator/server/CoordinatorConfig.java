package io.stagger.coordinator.server;

import io.stagger.api.StaggerException;
import io.stagger.coordinator.core.CoordinatorSettings;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one coordinator process.
 *
 * @param nodeId the id of this process in {@code coordinators}
 * @param forceVote the operator's override: vote without comparing logs with the peers that are
 *     down. Entries that only those peers hold are lost.
 * @param listenHost the address to bind, if it differs from the host in {@code coordinators}
 * @param copyCount see {@link CoordinatorSettings}
 */
public record CoordinatorConfig(
    String nodeId,
    List<CoordinatorAddress> coordinators,
    Path dataDirectory,
    Path credentialsDirectory,
    boolean forceVote,
    @Nullable String listenHost,
    int copyCount) {
  public CoordinatorConfig {
    coordinators = List.copyOf(coordinators);
    List<String> ids = coordinators.stream().map(CoordinatorAddress::id).toList();
    if (!ids.contains(nodeId) || ids.stream().distinct().count() != ids.size()) {
      throw StaggerException.invalidInput(
          "coordinator ids must be distinct and include '%s', but are %s".formatted(nodeId, ids));
    }
  }

  public CoordinatorConfig(
      String nodeId,
      List<CoordinatorAddress> coordinators,
      Path dataDirectory,
      Path credentialsDirectory,
      boolean forceVote) {
    this(
        nodeId,
        coordinators,
        dataDirectory,
        credentialsDirectory,
        forceVote,
        null,
        CoordinatorSettings.DEFAULT.copyCount());
  }

  String getBindHost() {
    return listenHost == null ? getLocalAddress().host() : listenHost;
  }

  CoordinatorAddress getLocalAddress() {
    return coordinators.stream()
        .filter(address -> address.id().equals(nodeId))
        .findAny()
        .orElseThrow();
  }
}
