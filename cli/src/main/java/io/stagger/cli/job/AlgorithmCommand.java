package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.JobInput;
import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.OutputCatalog;
import io.stagger.client.RecordedOutput;
import io.stagger.client.StaggerClient;
import io.stagger.client.UploadMode;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Sync;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.InputProtection;
import io.stagger.formats.output.StagedOutput;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that runs one algorithm from an input or a dataset to an output. */
abstract class AlgorithmCommand extends JobHostCommand {
  @Option(
      names = "--input",
      paramLabel = "PATH",
      description = "A file, directory, quoted glob or s3:// URI.")
  @Nullable String input;

  @Option(
      names = "--dataset",
      paramLabel = "NAME",
      description = "A stored dataset, instead of --input.")
  @Nullable String dataset;

  @Option(
      names = "--sync",
      paramLabel = "partial|barrier",
      description = "Whether each round ends with a full barrier. Default: partial.")
  @Nullable Sync sync;

  @Option(names = "--detach", description = "Return once the job is accepted. Needs no --output.")
  boolean detach;

  /** The value of {@code --warm-start}, in the commands that have this option. */
  @Nullable String warmStart;

  /** Called only for a lookup, so that an error in the options precedes one in the cluster. */
  Supplier<OutputCatalog> catalogSource = () -> OutputCatalog.EMPTY;

  @Mixin InputFormatOptions formatOptions = new InputFormatOptions();
  @Mixin SideInputOptions sideOptions = new SideInputOptions();
  @Mixin OutputOptions outputOptions = new OutputOptions();
  @Mixin SubmissionOptions submissionOptions = new SubmissionOptions();

  /** Returns a request with the algorithm's parameters, and may add to {@code inputOptions}. */
  abstract JobRequest describeAlgorithm(Map<String, String> inputOptions) throws IOException;

  /** Returns the outputs on the workers that the job can read as its warm start. */
  OutputCatalog getWarmStartCatalog() {
    return submissionOptions.uploadMode == UploadMode.ALWAYS
        ? OutputCatalog.EMPTY
        : catalogSource.get();
  }

  boolean dependsOnWarmStart() {
    return true;
  }

  /** Returns whether the warm start {@code location} is, or is in, an output on the workers. */
  final boolean isOnWorkers(String location) {
    return RecordedOutput.findOutput(getWarmStartCatalog(), location, dependsOnWarmStart())
        .isPresent();
  }

  private Optional<JobStatus> findAcceptedJob(StaggerClient client) {
    return submissionOptions.idempotencyKey == null
        ? Optional.empty()
        : client.listJobs().stream()
            .filter(job ->
                job.accepted() && job.idempotencyKey().equals(submissionOptions.idempotencyKey))
            .findAny();
  }

  /**
   * A repeated command whose job is accepted must not end as refused. It needs no lookup if this
   * machine has the centroids of that job, and otherwise retries the lookup.
   */
  private JobRequest createClusterRequest() throws IOException {
    catalogSource = () -> createClient().getOutputCatalog(null);
    try {
      return createRequest();
    } catch (StaggerException e) {
      if (e.getCode() != ErrorCode.REFUSED && e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      JobStatus acceptedJob = findAcceptedJob(createClient()).orElseThrow(() -> e);
      Optional<JobRequest> request = recreateRequestWithoutLookup(acceptedJob);
      catalogSource = () -> createClient().getOutputCatalog(acceptedJob);
      return request.isPresent() ? request.get() : createRequest();
    }
  }

  private Optional<JobRequest> recreateRequestWithoutLookup(JobStatus job) throws IOException {
    if (warmStart != null && WarmStarts.isEmptyDirectory(warmStart)) {
      return Optional.empty();
    }
    catalogSource = () -> OutputCatalog.EMPTY;
    try {
      return Optional.of(createRequest()).filter(request -> request.matchesJob(job));
    } catch (StaggerException e) {
      // The centroids may exist only on the workers. Any other error recurs with the lookup.
      return Optional.empty();
    }
  }

  final JobRequest createRequest() throws IOException {
    if ((input == null) == (dataset == null)) {
      throw StaggerException.invalidInput("pass exactly one of --input and --dataset");
    }

    if (outputOptions.location != null) {
      StagedOutput.restoreLocalOutput(outputOptions.location);
    }
    if (warmStart != null) {
      warmStart =
          WarmStarts.skipIfEmpty(
              StagedOutput.recoverOutput(FileAccess.createUnrestricted(), warmStart),
              this::isOnWorkers);
    }
    Map<String, String> inputOptions = formatOptions.toMap();
    inputOptions.keySet().forEach(this::requireInput);
    ReadOptions.parse(inputOptions);
    JobRequest request = submissionOptions.applyOptions(describeAlgorithm(inputOptions));
    sideOptions.checkAllUsed();
    if (sync != null) {
      request.setSync(sync);
    }
    if (input != null) {
      request.setInput(new JobInput(input, inputOptions));
    } else {
      request.setDataset(Objects.requireNonNull(dataset));
    }
    if (outputOptions.location != null) {
      for (JobInput source : request.listInputs()) {
        InputProtection.checkInputSurvives(
            source.location(),
            source.location().equals(input),
            outputOptions.getOutput().location());
      }
    }
    return request;
  }

  /** Rejects an option that only an import can apply. */
  final void requireInput(String optionName) {
    if (input == null) {
      throw StaggerException.invalidInput(
          "--%s does not apply to --dataset; pass it to 'dataset import'".formatted(optionName));
    }
  }

  @Override
  public final Integer call() throws Exception {
    JobRequest request = local ? createRequest() : createClusterRequest();
    if (!detach) {
      JobOutput output = outputOptions.getOutput();
      var target =
          new ExportTarget(output, JobFile.findRepeatedJob(output, request).orElse(null), false);
      target.checkOutput();
      return runOnCluster(runners -> {
        JobRunner runner = runners.get();
        runner.checkNotRecorded(output);
        return printJob(runner.runAttempts(request, target));
      });
    }
    if (local) {
      throw StaggerException.invalidInput(
          "--detach needs --cluster: a --local cluster ends with the command");
    }
    if (outputOptions.location != null) {
      System.err.println("--detach writes no --output. Get the result with 'stagger job result'.");
    } else if (outputOptions.hasWriterOption()) {
      throw StaggerException.invalidInput(
          "an option of the output does not apply to --detach; pass it to 'stagger job result'");
    }
    return runOnCluster(runners -> printJob(runners.get().submitJob(request)));
  }
}
