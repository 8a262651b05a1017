package io.stagger.benchmarks.nightly;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The memory of a Linux process.
 *
 * @param anonymousMib the part of {@code residentMib} that is not mapped from files
 * @param peakMib the largest {@code residentMib} since the process started
 */
public record ProcessMemory(double residentMib, double anonymousMib, double peakMib) {
  static final ProcessMemory ZERO = new ProcessMemory(0, 0, 0);

  /** Returns zeros if the process has ended. */
  public static ProcessMemory readMemory(ProcessHandle process) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      return new ProcessMemory(
          parseField(status, "VmRSS") / 1024.0,
          parseField(status, "RssAnon") / 1024.0,
          parseField(status, "VmHWM") / 1024.0);
    } catch (IOException e) {
      return ZERO;
    }
  }

  /** Returns the number after {@code name} in the {@code text} of a file in {@code /proc}. */
  public static long parseField(String text, String name) throws IOException {
    Matcher field = Pattern.compile(name + ":\\s+(\\d+)").matcher(text);
    if (!field.find()) {
      throw new IOException("/proc has no field " + name);
    }
    return Long.parseLong(field.group(1));
  }

  ProcessMemory mergeMaximum(ProcessMemory other) {
    return new ProcessMemory(
        Math.max(residentMib, other.residentMib),
        Math.max(anonymousMib, other.anonymousMib),
        Math.max(peakMib, other.peakMib));
  }

  @Override
  public String toString() {
    return "%.0f MiB resident (%.0f anonymous)".formatted(residentMib, anonymousMib);
  }
}
