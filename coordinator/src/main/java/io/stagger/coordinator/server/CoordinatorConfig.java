package io.stagger.coordinator.server;

import io.stagger.api.StaggerException;
import java.nio.file.Path;
import java.util.List;

/**
 * The settings of one coordinator process.
 *
 * @param nodeId the id of this process in {@code coordinators}
 * @param forceVote the operator's override: vote without comparing logs with the peers that are
 *     down. Entries that only those peers hold are lost.
 */
public record CoordinatorConfig(
    String nodeId,
    List<CoordinatorAddress> coordinators,
    Path dataDirectory,
    Path credentialsDirectory,
    boolean forceVote) {
  public CoordinatorConfig {
    coordinators = List.copyOf(coordinators);
    List<String> ids = coordinators.stream().map(CoordinatorAddress::id).toList();
    if (!ids.contains(nodeId) || ids.stream().distinct().count() != ids.size()) {
      throw StaggerException.invalidInput(
          "coordinator ids must be distinct and include '%s', but are %s".formatted(nodeId, ids));
    }
  }

  CoordinatorAddress getLocalAddress() {
    return coordinators.stream()
        .filter(address -> address.id().equals(nodeId))
        .findAny()
        .orElseThrow();
  }
}
