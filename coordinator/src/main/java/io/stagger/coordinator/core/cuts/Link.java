package io.stagger.coordinator.core.cuts;

import io.stagger.transport.proto.WorkerInfo;
import java.util.List;
import java.util.stream.IntStream;

/** The connections that {@code source} opens to {@code target}. */
public record Link(WorkerInfo source, WorkerInfo target) {
  Link reverse() {
    return new Link(/* source= */ target, /* target= */ source);
  }

  /** Pairs the two lists in order, and repeats a list that is shorter than {@code linkCount}. */
  static List<Link> pairWorkers(List<WorkerInfo> sources, List<WorkerInfo> targets, int linkCount) {
    return IntStream.range(0, sources.isEmpty() || targets.isEmpty() ? 0 : linkCount)
        .mapToObj(index ->
            new Link(sources.get(index % sources.size()), targets.get(index % targets.size())))
        .toList();
  }
}
