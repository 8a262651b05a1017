package io.stagger.formats.file;

import java.io.IOException;

/** A store has kept refusing a request because of its rate. That says nothing about the file. */
public final class ThrottledException extends IOException {
  private static final long serialVersionUID = 1;

  public ThrottledException(Exception cause) {
    super("the store keeps limiting the request rate: " + cause.getMessage(), cause);
  }
}
