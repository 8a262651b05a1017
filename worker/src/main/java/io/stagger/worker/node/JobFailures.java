package io.stagger.worker.node;

import io.stagger.api.StaggerException;
import io.stagger.transport.proto.Failure;
import io.stagger.transport.proto.FailureKind;
import io.stagger.worker.stage.AbsentHostsException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Objects;
import java.util.stream.Stream;

/** Converts a stage's exception to the failure that the user sees. */
final class JobFailures {
  private static final int MAX_TEXT_LENGTH = 32_000;

  /** A chain of causes can be cyclic. */
  private static final int MAX_CAUSE_COUNT = 16;

  private JobFailures() {}

  static Failure describeFailure(Throwable cause) {
    FailureKind kind = getKind(cause);
    StringWriter stackTrace = new StringWriter();
    if (kind == FailureKind.FAILURE_KIND_JOB_ERROR || isOutOfMemory(cause)) {
      cause.printStackTrace(new PrintWriter(stackTrace));
    }
    return Failure.newBuilder()
        .setKind(kind)
        .setMessage(truncateText(formatMessage(cause)))
        .setStackTrace(truncateText(stackTrace.toString()))
        .build();
  }

  static boolean isOutOfMemory(Throwable cause) {
    return streamCauses(cause).anyMatch(OutOfMemoryError.class::isInstance);
  }

  /** Returns whether {@code cause} is the JVM's form of SIGBUS, from a read of a mapped file. */
  static boolean isMappingFault(Throwable cause) {
    return streamCauses(cause)
        .anyMatch(error ->
            error instanceof InternalError
                && String.valueOf(error.getMessage()).contains("unsafe memory access"));
  }

  private static Stream<Throwable> streamCauses(Throwable cause) {
    return Stream.iterate(cause, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSE_COUNT);
  }

  private static FailureKind getKind(Throwable cause) {
    return switch (cause) {
      case AbsentHostsException absent -> absent.getKind();
      case StaggerException known ->
          switch (known.getCode()) {
            case INVALID_INPUT, NOT_FOUND, CONFLICT -> FailureKind.FAILURE_KIND_INVALID_INPUT;
            case PATH_NOT_VISIBLE -> FailureKind.FAILURE_KIND_PATH_NOT_VISIBLE;
            case REFUSED -> FailureKind.FAILURE_KIND_REFUSED;
            case DATA_LOST -> FailureKind.FAILURE_KIND_DATA_LOST;
            default -> FailureKind.FAILURE_KIND_JOB_ERROR;
          };
      // The leader reports the refusal of an accepted job as an error.
      case Throwable _ when isOutOfMemory(cause) -> FailureKind.FAILURE_KIND_REFUSED;
      default -> FailureKind.FAILURE_KIND_JOB_ERROR;
    };
  }

  private static String formatMessage(Throwable cause) {
    return switch (cause) {
      case AbsentHostsException _, StaggerException _ -> String.valueOf(cause.getMessage());
      // A Formatter would load locale data into the exhausted heap.
      case Throwable _ when isOutOfMemory(cause) ->
          String.join(
              "",
              "a worker ran out of memory (",
              cause.toString(),
              ") with a heap of ",
              Long.toString(Runtime.getRuntime().maxMemory() >> 20),
              " MiB; add workers or raise --worker-memory");
      default -> cause.toString();
    };
  }

  private static String truncateText(String text) {
    return text.substring(0, Math.min(text.length(), MAX_TEXT_LENGTH));
  }
}
