package io.stagger.worker.input;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stagger.formats.IdType;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.FileSplit;
import io.stagger.transport.proto.DatasetKind;
import io.stagger.transport.proto.FailureKind;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.StageAssignment;
import io.stagger.transport.proto.StageKind;
import io.stagger.transport.proto.UploadedFile;
import io.stagger.worker.node.StageHarness;
import io.stagger.worker.stage.StageContext;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StageInputTest {
  private static final int FILE_BYTES = 100_000;
  @TempDir Path directory;
  private final int[] readCountsByByte = new int[FILE_BYTES];

  private int listedWorkerCount;
  private FileSplit lastSplit;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void comparesAllBytesOfCopiesWithUnequalTimes(boolean areEqual) {
    int workerCount = 7;
    Path file = directory.resolve("edges.tsv");
    String content = "a.io\tb.io\n".repeat(FILE_BYTES / 10);
    // No sample of the fingerprint covers this offset.
    String lastContent =
        new StringBuilder(content).replace(20_000, 20_001, areEqual ? "a" : "c").toString();
    StageHarness harness = new StageHarness(workerCount, workerCount, 1, 2);
    JobSpec.Builder spec =
        JobSpec.newBuilder().setInput(InputSpec.newBuilder().setLocation(file.toString()));

    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_IMPORT).setSpec(spec),
        context ->
            new ReadingStage(
                addPrivateFile(
                    context,
                    file,
                    context.getWorkerIndex() == workerCount - 1 ? lastContent : content)));

    if (areEqual) {
      harness.runUntil(() -> listedWorkerCount == workerCount);
      assertThat(readCountsByByte).containsOnly(1);
    } else {
      assertThat(harness.awaitFailure().getMessage())
          .contains(file + " has different content", "host-0003");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesACompressedUploadThatExceedsMemoryUnlessItsBlocksAreLocal(boolean isLocal)
      throws IOException {
    var compressed = new ByteArrayOutputStream();
    try (var output = new GZIPOutputStream(compressed)) {
      for (int row = 0; row < 1000; row++) {
        output.write((row + ".io\tb.io\n").getBytes(UTF_8));
      }
    }
    MemorySegment member = MemorySegment.ofArray(compressed.toByteArray());
    StageHarness harness = new StageHarness(1, 2, 1, 1, member.byteSize());
    UploadedFile.Builder file = UploadedFile.newBuilder().setName("edges.tsv.gz");
    for (int index = 0; index < 4; index++) {
      file.addBlocks(
          isLocal ? harness.storeBlock(member, 0, 1) : harness.storeBlock(member, index % 2));
    }

    harness.startAttempt(
        StageAssignment.newBuilder()
            .setKind(StageKind.STAGE_KIND_IMPORT)
            .setSpec(
                JobSpec.newBuilder()
                    .setDatasetKind(DatasetKind.DATASET_KIND_GRAPH)
                    .setInput(InputSpec.newBuilder().addUploadedFiles(file))),
        context ->
            new InputStage(context, List.of(context.getAssignment().getSpec().getInput())) {
              @Override
              public void start() {
                listInputs(_ -> ResourceEstimate.getDefaultInstance(), _ -> listedWorkerCount++);
              }
            });

    if (isLocal) {
      harness.runUntil(() -> listedWorkerCount == 2);
    } else {
      assertThat(harness.awaitFailure().getKind()).isEqualTo(FailureKind.FAILURE_KIND_REFUSED);
      assertThat(harness.awaitFailure().getMessage()).contains("edges.tsv.gz", "--worker-memory");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEditOutsideTheSamplesFailsTheImport(boolean restoresTime) throws IOException {
    String content = "a.io\tb.io\n".repeat(FILE_BYTES / 10);
    Path file = Files.writeString(directory.resolve("edges.tsv"), content);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    StageHarness harness = new StageHarness(1, 1, 1, 2);
    JobSpec.Builder spec =
        JobSpec.newBuilder().setInput(InputSpec.newBuilder().setLocation(file.toString()));
    harness.startAttempt(
        StageAssignment.newBuilder().setKind(StageKind.STAGE_KIND_IMPORT).setSpec(spec),
        ReadingStage::new);
    harness.runUntil(() -> listedWorkerCount == 1);

    Object changeTime = Files.getAttribute(file, "unix:ctime");
    while (Files.getAttribute(file, "unix:ctime").equals(changeTime)) {
      Files.writeString(file, new StringBuilder(content).replace(20_000, 20_001, "c"));
    }
    if (restoresTime) {
      Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    }

    assertThatThrownBy(
            () -> {
              try (ByteSource source = lastSplit.file().opener().open()) {
                source.read(20_000, ByteBuffer.allocate(10));
              }
            })
        .hasMessageContaining("changed during the import");
    if (restoresTime) {
      assertThatThrownBy(() -> harness.runUntil(() -> false))
          .hasMessageContaining("so the import starts again");
    }
  }

  /**
   * Models a worker's own disk by linking {@code file} to its copy before each of its I/O tasks.
   */
  private static StageContext addPrivateFile(StageContext context, Path file, String content) {
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("runBlocking")) {
            Callable<?> task = (Callable<?>) arguments[0];
            arguments[0] =
                (Callable<?>)
                    () -> {
                      Path copy = file.resolveSibling(context.getWorkerIndex() + ".tsv");
                      if (Files.notExists(copy)) {
                        Files.setLastModifiedTime(
                            Files.writeString(copy, content),
                            FileTime.fromMillis(context.getWorkerIndex()));
                      }
                      Files.deleteIfExists(file);
                      Files.createSymbolicLink(file, copy);
                      return task.call();
                    };
          }
          return method.invoke(context, arguments);
        };
    return (StageContext)
        Proxy.newProxyInstance(
            StageContext.class.getClassLoader(), new Class<?>[] {StageContext.class}, handler);
  }

  private final class ReadingStage extends InputStage {

    ReadingStage(StageContext context) {
      super(context, List.of(context.getAssignment().getSpec().getInput()));
    }

    @Override
    public void start() {
      listInputs(
          _ -> ResourceEstimate.getDefaultInstance(),
          listing -> {
            assertThat(listing.getIdType()).isEqualTo(IdType.STRING);
            new SplitTable(listing, context.getAssignment().getMembersList())
                .getSplits().stream()
                    .filter(split -> split.slot() == context.getWorkerIndex())
                    .flatMap(split -> split.ranges().stream())
                    .forEach(
                        range -> input.resolveRange(range, split -> readSplit(split.fileSplit())));
            context.getEventLoop().execute(() -> listedWorkerCount++);
          });
    }

    private void readSplit(FileSplit split) {
      lastSplit = split;
      for (long position = split.start(); position < split.end(); position++) {
        readCountsByByte[(int) position]++;
      }
    }
  }
}
