package io.stagger.benchmarks.nightly;

import io.stagger.benchmarks.preemption.ScheduleExecutor;
import io.stagger.benchmarks.profile.MachineRecorder;
import io.stagger.benchmarks.profile.MachineRecorder.Condition;
import io.stagger.benchmarks.profile.RecordingFiles;
import io.stagger.cli.launcher.Node;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records each node of a cluster on this machine as if it had a machine of its own. */
final class NightRecorder implements Closeable {
  private record NodeSubject(Supplier<Node> node, Supplier<Condition> condition)
      implements MachineRecorder.Subject {
    @Override
    public List<Node> listNodes() {
      return List.of(node.get());
    }

    @Override
    public Condition getCondition() {
      return condition.get();
    }
  }

  private final List<MachineRecorder> recorders = new ArrayList<>();
  private @Nullable RecordingFiles recordings;

  /** Records nothing if {@code directory} is null. */
  NightRecorder(@Nullable Path directory, List<Node> nodes, ScheduleExecutor schedule)
      throws IOException {
    if (directory == null) {
      return;
    }
    var files = new RecordingFiles(directory);
    recordings = files;
    for (Node node : nodes) {
      var subject =
          node.role() == Node.Role.WORKER
              ? new NodeSubject(
                  () -> schedule.getWorker(node.index()), () -> schedule.getCondition(node.index()))
              : new NodeSubject(() -> node, () -> Condition.NORMAL);
      var recorder = new MachineRecorder(subject, false, line -> files.writeLine(node.id(), line));
      recorders.add(recorder);
      recorder.setTimed(true);
    }
  }

  @Override
  public void close() throws IOException {
    recorders.forEach(MachineRecorder::close);
    if (recordings != null) {
      recordings.close();
    }
  }
}
