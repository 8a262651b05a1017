package io.stagger.coordinator.core;

import io.stagger.coordinator.metadata.CatalogRules;
import io.stagger.coordinator.metadata.ClusterState;
import io.stagger.coordinator.metadata.OutputCatalog;
import io.stagger.coordinator.metadata.OutputCatalog.Match;
import io.stagger.transport.proto.PublishedOutput;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Selects records of the output catalog. See {@code GET /v1/outputs} in docs/http-api.md. */
public sealed interface OutputQuery {
  /** Throws {@code REFUSED} if restored metadata may lack a record that changes the result. */
  List<Match> selectOutputs(ClusterState state);

  /** The output at the one directory that has the names {@code paths}, or that encloses it. */
  record ByPath(List<String> paths, boolean enclosing, boolean allowsUnverified)
      implements OutputQuery {
    @Override
    public List<Match> selectOutputs(ClusterState state) {
      OutputCatalog catalog = state.getOutputs().getCatalog();
      Optional<Match> match =
          enclosing ? catalog.findEnclosingOutput(paths) : catalog.findOutput(paths);
      if (!allowsUnverified) {
        new CatalogRules(state)
            .checkVerified(
                paths.getFirst(), match.map(found -> found.output().getGeneration()).orElse(0L));
      }
      return match.stream().toList();
    }
  }

  /** The children of the one directory that has the names {@code parents}. */
  record ByParent(
      List<String> parents, @Nullable String before, int limit, boolean allowsUnverified)
      implements OutputQuery {
    @Override
    public List<Match> selectOutputs(ClusterState state) {
      if (!allowsUnverified) {
        new CatalogRules(state).checkVerified(parents.getFirst(), 0);
      }
      return state.getOutputs().getCatalog().listChildren(parents, before, limit);
    }
  }

  /** The outputs of earlier releases that have no record, and are or enclose {@code paths}. */
  record Unrecorded(List<String> paths) implements OutputQuery {
    @Override
    public List<Match> selectOutputs(ClusterState state) {
      return state.getOutputs().listUnrecordedOutputs(paths);
    }
  }

  /** One empty match for each output of an earlier release that has no record. */
  record AllUnrecorded() implements OutputQuery {
    @Override
    public List<Match> selectOutputs(ClusterState state) {
      return Collections.nCopies(
          state.getOutputs().countUnrecordedOutputs(),
          new Match("", PublishedOutput.getDefaultInstance()));
    }
  }

  /** Every record. */
  record All(@Nullable String before, int limit) implements OutputQuery {
    @Override
    public List<Match> selectOutputs(ClusterState state) {
      return state.getOutputs().getCatalog().listOutputs(before, limit);
    }
  }
}
