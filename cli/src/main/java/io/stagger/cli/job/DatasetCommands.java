package io.stagger.cli.job;

import io.stagger.cli.console.ClusterCommand;
import io.stagger.cli.console.TextFormat;
import io.stagger.client.JobInput;
import io.stagger.client.JobRequest;
import io.stagger.client.model.DatasetStatus;
import io.stagger.client.model.InputKind;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code stagger dataset}. */
@Command(
    name = "dataset",
    description = "Store partitioned inputs for later jobs.",
    footer = {
      "%nExample:",
      "  stagger dataset import graph links --input edges.tsv --cluster prod"
    },
    subcommands = {
      DatasetCommands.Import.class,
      DatasetCommands.ListDatasets.class,
      DatasetCommands.Delete.class
    })
public final class DatasetCommands {
  @Command(
      name = "import",
      description = "Import, partition and replicate an input under a name.",
      footer = {
        "%nExample:",
        "  stagger dataset import points vectors --input /data/vectors --cluster prod"
      })
  static final class Import extends ClusterCommand {
    @Parameters(index = "0", paramLabel = "graph|points", description = "What the input contains.")
    InputKind kind = InputKind.GRAPH;

    @Parameters(index = "1", paramLabel = "NAME", description = "The dataset's name.")
    String name = "";

    @Option(
        names = "--input",
        required = true,
        paramLabel = "PATH",
        description = "A file, directory, quoted glob or s3:// URI.")
    String input = "";

    @Mixin InputFormatOptions formatOptions = new InputFormatOptions();
    @Mixin SideInputOptions sideOptions = new SideInputOptions();
    @Mixin GraphOptions graphOptions = new GraphOptions();
    @Mixin SubmissionOptions submissionOptions = new SubmissionOptions();

    @Override
    public Integer call() {
      if (kind == InputKind.POINTS) {
        graphOptions.rejectForPoints();
      }
      Map<String, String> inputOptions = formatOptions.toMap();
      JobRequest request = JobRequest.forImport(name, kind, JobInput.of(input));
      submissionOptions.applyOptions(graphOptions.applyOptions(request, inputOptions, sideOptions));
      sideOptions.checkAllUsed();
      request.setInput(new JobInput(input, inputOptions));
      return printJob(new JobRunner(createClient(), getClusterPath()).runJob(request, null));
    }
  }

  @Command(
      name = "list",
      description = "List the stored datasets.",
      footer = {"%nExample:", "  stagger dataset list --cluster prod"})
  static final class ListDatasets extends ClusterCommand {
    @Override
    public Integer call() {
      List<DatasetStatus> datasets = createClient().listDatasets();
      return printResult(
          Map.of("datasets", datasets),
          TextFormat.formatTable(
              List.of("NAME", "KIND", "CREATED", "BYTES", "PARTITIONS"),
              datasets,
              dataset ->
                  List.of(
                      dataset.name(),
                      dataset.kind(),
                      dataset.createTime(),
                      dataset.byteCount(),
                      dataset.partitionCount())));
    }
  }

  @Command(
      name = "delete",
      description = "Delete a dataset.",
      footer = {"%nExample:", "  stagger dataset delete links --cluster prod"})
  static final class Delete extends ClusterCommand {
    @Parameters(paramLabel = "NAME", description = "The dataset's name.")
    String name = "";

    @Override
    public Integer call() {
      createClient().deleteDataset(name);
      return printResult(Map.of("name", name, "deleted", true), "Deleted dataset " + name);
    }
  }
}
