package io.stagger.api;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The arguments of one job.
 *
 * @param values parameters by command-line name without the dashes, such as {@code max-rounds}
 * @param attachments binary inputs below 2 GiB that every worker gets, such as initial centroids
 */
public record JobParameters(Map<String, String> values, Map<String, ByteBuffer> attachments) {
  public JobParameters {
    values = Map.copyOf(values);
    attachments = Map.copyOf(attachments);
  }

  public Optional<String> findString(String name) {
    return Optional.ofNullable(values.get(name));
  }

  public int getInt(String name, int defaultValue) {
    return parseValue(name, "a 32-bit integer", Integer::valueOf).orElse(defaultValue);
  }

  public long getLong(String name, long defaultValue) {
    return parseValue(name, "a 64-bit integer", Long::valueOf).orElse(defaultValue);
  }

  public double getDouble(String name, double defaultValue) {
    return parseValue(name, "a number", Double::valueOf).orElse(defaultValue);
  }

  public boolean getBoolean(String name, boolean defaultValue) {
    return findChoice(name, "true", "false").map(Boolean::valueOf).orElse(defaultValue);
  }

  /** Returns the value of {@code name}, which must be one of {@code choices} if it is set. */
  public Optional<String> findChoice(String name, String... choices) {
    Optional<String> value = findString(name);
    if (value.isPresent() && !List.of(choices).contains(value.get())) {
      throw createValueError(name, String.join(" or ", choices));
    }
    return value;
  }

  /** Returns a read-only, little-endian view of the attachment {@code name}. */
  public Optional<ByteBuffer> findAttachment(String name) {
    return Optional.ofNullable(attachments.get(name))
        .map(content -> content.asReadOnlyBuffer().order(ByteOrder.LITTLE_ENDIAN));
  }

  private <T> Optional<T> parseValue(String name, String expected, Function<String, T> parser) {
    try {
      return findString(name).map(parser);
    } catch (NumberFormatException e) {
      throw createValueError(name, expected);
    }
  }

  private StaggerException createValueError(String name, String expected) {
    return StaggerException.invalidInput(
        "parameter %s must be %s, but is '%s'".formatted(name, expected, values.get(name)));
  }
}
