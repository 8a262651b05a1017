package io.stagger.client.model;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import org.jspecify.annotations.Nullable;

/** Why a request or a job failed. */
public record ErrorDetail(ErrorCode code, String message, @Nullable String stackTrace) {
  public static ErrorDetail of(StaggerException exception) {
    return new ErrorDetail(exception.getCode(), String.valueOf(exception.getMessage()), null);
  }

  public StaggerException toException() {
    return new StaggerException(code, message);
  }
}
