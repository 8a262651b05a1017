package io.stagger.cli;

import io.stagger.cli.cluster.ClusterCommands;
import io.stagger.cli.cluster.CoordinatorCommand;
import io.stagger.cli.cluster.WorkerCommand;
import io.stagger.cli.console.CommandRunner;
import io.stagger.cli.data.GenerateCommands;
import io.stagger.cli.data.ManifestCommand;
import io.stagger.cli.data.VerifyCommands;
import io.stagger.cli.demo.DemoCommand;
import io.stagger.cli.job.AssignCommand;
import io.stagger.cli.job.DatasetCommands;
import io.stagger.cli.job.JobCommands;
import io.stagger.cli.job.KMeansCommand;
import io.stagger.cli.job.OutputCommands;
import io.stagger.cli.job.PageRankCommand;
import io.stagger.cli.job.RunCommand;
import io.stagger.cli.job.SubmitCommand;
import io.stagger.cli.job.TraversalCommands;
import io.stagger.cli.launcher.ClassPreloading;
import io.stagger.cli.launcher.EarlyClusterStart;
import io.stagger.cli.launcher.ShutdownHook;
import io.stagger.cli.launcher.SystemCalls;
import io.stagger.cli.warmup.KernelWarmUp;
import io.stagger.cli.warmup.SweepWarmUp;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ScopeType;

/** The {@code stagger} command. */
@Command(
    name = "stagger",
    version = "Stagger 0.2.0",
    description = "Runs iterative graph and clustering jobs on a cluster, without round barriers.",
    footer = {
      "%nExamples:",
      "  stagger demo",
      "  stagger pagerank --local --input edges.tsv --output ranks",
      "  stagger cluster start --cluster my-cluster --workers 8",
      "%nExit codes: 0 success, 1 job or verification failed, 2 bad usage or input,",
      "3 certainly not accepted, 4 outcome unknown (retry with the idempotency key)."
    })
public final class Main {
  private static final List<Class<?>> COMMANDS =
      List.of(
          DemoCommand.class,
          PageRankCommand.class,
          KMeansCommand.class,
          AssignCommand.class,
          TraversalCommands.Components.class,
          TraversalCommands.ShortestPaths.class,
          TraversalCommands.BreadthFirstSearch.class,
          SubmitCommand.class,
          RunCommand.class,
          JobCommands.class,
          DatasetCommands.class,
          OutputCommands.class,
          ClusterCommands.class,
          CoordinatorCommand.class,
          WorkerCommand.class,
          ManifestCommand.class,
          GenerateCommands.class,
          VerifyCommands.class);

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = ScopeType.INHERIT,
      description = "Show this help.")
  boolean helpRequested;

  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  boolean versionRequested;

  private Main() {}

  public static void main(String[] arguments) throws InterruptedException {

    List<String> argumentList = List.of(arguments);
    boolean hostsCluster = argumentList.contains("--local");
    if (hostsCluster
        && argumentList.stream().noneMatch(argument -> argument.startsWith("--worker"))) {
      EarlyClusterStart.startCluster();
    }
    if (hostsCluster) {
      if (List.of("kmeans", "assign").contains(arguments[0])) {
        ClassPreloading.startTask(Executors.callable(KernelWarmUp::runKMeans));
      } else if (arguments[0].equals("pagerank") && SweepWarmUp.isUseful()) {
        ClassPreloading.startTask(SweepWarmUp::runJobs);
      }
      ClassPreloading.preloadCommand();
      ClassPreloading.preloadCluster();
    }
    runAndExit(arguments);
  }

  static void runAndExit(String... arguments) throws InterruptedException {
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    int exitCode = runCommand(arguments);
    EarlyClusterStart.discardCluster();
    // After a signal, the JVM exits once the hooks have removed temporary files.
    if (!ShutdownHook.isShuttingDown()) {
      SystemCalls.exitProcess(exitCode);
    }
  }

  static int runCommand(String... arguments) {
    // Building the model of every command takes longer than most commands run.
    List<Class<?>> selected =
        COMMANDS.stream()
            .filter(command ->
                arguments.length > 0
                    && command.getAnnotation(Command.class).name().equals(arguments[0]))
            .toList();
    CommandLine parser = new CommandLine(new Main());
    (selected.isEmpty() ? COMMANDS : selected).forEach(parser::addSubcommand);
    return CommandRunner.runCommand(parser, arguments);
  }
}
