package io.stagger.cli.console;

import io.stagger.client.model.JobStatus;
import java.time.Duration;
import java.time.Instant;

/**
 * Shows a job's progress on standard error: redrawn on a terminal, otherwise as occasional lines.
 */
public final class ProgressBar implements AutoCloseable {
  private static final int BAR_WIDTH = 20;
  private static final long LINE_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();
  private static final String ERASE_LINE = "\r\033[K";
  private static final String DISABLE_WRAP = "\033[?7l";
  private static final String ENABLE_WRAP = "\033[?7h";

  // Java cannot tell whether standard error alone is a terminal, so the launch script does.
  private final boolean terminal = Boolean.getBoolean("stagger.terminal");
  private String lastStage = "";
  private long lastLineNanos;

  public void showJob(JobStatus job) {
    if (job.state().hasEnded()) {
      return;
    }
    String stage = job.stages().isEmpty() ? "queued" : job.stages().getLast().name();
    if (terminal) {
      System.err.print(ERASE_LINE + DISABLE_WRAP + formatLine(job, stage) + ENABLE_WRAP);
    } else if (!stage.equals(lastStage)
        || System.nanoTime() - lastLineNanos > LINE_INTERVAL_NANOS) {
      System.err.println(formatLine(job, stage));
      lastLineNanos = System.nanoTime();
    }
    lastStage = stage;
  }

  @Override
  public void close() {
    if (terminal) {
      System.err.print(ERASE_LINE);
    }
  }

  private static String formatLine(JobStatus job, String stage) {
    double fraction =
        job.stages().isEmpty() ? 0 : Math.clamp(job.stages().getLast().fraction(), 0, 1);
    int filledWidth = (int) (fraction * BAR_WIDTH);
    StringBuilder line = new StringBuilder();
    line.append(
        "%-8s %-7s [%s%s] %3.0f%%"
            .formatted(
                TextFormat.getJobName(job),
                stage,
                "#".repeat(filledWidth),
                ".".repeat(BAR_WIDTH - filledWidth),
                100 * fraction));
    if (job.rounds() > 0) {
      line.append("  round ").append(job.rounds());
    }
    job.findMetric("errorEstimate")
        .ifPresent(error -> line.append("  error %.1e".formatted(error)));
    if (job.waitReason() != null) {
      line.append("  ").append(job.waitReason());
    } else if (job.estimatedFinishTime() != null) {
      line.append("  ETA ").append(TextFormat.formatTime(Instant.parse(job.estimatedFinishTime())));
    }
    return TextFormat.escapeControls(line.toString());
  }
}
