package io.stagger.cli.job;

import io.stagger.cli.console.ClusterCommand;
import io.stagger.cli.console.TextFormat;
import io.stagger.client.model.OutputRecord;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code stagger output}. */
@Command(
    name = "output",
    description = "List and delete the outputs on the workers' own disks.",
    footer = {"%nExample:", "  stagger output list --cluster prod"},
    subcommands = {OutputCommands.ListOutputs.class, OutputCommands.Delete.class})
public final class OutputCommands {
  @Command(
      name = "list",
      description = "List the outputs on the workers.",
      footer = {"%nExample:", "  stagger output list --cluster prod"})
  static final class ListOutputs extends ClusterCommand {
    @Override
    public Integer call() {
      List<OutputRecord> outputs = createClient().listOutputs();
      return printResult(
          Map.of("outputs", outputs),
          TextFormat.formatTable(
              List.of("PATH", "STATE", "GENERATION", "JOB", "EXPORTED"),
              outputs,
              output ->
                  List.of(
                      output.path(),
                      output.publishing() ? "PUBLISHING" : output.state(),
                      output.generation(),
                      Objects.requireNonNullElse(output.jobId(), "-"),
                      Objects.requireNonNullElse(output.exportTime(), "-"))));
    }
  }

  @Command(
      name = "delete",
      description =
          "Delete an output on the workers. Each machine that is up removes its directory.",
      footer = {"%nExample:", "  stagger output delete /data/clusters/2027-01-08 --cluster prod"})
  static final class Delete extends ClusterCommand {
    @Parameters(paramLabel = "PATH", description = "The output's directory.")
    String path = "";

    @Override
    public Integer call() {
      List<String> hosts = createClient().deleteOutput(path);
      String remainder =
          hosts.isEmpty()
              ? ""
              : ". Its directory may remain on %s; repeat the command once their workers run and the directory has no added file."
                  .formatted(String.join(", ", hosts));
      return printResult(
          Map.of("path", path, "deleted", true, "remainingHosts", hosts),
          "Deleted output " + path + remainder);
    }
  }
}
