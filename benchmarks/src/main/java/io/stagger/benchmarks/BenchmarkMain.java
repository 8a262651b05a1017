package io.stagger.benchmarks;

import io.stagger.benchmarks.kmeans.KernelRooflineCommand;
import io.stagger.benchmarks.kmeans.LocalRoundsCommand;
import io.stagger.benchmarks.labels.CheckLabelsCommand;
import io.stagger.benchmarks.labels.MergeLabelReportsCommand;
import io.stagger.benchmarks.lift.CheckRanksCommand;
import io.stagger.benchmarks.lift.MergeRankReportsCommand;
import io.stagger.benchmarks.machines.MachinesCommand;
import io.stagger.benchmarks.nightly.NightlyCommand;
import io.stagger.benchmarks.peers.PeersCommand;
import io.stagger.benchmarks.peers.ShapesCommand;
import io.stagger.benchmarks.preemption.TimetableCommand;
import io.stagger.benchmarks.profile.ProfileCommand;
import io.stagger.benchmarks.scale.ScaleCommand;
import io.stagger.benchmarks.scale.SoakCommand;
import io.stagger.benchmarks.sweep.SweepRooflineCommand;
import io.stagger.benchmarks.timeline.TimelineCommand;
import io.stagger.benchmarks.timeline.TraceCommand;
import io.stagger.cli.console.CommandRunner;
import java.util.Locale;
import picocli.CommandLine;

/** The entry point of {@code bin/benchmark}. */
public final class BenchmarkMain {
  private BenchmarkMain() {}

  public static void main(String[] arguments) {
    Locale.setDefault(Locale.Category.FORMAT, Locale.ROOT);
    CommandLine parser =
        new CommandLine(new NightlyCommand())
            .addSubcommand(new MachinesCommand())
            .addSubcommand(new TimetableCommand())
            .addSubcommand(new CheckRanksCommand())
            .addSubcommand(new MergeRankReportsCommand())
            .addSubcommand(new CheckLabelsCommand())
            .addSubcommand(new MergeLabelReportsCommand())
            .addSubcommand(new TraceCommand())
            .addSubcommand(new ProfileCommand())
            .addSubcommand(new PeersCommand())
            .addSubcommand(new ShapesCommand())
            .addSubcommand(new KernelRooflineCommand())
            .addSubcommand(new LocalRoundsCommand())
            .addSubcommand(new SweepRooflineCommand())
            .addSubcommand(new ScaleCommand())
            .addSubcommand(new SoakCommand())
            .addSubcommand(new TimelineCommand());
    System.exit(CommandRunner.runCommand(parser, arguments));
  }
}
