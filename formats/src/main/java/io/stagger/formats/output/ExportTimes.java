package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import io.stagger.formats.location.FileAccess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Stores the submit time of an export in its {@code job.json}, so that the order of two exports is
 * known without the coordinators' metadata.
 */
public final class ExportTimes {
  /** The first field of {@code job.json}. It is not part of the job's status. */
  public static final String FIELD_NAME = "exportSubmitTime";

  private static final Pattern OBJECT_START = Pattern.compile("^\\s*\\{(?=\\s*\")");
  private static final Pattern ADDED_FIELD =
      Pattern.compile("^(\\s*\\{)\\s*\"" + FIELD_NAME + "\"\\s*:\\s*\"[^\"]*\",");
  private static final Pattern TIME_FIELD =
      Pattern.compile("\"(?:" + FIELD_NAME + "|endTime)\"\\s*:\\s*\"([^\"]*)\"");

  private ExportTimes() {}

  /** Returns {@code jobJson} with {@code submitTime}, or unchanged if it has no fields. */
  public static String setSubmitTime(String jobJson, Instant submitTime) {
    return OBJECT_START
        .matcher(removeSubmitTime(jobJson))
        .replaceFirst("$0\n  \"" + FIELD_NAME + "\" : \"" + submitTime + "\",");
  }

  /** Undoes {@link #setSubmitTime}. */
  public static String removeSubmitTime(String jobJson) {
    return ADDED_FIELD.matcher(jobJson).replaceFirst("$1");
  }

  /**
   * Returns the {@linkplain #findSubmitTime submit time} of the output that contains the local
   * {@code location}, in milliseconds since the epoch, or 0 if no readable job.json states it.
   */
  public static long readSubmitMillis(FileAccess files, String location) {
    try {
      Optional<Path> output =
          OutputGenerations.findEnclosingDirectory(location, StagedOutput.JOB_FILE);
      if (output.isEmpty()) {
        return 0;
      }
      byte[] content = StagedOutput.readJobFile(files, output.get().toString());
      return findSubmitTime(new String(content, StandardCharsets.UTF_8))
          .map(Instant::toEpochMilli)
          .orElse(0L);
    } catch (IOException | StaggerException e) {
      return 0;
    }
  }

  /** For an output of an earlier release, returns the job's {@code endTime} as a lower bound. */
  public static Optional<Instant> findSubmitTime(String jobJson) {
    Matcher field = TIME_FIELD.matcher(jobJson);
    try {
      return field.find() ? Optional.of(Instant.parse(field.group(1))) : Optional.empty();
    } catch (DateTimeParseException e) {
      return Optional.empty();
    }
  }
}
