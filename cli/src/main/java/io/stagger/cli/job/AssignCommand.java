package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.client.JobRequest;
import io.stagger.client.model.InputKind;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.point.PointMatrix;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code stagger assign}. */
@Command(
    name = "assign",
    description = "Label each point with its nearest centroid.",
    footer = {
      "%nExample:",
      "  stagger assign --local --input new.npy --centroids today --distances --output labels"
    })
public final class AssignCommand extends AlgorithmCommand {
  @Option(
      names = "--centroids",
      required = true,
      paramLabel = "PATH",
      description = "A file of centroids, or the output directory of a k-means job.")
  String centroidLocation = "";

  @Mixin LabelOptions labelOptions = new LabelOptions();

  @Override
  JobRequest describeAlgorithm(Map<String, String> inputOptions) throws IOException {
    if (outputOptions.location != null) {
      String output = outputOptions.getOutput().location();
      // Unlike that of k-means, the new output has no copy of them.
      if (FileAccess.containsLocation(output, centroidLocation)) {
        throw StaggerException.invalidInput(
            "--output %s contains --centroids %s, which replacing the output would delete"
                .formatted(output, centroidLocation));
      }
      InitialCentroids.checkSurvivesOutput(centroidLocation, output);
    }
    CentroidFiles.Centroids current =
        InitialCentroids.readCurrent(
            "centroids", centroidLocation, catalogSource.get(), input, inputOptions, sideOptions);
    List<InputFile> files = current.files();
    PointMatrix centroids = current.matrix();
    JobRequest request =
        JobRequest.forAlgorithm("assign", InputKind.POINTS)
            .putParameter("k", centroids.rowCount())
            .putAttachment("centroids", InitialCentroids.encodeAttachment(centroids));
    labelOptions.putParameters(request);
    InitialCentroids.putColumnFingerprint(
        request,
        centroidLocation,
        files,
        input,
        inputOptions,
        sideOptions.getOptions("centroids"),
        catalogSource.get());
    return request.putAttachmentSource(
        "centroids",
        JobFile.findJob(centroidLocation).isPresent()
            ? StagedOutput.resolveCentroids(FileAccess.createUnrestricted(), centroidLocation)
            : centroidLocation);
  }
}
