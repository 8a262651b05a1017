package io.stagger.api;

import org.jspecify.annotations.Nullable;

/** The one exception type that users see. The message names the file, parameter and value. */
public final class StaggerException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;

  public StaggerException(ErrorCode code, String message) {
    this(code, message, null);
  }

  public StaggerException(ErrorCode code, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
  }

  public static StaggerException invalidInput(String message) {
    return new StaggerException(ErrorCode.INVALID_INPUT, message);
  }

  public ErrorCode getCode() {
    return code;
  }
}
