package io.stagger.cli.job;

import io.stagger.api.ErrorCode;
import io.stagger.api.StaggerException;
import io.stagger.client.FoundOutput;
import io.stagger.client.JobInput;
import io.stagger.client.JobOutput;
import io.stagger.client.JobRequest;
import io.stagger.client.StaggerClient;
import io.stagger.client.UploadMode;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.Sync;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.InputProtection;
import io.stagger.formats.output.StagedOutput;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

  OutputFinder outputFinder = OutputFinder.NONE;

  @Mixin InputFormatOptions formatOptions = new InputFormatOptions();
  @Mixin SideInputOptions sideOptions = new SideInputOptions();
  @Mixin OutputOptions outputOptions = new OutputOptions();
  @Mixin SubmissionOptions submissionOptions = new SubmissionOptions();

  /** Returns a request with the algorithm's parameters, and may add to {@code inputOptions}. */
  abstract JobRequest describeAlgorithm(Map<String, String> inputOptions) throws IOException;

  /** Returns the first of {@code locations} that the job can read from the workers' own disks. */
  Optional<String> findWarmStartOnWorkers(List<String> locations) {
    return submissionOptions.uploadMode == UploadMode.ALWAYS
        ? Optional.empty()
        : findWarmStartOutput(locations).map(FoundOutput::location);
  }

  boolean dependsOnWarmStart() {
    return true;
  }

  private Optional<FoundOutput> findWarmStartOutput(List<String> locations) {
    return dependsOnWarmStart()
        ? outputFinder.findOutput(locations, false)
        : outputFinder.findOptionalOutput(locations);
  }

  /** A repeated command whose job is accepted must not end as refused. */
  private Optional<FoundOutput> findOutput(List<String> locations, boolean readsCentroids) {
    StaggerClient client = createClient();
    return client.findWorkerOutput(locations, readsCentroids, findAcceptedJob(client).orElse(null));
  }

  private Optional<JobStatus> findAcceptedJob(StaggerClient client) {
    return submissionOptions.idempotencyKey == null
        ? Optional.empty()
        : client.listJobs().stream()
            .filter(job ->
                job.accepted() && job.idempotencyKey().equals(submissionOptions.idempotencyKey))
            .findAny();
  }

  /** A refused lookup is unnecessary if this machine has the centroids of the accepted job. */
  private JobRequest createClusterRequest() throws IOException {
    outputFinder =
        (locations, readsCentroids) ->
            createClient().findWorkerOutput(locations, readsCentroids, null);
    try {
      return createRequest();
    } catch (StaggerException e) {
      if (e.getCode() != ErrorCode.REFUSED) {
        throw e;
      }
      Optional<JobRequest> request =
          recreateRequestWithoutLookup(findAcceptedJob(createClient()).orElseThrow(() -> e));
      outputFinder = this::findOutput;
      return request.isPresent() ? request.get() : createRequest();
    }
  }

  private Optional<JobRequest> recreateRequestWithoutLookup(JobStatus job) throws IOException {
    if (warmStart != null && WarmStarts.isEmptyDirectory(warmStart)) {
      return Optional.empty();
    }
    outputFinder = OutputFinder.NONE;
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
              this::findWarmStartOnWorkers);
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
      return runOnCluster(runners -> printJob(runners.get().runAttempts(request, target)));
    }
    if (local) {
      throw StaggerException.invalidInput(
          "--detach needs --cluster: a --local cluster ends with the command");
    }
    if (outputOptions.location != null) {
      System.err.println("--detach writes no --output. Get the result with 'stagger job result'.");
    }
    return runOnCluster(runners -> printJob(runners.get().submitJob(request)));
  }
}
