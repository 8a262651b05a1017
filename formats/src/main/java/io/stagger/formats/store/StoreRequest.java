package io.stagger.formats.store;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/** An operation on one item of a store, whose time is mostly a round trip. */
@FunctionalInterface
public interface StoreRequest<T> {
  int MAX_CONCURRENCY = 32;

  void send(T item) throws IOException;

  /** Sends {@code request} for all {@code items}, and throws the failure of the earliest item. */
  static <T> void sendConcurrently(List<T> items, StoreRequest<T> request) throws IOException {
    Optional<IOException> failure =
        items.stream()
            .gather(Gatherers.mapConcurrent(MAX_CONCURRENCY, request::trySend))
            .flatMap(Optional::stream)
            .findFirst();
    if (failure.isPresent()) {
      throw failure.get();
    }
  }

  private Optional<IOException> trySend(T item) {
    try {
      send(item);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(e);
    }
  }
}
