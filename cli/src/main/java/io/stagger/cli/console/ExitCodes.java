package io.stagger.cli.console;

import io.stagger.api.ErrorCode;

/** The exit codes of every command. */
public final class ExitCodes {
  public static final int SUCCESS = 0;
  public static final int FAILED = 1;
  public static final int INVALID_INPUT = 2;
  public static final int NOT_ACCEPTED = 3;
  public static final int OUTCOME_UNKNOWN = 4;

  private ExitCodes() {}

  static int getExitCode(ErrorCode code) {
    return switch (code) {
      case JOB_FAILED, DEADLINE_EXCEEDED, DATA_LOST -> FAILED;
      case INVALID_INPUT, NOT_FOUND, CONFLICT, PATH_NOT_VISIBLE -> INVALID_INPUT;
      case REFUSED, UNAVAILABLE, UNAUTHENTICATED -> NOT_ACCEPTED;
      case OUTCOME_UNKNOWN -> OUTCOME_UNKNOWN;
    };
  }
}
