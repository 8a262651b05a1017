package io.stagger.benchmarks.machines;

import io.stagger.benchmarks.preemption.ScheduleExecutor;
import io.stagger.benchmarks.preemption.Timetable;
import io.stagger.cli.launcher.Node;
import io.stagger.cli.straggler.StragglerSchedule;
import io.stagger.files.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Applies a schedule to this machine, which loses its input and outputs with its worker. */
record MachineProvider(Plan plan, Machine machine, InputShards inputs, Build build)
    implements ScheduleExecutor.Provider {

  /** Starts the stragglers. The timetable depends on the plan's seed and on {@code repeat}. */
  ScheduleExecutor createExecutor(
      StragglerSchedule schedule, BitSet liveWorkers, int repeat, int jobCount) throws IOException {
    List<Timetable.Event> events =
        schedule == StragglerSchedule.PREEMPTION
            ? Timetable.forMachines(
                    machine.getWorkerCount(),
                    inputs.listShardHolders(liveWorkers),
                    plan.seed + repeat - 1,
                    plan.timeScale)
                .listEvents(plan.jobTimeout.multipliedBy(jobCount))
            : List.of();
    Map<Integer, Node> workersBySlot = new HashMap<>();
    machine.findWorker().ifPresent(worker -> workersBySlot.put(machine.getWorkerIndex(), worker));
    return new ScheduleExecutor(
        machine.getCluster(),
        machine.listWorkerIds(liveWorkers),
        workersBySlot,
        new ScheduleExecutor.Stragglers(schedule, plan.seed, plan.getDrawInterval()),
        events,
        this);
  }

  @Override
  public void deleteOtherFiles() throws IOException {
    inputs.deleteFiles();
    FileOperations.deleteTree(machine.getOutputDirectory());
    Files.createDirectories(machine.getOutputDirectory());
  }

  @Override
  public Node startReplacement(int slot) throws IOException, InterruptedException {
    return machine.addWorker(build);
  }
}
