package io.stagger.formats.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.stagger.api.StaggerException;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.store.PendingFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every test also checks the objects after each request, as a kill would leave them. */
class S3PublicationTest {
  private static final String LOCATION = "s3://bucket/out";

  private static final Map<String, List<String>> FILES_BY_JOB =
      Map.of(
          "old", List.of("a.npy", "b.npy", "t/part-00000.tsv"),
          "new", List.of("a.npy", "t/part-00000.tsv", "t/part-00001.tsv"),
          "other", List.of("c.npy", "u/part-00000.tsv"));

  private final Map<String, String> objects = new TreeMap<>();
  private final List<String> violations = new CopyOnWriteArrayList<>();
  private boolean hasHadOutput;
  private InMemoryS3Server first;
  private InMemoryS3Server second;

  @BeforeEach
  void startServers() throws IOException {
    first = new InMemoryS3Server(objects, this::checkObjects);
    second = new InMemoryS3Server(objects, this::checkObjects);
  }

  @AfterEach
  void stopServers() {
    first.close();
    second.close();
    assertThat(violations).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, old", "false, other"})
  void aPublisherThatIsPausedAtAnyRequestLeavesTheOutputOfAConfirmedExport(
      boolean overwrite, String secondJob) {
    for (int pauseIndex = 0; ; pauseIndex++) {
      resetObjects(overwrite);
      var pause = new Pause(pauseIndex);
      CompletableFuture<Boolean> pausedExport = pause.startExport(overwrite, "a");
      if (!pause.hasStarted.join()) {
        assertThat(pauseIndex).isGreaterThan(10);
        return;
      }

      boolean isSecondConfirmed =
          tryPublish(() -> stageJob(second, secondJob, overwrite, "b"), secondJob);
      pause.hasEnded.complete(true);
      boolean isFirstConfirmed = pausedExport.join();

      assertThat(findJob("out/"))
          .as("request %d", pauseIndex)
          .contains(isSecondConfirmed ? secondJob : "new");
      if (overwrite) {
        assertThat(isSecondConfirmed).isTrue();
      } else {
        assertThat(isFirstConfirmed).isNotEqualTo(isSecondConfirmed);
      }
      assertThat(listKeys())
          .as("request %d", pauseIndex)
          .noneMatch(key -> key.contains("_stagger"));
    }
  }

  @Test
  void aStaleAttemptDoesNotDeleteThePartsOfItsSuccessor() {
    resetObjects(true);
    StagedOutput stale = stageJob(first, "new", true, "job-1");
    StagedOutput successor = stageJob(second, "new", true, "job-2");

    assertThat(tryPublish(() -> stale, "new")).isTrue();
    assertThat(tryPublish(() -> successor, "new")).isTrue();
  }

  @Test
  void anErrorAtAnyRequestLeavesTheOldOrTheNewOutput() {
    for (int errorIndex = 0; ; errorIndex++) {
      resetObjects(true);
      StagedOutput staged = stageJob(first, "new", true, "a");
      var remainingCount = new AtomicInteger(errorIndex);
      first.setRequestFilter(_ -> remainingCount.getAndDecrement() != 0);

      boolean isConfirmed = tryPublish(() -> staged, "new");

      assertThat(findJob("out/")).as("request %d", errorIndex).isPresent();
      if (isConfirmed) {
        assertThat(findJob("out/")).contains("new");
      }
      if (remainingCount.get() >= 0) {
        assertThat(isConfirmed).isTrue();
        return;
      }
    }
  }

  @Test
  void aRollbackThatCannotWriteKeepsTheStagedOutput() {
    resetObjects(true);
    StagedOutput staged = stageJob(first, "new", true, "a");
    var isFull = new CompletableFuture<Boolean>();
    first.setRequestFilter(request -> {
      if (request.startsWith("PUT out/t/part-00001")) {
        isFull.complete(true);
      }
      return !(isFull.isDone() && request.startsWith("PUT"));
    });

    assertThat(tryPublish(() -> staged, "new")).isFalse();

    assertThat(findJob("out/_stagger-staging-a/content/")).contains("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLateCopyLeavesNoTableMarkerInAWholeOutput(boolean rollsBack) {
    resetObjects(true);
    StagedOutput staged = stageJob(first, "new", true, "a");
    first.setRequestFilter(request -> {
      first.repeatCopies("/_stagger-incomplete-");
      return !(rollsBack && request.startsWith("PUT out/t/part-00001"));
    });

    assertThat(tryPublish(() -> staged, "new")).isEqualTo(!rollsBack);

    assertThat(findJob("out/")).contains(rollsBack ? "old" : "new");
    assertThat(listKeys()).noneMatch(key -> key.contains("_stagger"));
  }

  @Test
  void aLateCopyLeavesNoTombstoneInPlaceOfAnEarlierArray() throws IOException {
    resetObjects(true);
    try (var server = new InMemoryS3Server(objects, () -> {})) {
      server.setRequestFilter(_ -> {
        server.repeatCopies("out/b.npy");
        return true;
      });

      tryPublish(() -> stageJob(server, "new", true, "a"), "new");
    }

    assertThat(listKeys()).contains("out/job.json").doesNotContain("out/b.npy");
  }

  @Test
  void aLateCopyDoesNotReplaceTheBackupOfAnArray() {
    resetObjects(true);
    StagedOutput staged = stageJob(first, "new", true, "a");
    first.setRequestFilter(request -> {
      first.repeatCopies("/previous/");
      return !request.startsWith("PUT out/t/part-00001");
    });

    assertThat(tryPublish(() -> staged, "new")).isFalse();

    assertThat(findJob("out/")).contains("old");
  }

  @Test
  void aFailedDeletionOfAnArrayLeavesNoSourceForALateCopy() {
    resetObjects(true);
    StagedOutput staged = stageJob(first, "new", true, "a");
    var deletionCount = new AtomicInteger();
    first.setRequestFilter(request -> {
      first.repeatWrites(() -> true);
      return !request.matches("DELETE .*/tombstone.*") || deletionCount.getAndIncrement() > 0;
    });

    assertThat(tryPublish(() -> staged, "new")).isTrue();

    assertThat(deletionCount).hasValueGreaterThan(1);
    assertThat(findJob("out/")).contains("new");
  }

  /** A failed overwrite, one with the same arrays, and one with other arrays. */
  @ParameterizedTest
  @CsvSource({"1, 0.02", "2, 0.02", "3, 0.1", "4, 0.1", "5, 0.5", "6, 1"})
  void lateDuplicatesOfAnyWritesLeaveOnlyTheFilesOfTheLastExport(long seed, double probability) {
    resetObjects(true);
    var random = new Random(seed);
    var rejectsPart = new AtomicBoolean(true);
    first.setRequestFilter(request -> {
      first.repeatWrites(() -> random.nextDouble() < probability);
      return !(rejectsPart.get() && request.startsWith("PUT out/t/part-00001"));
    });

    assertThat(tryPublish(() -> stageJob(first, "new", true, "a"), "new")).isFalse();
    assertThat(findJob("out/")).contains("old");
    rejectsPart.set(false);
    assertThat(tryPublish(() -> stageJob(first, "new", true, "b"), "new")).isTrue();
    assertThat(tryPublish(() -> stageJob(first, "other", true, "c"), "other")).isTrue();
    first.repeatWrites(() -> true);

    assertThat(findJob("out/")).contains("other");
    assertThat(listKeys()).noneMatch(key -> key.startsWith("out/_stagger-staging-"));
  }

  @Test
  void replacesAnOutputOnAServerWithoutConditionalRequests() {
    resetObjects(true);
    first.rejectConditionalRequests();

    assertThat(tryPublish(() -> stageJob(first, "new", true, "a"), "new")).isTrue();
    assertThat(findJob("out/")).contains("new");
    assertThat(listKeys()).noneMatch(key -> key.contains("_stagger"));
  }

  @Test
  void anInterruptDoesNotEndAPublication() {
    resetObjects(true);
    StagedOutput staged = stageJob(first, "new", true, "a");
    Thread publisher = Thread.currentThread();
    first.setRequestFilter(request -> {
      if (request.equals("DELETE out/job.json")) {
        publisher.interrupt();
      }
      return true;
    });

    boolean isConfirmed = tryPublish(() -> staged, "new");

    assertThat(Thread.interrupted()).isTrue();
    assertThat(isConfirmed).isTrue();
    assertThat(findJob("out/")).contains("new");
  }

  @Test
  void anOutputWhoseOverwriteWasCutOffNeedsOverwrite() {
    resetObjects(true);
    cutOffPublication(true);

    assertThatThrownBy(() -> stageJob(second, "other", false, "b"))
        .hasMessageContaining("pass --overwrite");
    assertThat(tryPublish(() -> stageJob(second, "other", true, "c"), "other")).isTrue();
    assertThat(listKeys()).noneMatch(key -> key.contains("_stagger"));
  }

  @Test
  void aReaderRecoversAWholeOutputAfterAKillAtAnyRequestOfAnOverwrite() throws IOException {
    resetObjects(true);
    Set<Map<String, String>> states = new LinkedHashSet<>();
    try (var server = new InMemoryS3Server(objects, () -> states.add(Map.copyOf(objects)))) {
      assertThat(tryPublish(() -> stageJob(server, "new", true, "a"), "new")).isTrue();
    }

    assertThat(states).anyMatch(state -> !state.containsKey("out/job.json"));
    for (Map<String, String> state : states) {
      objects.clear();
      objects.putAll(state);
      String location = StagedOutput.recoverOutput(second.getFiles(), LOCATION);

      assertThat(findJob(location.replace("s3://bucket/", "") + "/")).as("%s", state).isPresent();
      assertThat(second.getFiles().listFiles(location + "/t")).isNotEmpty();
      assertThat(objects).isEqualTo(state);
    }
  }

  @Test
  void aReaderRefusesAStagedOutputThatIsBeingDeleted() {
    resetObjects(true);
    cutOffPublication(true);
    String table = StagedOutput.recoverOutput(second.getFiles(), LOCATION) + "/t";
    assertThat(second.getFiles().listFiles(table)).hasSize(2);
    hasHadOutput = false;
    objects.keySet().removeIf(key -> key.matches(".*/content/(job.json|t/part-00000.tsv)"));

    assertThatThrownBy(() -> second.getFiles().listFiles(table))
        .hasMessageContaining("staged output is incomplete");
  }

  @ParameterizedTest
  @CsvSource({"notes.txt", "mine.npy", "second-try/job.json", "mine/part-00000.tsv"})
  void aPublicationThatWasCutOffDoesNotPermitDeletingOtherFiles(String name) {
    cutOffPublication(false);
    objects.put("out/" + name, "a user's file");

    assertThat(tryPublish(() -> stageJob(second, "new", false, "b"), "new")).isFalse();
    assertThat(objects.remove("out/" + name)).isEqualTo("a user's file");
    assertThat(tryPublish(() -> stageJob(second, "new", false, "c"), "new")).isTrue();
  }

  @Test
  void replacesWhatAnEarlierVersionLeftIncomplete() {
    objects.putAll(Map.of("out/_stagger-incomplete", "", "out/t/part-00007.tsv", "old"));

    assertThat(tryPublish(() -> stageJob(first, "new", false, "a"), "new")).isTrue();
    assertThat(findJob("out/")).contains("new");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUploadThatArrivesAfterThePublicationIsDeleted(boolean canListUploads) throws IOException {
    if (!canListUploads) {
      first.denyUploadListing();
    }
    for (int requestIndex = 0;
        publishDuringUpload(second, requestIndex, () -> {});
        requestIndex++) {
      assertThat(listKeys()).noneMatch(key -> key.contains("_stagger"));
    }
  }

  @Test
  void anExitAtAnyRequestOfALateUploadLeavesNoStagedObject() throws IOException {
    List<String> observedKeys = new CopyOnWriteArrayList<>();
    try (var server = new InMemoryS3Server(objects, () -> observedKeys.addAll(listKeys()))) {
      for (int index = 0; publishDuringUpload(server, index, observedKeys::clear); index++) {
        assertThat(observedKeys)
            .as("request %d", index)
            .contains("out/job.json")
            // An unfinished multipart upload is no object.
            .filteredOn(key -> !key.startsWith(InMemoryS3Server.UPLOAD_PREFIX))
            .noneMatch(key -> key.contains("_stagger"));
      }
    }
  }

  /**
   * Publishes while request {@code requestIndex} of a duplicate upload is in transit to {@code
   * server}. Returns false if the upload has fewer requests.
   */
  private boolean publishDuringUpload(
      InMemoryS3Server server, int requestIndex, Runnable afterPublication) throws IOException {
    resetObjects(false);
    StagedOutput staged = stageJob(first, "new", false, "a");
    var remainingCount = new AtomicInteger(requestIndex);
    server.setRequestFilter(_ -> {
      if (remainingCount.getAndDecrement() == 0) {
        tryPublish(() -> staged, "new");
        afterPublication.run();
      }
      return true;
    });
    PendingFile late = server.getFiles().createFile(staged.getStagingLocation(), "a.npy");
    Files.writeString(late.getTemporaryPath(), "new");

    Throwable failure = catchThrowable(late::commit);

    if (remainingCount.get() >= 0) {
      assertThat(failure).isNull();
      assertThat(requestIndex).isPositive();
      return false;
    }
    assertThat(failure).isInstanceOf(IOException.class).hasMessageContaining("another export");
    assertThat(findJob("out/")).contains("new");
    return true;
  }

  @Test
  void aKillAtAnyRequestOfAnOverwriteLeavesAWholeOutputAtThePrefixOrInTheStagingArea()
      throws IOException {
    resetObjects(true);
    Set<String> states = new LinkedHashSet<>();
    Runnable recordState =
        () ->
            states.add(
                objects.containsKey("out/job.json")
                    ? "published " + findJob("out/").orElse("incomplete")
                    : "staged " + findJob("out/_stagger-staging-a/content/").orElse("incomplete"));

    try (var server = new InMemoryS3Server(objects, recordState)) {
      assertThat(tryPublish(() -> stageJob(server, "new", true, "a"), "new")).isTrue();
    }

    assertThat(states).containsExactly("published old", "staged new", "published new");
  }

  /** Blocks all requests of the first server's publication from {@code requestIndex} on. */
  private final class Pause {
    final CompletableFuture<Boolean> hasStarted = new CompletableFuture<>();
    final CompletableFuture<Boolean> hasEnded = new CompletableFuture<>();
    private final AtomicInteger remainingCount;

    Pause(int requestIndex) {
      remainingCount = new AtomicInteger(requestIndex);
    }

    CompletableFuture<Boolean> startExport(boolean overwrite, String token) {
      StagedOutput staged = stageJob(first, "new", overwrite, token);
      first.setRequestFilter(_ -> {
        if (remainingCount.getAndDecrement() <= 0) {
          hasStarted.complete(true);
          hasEnded.join();
        }
        return true;
      });
      return CompletableFuture.supplyAsync(
              () -> tryPublish(() -> staged, "new"), Thread.ofPlatform()::start)
          .whenComplete((_, _) -> hasStarted.complete(false));
    }
  }

  /** Fails every request from the copy of the second part on. */
  private void cutOffPublication(boolean overwrite) {
    StagedOutput staged = stageJob(first, "new", overwrite, "a");
    var isCutOff = new CompletableFuture<Boolean>();
    first.setRequestFilter(request -> {
      if (request.startsWith("PUT out/t/part-00001")) {
        isCutOff.complete(true);
      }
      return !isCutOff.isDone();
    });
    assertThat(tryPublish(() -> staged, "new")).isFalse();
  }

  private void resetObjects(boolean hasOutput) {
    first.setRequestFilter(_ -> true);
    synchronized (objects) {
      objects.clear();
      hasHadOutput = hasOutput;
      if (hasOutput) {
        FILES_BY_JOB
            .getOrDefault("old", List.of())
            .forEach(name -> objects.put("out/" + name, "old"));
        objects.put("out/job.json", formatJobFile("old"));
      }
    }
  }

  private static StagedOutput stageJob(
      InMemoryS3Server server, String job, boolean overwrite, String token) {
    StagedOutput staged = StagedOutput.create(server.getFiles(), LOCATION, overwrite, token);
    try {
      for (String name : FILES_BY_JOB.getOrDefault(job, List.of())) {
        PendingFile file = server.getFiles().createFile(staged.getStagingLocation(), name);
        Files.writeString(file.getTemporaryPath(), job);
        file.commit();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return staged;
  }

  private static boolean tryPublish(Supplier<StagedOutput> staging, String job) {
    try (StagedOutput staged = staging.get()) {
      staged.publish(formatJobFile(job).getBytes(UTF_8));
      return true;
    } catch (StaggerException e) {
      return false;
    }
  }

  private static String formatJobFile(String job) {
    return "{\"id\": \"%s\", \"globalRounds\": 1}".formatted(job);
  }

  private void checkObjects() {
    Optional<String> job = findJob("out/");
    hasHadOutput |= job.isPresent();
    if (job.isEmpty() && objects.containsKey("out/job.json")) {
      violations.add("job.json is beside a missing or foreign file: " + objects);
    } else if (job.isEmpty() && hasHadOutput && !hasHiddenOutput()) {
      violations.add("no whole output is left: " + objects);
    }
  }

  /** Returns whether the claim's owner has a whole output, or can restore the earlier one. */
  private boolean hasHiddenOutput() {
    String owner =
        objects
            .getOrDefault("out/_stagger-incomplete", "")
            .replaceFirst(".*\"owner\":\"([^\"]*).*", "$1");
    String staging = "out/_stagger-staging-" + owner + "/";
    return findJob(staging + "content/").isPresent()
        || (objects.containsKey(staging + "previous/job.json")
            && objects.containsKey("out/t/part-00000.tsv"));
  }

  /** Returns the job whose files, and no others, are visible below {@code prefix}. */
  private Optional<String> findJob(String prefix) {
    synchronized (objects) {
      List<String> files =
          objects.entrySet().stream()
              .filter(object -> object.getKey().startsWith(prefix))
              .map(object ->
                  object.getKey().substring(prefix.length()) + "=" + object.getValue().strip())
              .filter(file -> !file.contains("_stagger-"))
              .map(file -> file.replaceFirst("\\d{18}\\.tsv=", ".tsv="))
              .toList();
      return FILES_BY_JOB.keySet().stream()
          .filter(job -> {
            List<String> expected = new ArrayList<>(List.of("job.json=" + formatJobFile(job)));
            FILES_BY_JOB
                .getOrDefault(job, List.of())
                .forEach(name -> expected.add(name + "=" + job));
            return expected.size() == files.size() && files.containsAll(expected);
          })
          .findAny();
    }
  }

  private List<String> listKeys() {
    synchronized (objects) {
      return List.copyOf(objects.keySet());
    }
  }
}
