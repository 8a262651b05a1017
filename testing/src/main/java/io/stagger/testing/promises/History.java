package io.stagger.testing.promises;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stagger.api.StaggerException;
import io.stagger.client.model.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A file with one JSON {@link Event} a line. Thread-safe. */
public record History(Path file) {
  private static final Pattern SEEDED_KEY = Pattern.compile("seed(-?\\d+)-.*");

  static History inDirectory(Path directory) {
    return new History(directory.resolve("history.jsonl"));
  }

  static <T extends Event> Stream<T> selectEvents(List<Event> events, Class<T> type) {
    return events.stream().filter(type::isInstance).map(type::cast);
  }

  synchronized void appendEvent(Event event) {
    try {
      Files.writeString(
          file, Json.format(event) + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void appendFailure(String description) {
    System.err.println("Failure: " + description);
    appendEvent(new Event.Failure(System.currentTimeMillis(), description));
  }

  public synchronized List<Event> readEvents() throws IOException {
    List<Event> events = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      events.add(Json.parseStrictly(line.getBytes(UTF_8), Event.class));
    }
    return events;
  }

  /** Returns the seed of the recording, with which its idempotency keys start. */
  long readSeed() throws IOException {
    return selectEvents(readEvents(), Event.Call.class)
        .map(call -> SEEDED_KEY.matcher(call.plan().key()))
        .filter(Matcher::matches)
        .mapToLong(key -> Long.parseLong(key.group(1)))
        .findFirst()
        .orElseThrow(
            () -> StaggerException.invalidInput(file + " has no recorded job; run 'record' first"));
  }
}
