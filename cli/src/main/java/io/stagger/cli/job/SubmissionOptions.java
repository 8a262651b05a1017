package io.stagger.cli.job;

import io.stagger.client.JobRequest;
import io.stagger.client.UploadMode;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options of every submission, of an algorithm or of an import. */
final class SubmissionOptions {
  @Option(
      names = "--idempotency-key",
      paramLabel = "KEY",
      description = "A repeated command with the same key attaches to the same job.")
  @Nullable String idempotencyKey;

  @Option(
      names = "--deadline",
      paramLabel = "DURATION",
      description = "Fail the job unless it completes within this time, such as 45m.")
  @Nullable Duration deadline;

  @Option(
      names = "--upload",
      paramLabel = "auto|always|never",
      description =
          "When the client sends the input to the cluster. Default: when workers cannot read it.")
  UploadMode uploadMode = UploadMode.AUTO;

  @Option(
      names = "--tuning",
      paramLabel = "NAME=VALUE",
      description =
          "An engine switch, such as group-rounds=1, reassignment=false or partitioner=range. Repeatable.")
  Map<String, String> tuning = new TreeMap<>();

  @Option(names = "--accept-lost-shards", hidden = true, converter = AcceptedLossRefusal.class)
  @Nullable String acceptedLostHosts;

  /** Fails while the arguments are parsed, so a run file fails before its first job. */
  static final class AcceptedLossRefusal implements ITypeConverter<String> {
    @Override
    public String convert(String hosts) {
      throw new TypeConversionException(
          "this option no longer exists; to run without lost shards, pass --file-count with the number of remaining files");
    }
  }

  JobRequest applyOptions(JobRequest request) {
    if (idempotencyKey != null) {
      request.setIdempotencyKey(idempotencyKey);
    }
    if (deadline != null) {
      request.setDeadline(deadline);
    }
    tuning.forEach(request::putTuning);
    return request.setUploadMode(uploadMode);
  }
}
