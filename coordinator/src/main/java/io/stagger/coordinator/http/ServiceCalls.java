package io.stagger.coordinator.http;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocks a request's thread on a call to the core. */
final class ServiceCalls {
  /** Frees the thread of a call that a deposed leader never answers. */
  private static final int TIMEOUT_SECONDS = 90;

  private ServiceCalls() {}

  static <T> T awaitReply(CompletableFuture<T> call) {
    try {
      return call.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw switch (e.getCause()) {
        case StaggerException failure -> failure;
        case TimeoutException _ ->
            new StaggerException(
                ErrorCode.OUTCOME_UNKNOWN, "no reply within %d s".formatted(TIMEOUT_SECONDS));
        case null, default -> e;
      };
    }
  }
}
