package io.stagger.worker.listing;

import io.stagger.api.StaggerException;
import io.stagger.api.result.ResultCodec;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.formats.output.OutputLookup;
import io.stagger.formats.output.StagedOutput;
import io.stagger.transport.proto.CommitKind;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.Manifest;
import io.stagger.transport.proto.ManifestEntry;
import io.stagger.transport.proto.MissedPublication;
import io.stagger.worker.input.WorkerTree;
import io.stagger.worker.listing.proto.LookupMessage;
import io.stagger.worker.listing.proto.OutputCopy;
import io.stagger.worker.runtime.Channel;
import io.stagger.worker.runtime.RuntimeStage;
import io.stagger.worker.runtime.proto.Envelope;
import io.stagger.worker.stage.MissedPublications;
import io.stagger.worker.stage.StageContext;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/** Runs an {@link OutputLookup} on the workers that are up. It waits for no absent host. */
public final class OutputLookupStage extends RuntimeStage {
  /** The largest model has 64 MiB of values, and each file has a header. */
  private static final long MAX_CENTROID_BYTES = 65 << 20;

  /** The content of a {@code job.json} becomes part of a Raft entry. */
  private static final int MAX_JOB_JSON_BYTES = 256 << 10;

  private static final Comparator<OutputCopy> PREFERENCE =
      Comparator.comparingLong(OutputCopy::getGeneration)
          .thenComparingLong(copy -> copy.getGeneration() == 0 ? copy.getExportMillis() : 0)
          .thenComparing(OutputCopy::getIsUsable)
          .thenComparing(OutputCopy::getNeedsAbsentHost);

  private static final Comparator<OutputCopy> SEARCH_ORDER =
      Comparator.comparingInt(OutputCopy::getLocationIndex)
          .thenComparing(
              copy -> new File(copy.getLocation()).getParent(),
              Comparator.nullsLast(Comparator.<String>reverseOrder()));

  private final OutputLookup lookup;
  private final FileAccess files;
  private final int worker;
  private final List<String> absentHosts;
  private final MissedPublications missedPublications;
  private final WorkerTree tree;
  private final Channel<LookupMessage> channel;
  private final Map<OutputCopy, OutputCopy> copiesByLocation = new TreeMap<>(SEARCH_ORDER);
  private int reportCount;

  public OutputLookupStage(StageContext context, OutputLookup lookup) {
    super(context);
    this.lookup = lookup;
    files = context.getFiles();
    worker = context.getWorkerIndex();
    absentHosts = context.getAssignment().getAbsentHostsList();
    missedPublications = new MissedPublications(context.getAssignment(), worker);
    tree = new WorkerTree(context.getGroups());
    channel = messenger.getChannel(Envelope.Channel.INPUT);
  }

  @Override
  public void start() {
    messenger.setReceiver(
        Envelope.Channel.INPUT,
        LookupMessage.parser(),
        (_, message, _) -> {
          if (message.hasSelected()) {
            commitCopy(message.getSelected());
          } else {
            mergeCopies(message.getCopiesList());
          }
        });
    executor.runBlocking(
        () ->
            IntStream.range(0, lookup.locations().size())
                .boxed()
                .flatMap(this::describeCopies)
                .toList(),
        this::mergeCopies);
  }

  private Stream<OutputCopy> describeCopies(int index) {
    String location = lookup.locations().get(index);
    String bound = lookup.childrenBefore();
    if (bound == null) {
      return Stream.of(describeCopy(index, location));
    }
    return Stream.concat(listChildNames(location).stream(), missedPublications.listAbsentNames())
        .distinct()
        .filter(name -> !name.startsWith(".") && !name.startsWith("_stagger"))
        .filter(name -> bound.isEmpty() || name.compareTo(bound) < 0)
        .sorted(Comparator.reverseOrder())
        .map(name -> describeCopy(index, location + "/" + name + "/" + StagedOutput.JOB_FILE))
        .filter(
            copy -> copy.getGeneration() != 0 || copy.hasLatestDownload() || copy.hasReplacement())
        .limit(OutputLookup.MAX_LOCATION_COUNT);
  }

  private List<String> listChildNames(String location) {
    try {
      String[] names = files.isVisible(location) ? new File(location).list() : null;
      return names == null ? List.of() : List.of(names);
    } catch (StaggerException e) {
      // Another host may be able to read its directory.
      return List.of();
    }
  }

  private OutputCopy describeCopy(int index, String location) {
    OutputCopy.Builder copy =
        OutputCopy.newBuilder().setLocationIndex(index).setLocation(location).setWorker(worker);
    try {
      Optional<Path> output =
          OutputGenerations.findEnclosingOutput(location)
              .filter(path -> files.isVisible(path.toString()));
      Optional<Generation> generation =
          output.isPresent() ? OutputGenerations.findGeneration(output.get()) : Optional.empty();
      generation.ifPresent(found -> copy.setGeneration(found.number()));
      Optional<MissedPublication> replacement =
          generation.isPresent()
              ? missedPublications.findReplacement(output.orElseThrow(), generation.get())
              : missedPublications.findAbsentOutput(location);
      replacement.ifPresent(found ->
          copy.getReplacementBuilder()
              .setGeneration(found.getGeneration())
              .setExportMillis(found.getSubmitMillis()));
      if (generation.isPresent() && lookup.readsCentroids()) {
        missedPublications
            .findReplacingDownload(output.orElseThrow(), generation.get())
            .filter(found -> found.getSubmitMillis() > copy.getReplacement().getExportMillis())
            .ifPresent(found ->
                copy.setReplacement(
                    OutputCopy.newBuilder().setExportMillis(found.getSubmitMillis())));
      }
      boolean isVisible = files.isVisible(location);
      long exportMillis =
          lookup.readsCentroids() || (lookup.includesDownloads() && isVisible)
              ? ExportTimes.readSubmitMillis(files, location)
              : 0;
      if (!lookup.readsCentroids()) {
        if (generation.isPresent()) {
          copy.setExportMillis(exportMillis);
        } else if (exportMillis != 0) {
          copy.setLatestDownload(copy.clone().setExportMillis(exportMillis).setIsUsable(true));
        }
        return copy.setIsUsable(generation.isPresent() && isVisible).build();
      }
      if (generation.isPresent()) {
        exportMillis =
            Math.max(
                exportMillis,
                missedPublications
                    .findSameResultDownload(output.orElseThrow(), generation.get())
                    .map(MissedPublication::getSubmitMillis)
                    .orElse(0L));
      }
      boolean hasCentroids = !listCentroidFiles(location).isEmpty();
      if (generation.isPresent() || (exportMillis != 0 && lacksWholeArray(location))) {
        copy.setExportMillis(exportMillis)
            .setIsUsable(hasCentroids)
            .setNeedsAbsentHost(
                !hasCentroids
                    && generation.map(this::mayIncludeAbsentHost).orElse(!absentHosts.isEmpty()));
      } else if (hasCentroids && exportMillis != 0) {
        copy.setLatestDownload(copy.clone().setExportMillis(exportMillis).setIsUsable(true));
      } else if (exportMillis != 0 && !isVisible && isArrayPart(location)) {
        // A download has one file instead of the parts that it has replaced.
        copy.setLatestDownload(copy.clone().setExportMillis(exportMillis).setNeedsAbsentHost(true));
      } else if (hasCentroids) {
        copy.addChecksumsWithoutGeneration(computeChecksum(readCentroidFiles(location)));
      }
      return copy.build();
    } catch (IOException | StaggerException e) {
      // Another host may be able to read its copy.
      return copy.build();
    }
  }

  /** Distinguishes a download from an output on the workers of a release without generations. */
  private boolean lacksWholeArray(String location) {
    return files.isVisible(location + "/" + StagedOutput.JOB_FILE)
        && !files.isVisible(location + "/centroids.npy");
  }

  private static boolean isArrayPart(String location) {
    return location.matches(".*[/-]centroids/[^/]+");
  }

  private boolean mayIncludeAbsentHost(Generation generation) {
    return absentHosts.stream()
        .anyMatch(host -> generation.hosts().isEmpty() || generation.hosts().contains(host));
  }

  private static long computeChecksum(List<MemorySegment> contents) {
    CRC32C checksum = new CRC32C();
    contents.forEach(content -> checksum.update(content.asByteBuffer()));
    return checksum.getValue();
  }

  private List<MemorySegment> readCentroidFiles(String location) throws IOException {
    List<MemorySegment> contents = new ArrayList<>();
    for (InputFile file : listCentroidFiles(location)) {
      try (ByteSource source = file.opener().open()) {
        byte[] content = new byte[Math.toIntExact(file.size())];
        source.read(0, ByteBuffer.wrap(content));
        contents.add(MemorySegment.ofArray(content));
      }
    }
    return contents;
  }

  private List<InputFile> listCentroidFiles(String location) {
    String array = resolveArray(location);
    List<InputFile> found = files.isVisible(array) ? files.listFiles(array) : List.of();
    return found.stream().allMatch(file -> file.name().endsWith(".npy"))
            && found.stream().mapToLong(InputFile::size).sum() <= MAX_CENTROID_BYTES
        ? found
        : List.of();
  }

  /** A download has {@code centroids.npy} in place of the directory {@code centroids}. */
  private String resolveArray(String location) {
    if (!files.isVisible(location)) {
      return location.endsWith("centroids") && ExportTimes.readSubmitMillis(files, location) != 0
          ? location + ".npy"
          : location;
    }
    return files.isVisible(location + "/" + StagedOutput.JOB_FILE)
        ? StagedOutput.resolveCentroids(files, location)
        : location;
  }

  private static OutputCopy selectCopy(OutputCopy first, OutputCopy second) {
    Set<Long> checksums = new TreeSet<>(first.getChecksumsWithoutGenerationList());
    checksums.addAll(second.getChecksumsWithoutGenerationList());
    OutputCopy.Builder selected = BinaryOperator.maxBy(PREFERENCE).apply(first, second).toBuilder();
    if (first.getGeneration() == second.getGeneration()
        && first.hasReplacement() != second.hasReplacement()) {
      if (first.getGeneration() != 0) {
        selected.clearReplacement();
      } else {
        // A host may lack the link by which another one finds the publication.
        selected.setReplacement((first.hasReplacement() ? first : second).getReplacement());
      }
    }
    return selected
        .clearChecksumsWithoutGeneration()
        .addAllChecksumsWithoutGeneration(checksums)
        .setLatestDownload(
            BinaryOperator.maxBy(Comparator.comparingLong(OutputCopy::getExportMillis))
                .apply(first.getLatestDownload(), second.getLatestDownload()))
        .build();
  }

  /** By default, a download at a path without an output on the workers is its machine's alone. */
  private OutputCopy selectLatestExport(OutputCopy copy) {
    OutputCopy current = getCurrentExport(copy);
    long downloadMillis = copy.getLatestDownload().getExportMillis();
    boolean isRecordedDownload =
        copy.hasReplacement()
            && current.getGeneration() == 0
            && downloadMillis == current.getExportMillis();
    return (lookup.includesDownloads()
                || current.getGeneration() != 0
                || current.getExportMillis() != 0)
            && (downloadMillis > current.getExportMillis() || isRecordedDownload)
        ? copy.getLatestDownload().toBuilder()
            .clearReplacement()
            .addAllChecksumsWithoutGeneration(copy.getChecksumsWithoutGenerationList())
            .build()
        : copy;
  }

  private static OutputCopy getCurrentExport(OutputCopy copy) {
    return copy.hasReplacement() ? copy.getReplacement() : copy;
  }

  private void mergeCopies(List<OutputCopy> copies) {
    copies.forEach(copy -> copiesByLocation.merge(copy, copy, OutputLookupStage::selectCopy));
    reportCount++;
    if (reportCount <= tree.listChildren(worker).length) {
      return;
    }
    LookupMessage.Builder message = LookupMessage.newBuilder();
    if (worker != WorkerTree.ROOT) {
      channel.send(tree.getParent(worker), message.addAllCopies(copiesByLocation.values()).build());
      return;
    }
    copiesByLocation.values().stream()
        .map(this::selectLatestExport)
        .filter(copy -> copy.getIsUsable() || copy.getNeedsAbsentHost() || copy.hasReplacement())
        .findFirst()
        .ifPresentOrElse(
            copy -> {
              checkUnreportedHosts(copy);
              channel.send(copy.getWorker(), message.setSelected(copy).build());
            },
            () -> commitResult(Manifest.newBuilder(), List.of()));
  }

  /** Throws if a host that has not registered since a rollback may have a later output. */
  private void checkUnreportedHosts(OutputCopy selected) {
    List<String> hosts = context.getAssignment().getUnreportedHostsList();
    boolean isLatest =
        lookup.childrenBefore() == null
            && selected.getLocationIndex() == 0
            && selected.getGeneration() >= context.getAssignment().getRollbackScope();
    if (!hosts.isEmpty()
        && !isLatest
        && copiesByLocation.values().stream().anyMatch(copy -> copy.getGeneration() != 0)) {
      throw StaggerException.invalidInput(
          "the hosts %s %s, and may have a later output than %s; start their workers, or remove them with 'stagger cluster remove'"
              .formatted(
                  String.join(", ", hosts),
                  OutputLookup.UNREPORTED_HOSTS_MESSAGE,
                  selected.getLocation()));
    }
  }

  private void commitCopy(OutputCopy copy) {
    Manifest.Builder result =
        Manifest.newBuilder()
            .setSummary(
                JobSummary.newBuilder()
                    .putMetrics(OutputLookup.INDEX_METRIC, copy.getLocationIndex())
                    .putSchemas(OutputLookup.LOCATION, copy.getLocation())
                    .putSchemas(
                        OutputLookup.EXPORT_MILLIS,
                        Long.toString(getCurrentExport(copy).getExportMillis()))
                    .putSchemas(
                        OutputLookup.GENERATION,
                        Long.toString(getCurrentExport(copy).getGeneration())));
    if (copy.hasReplacement() || copy.getNeedsAbsentHost()) {
      result.getSummaryBuilder().putMetrics(OutputLookup.LACKS_CENTROIDS_METRIC, 1);
    }
    if (copy.hasReplacement()) {
      findRecordedJobJson(copy)
          .ifPresent(json -> result.getSummaryBuilder().putSchemas(OutputLookup.JOB_JSON, json));
      commitResult(result, List.of());
      return;
    }
    executor.runBlocking(
        () -> {
          readJobJson(copy.getLocation())
              .ifPresent(
                  json -> result.getSummaryBuilder().putSchemas(OutputLookup.JOB_JSON, json));
          return readCentroids(copy);
        },
        found ->
            found.ifPresentOrElse(
                contents -> commitResult(result, contents),
                () -> context.restartStage("an output was replaced during its lookup")));
  }

  private Optional<String> findRecordedJobJson(OutputCopy copy) {
    return context.getAssignment().getMissedPublicationsList().stream()
        .filter(publication -> publication.getGeneration() == copy.getReplacement().getGeneration())
        .map(MissedPublication::getJobJson)
        .filter(json -> !json.isEmpty() && isJobFile(copy.getLocation()))
        .findFirst();
  }

  private static boolean isJobFile(String location) {
    return location.endsWith("/" + StagedOutput.JOB_FILE);
  }

  /** An unreadable file counts as missing, which permits no replacement of its output. */
  private Optional<String> readJobJson(String location) {
    if (!isJobFile(location)) {
      return Optional.empty();
    }
    try {
      return Optional.of(
              StagedOutput.readJobFile(files, location.substring(0, location.lastIndexOf('/'))))
          .filter(content -> content.length <= MAX_JOB_JSON_BYTES)
          .map(content -> new String(content, StandardCharsets.UTF_8));
    } catch (IOException | StaggerException e) {
      return Optional.empty();
    }
  }

  /** Returns nothing if {@code copy} has been replaced. */
  private Optional<List<MemorySegment>> readCentroids(OutputCopy copy) {
    String location = copy.getLocation();
    List<MemorySegment> contents;
    try {
      contents =
          lookup.readsCentroids() && copy.getIsUsable() ? readCentroidFiles(location) : List.of();
    } catch (IOException | StaggerException e) {
      if (isUnchanged(copy)) {
        throw InputFile.createReadError(location, e);
      }
      return Optional.empty();
    }
    if (!isUnchanged(copy)) {
      return Optional.empty();
    }
    long checksum = computeChecksum(contents);
    if (copy.getIsUsable()
        && copy.getChecksumsWithoutGenerationList().stream().anyMatch(other -> other != checksum)) {
      throw StaggerException.invalidInput(
          "%s is in an output on the workers, and a host has other centroids at that path without a _GENERATION or a job.json; delete one of the two, or export the result again"
              .formatted(location));
    }
    return Optional.of(contents);
  }

  private boolean isUnchanged(OutputCopy copy) {
    OutputCopy current = describeCopy(copy.getLocationIndex(), copy.getLocation());
    return clearMergedFields(current.hasLatestDownload() ? current.getLatestDownload() : current)
        .equals(clearMergedFields(copy));
  }

  private static OutputCopy clearMergedFields(OutputCopy copy) {
    return copy.toBuilder()
        .clearChecksumsWithoutGeneration()
        .clearLatestDownload()
        .clearReplacement()
        .build();
  }

  /** Writes each of {@code contents} as one block of {@code result}, and commits that. */
  private void commitResult(Manifest.Builder result, List<MemorySegment> contents) {
    if (result.getEntriesCount() < contents.size()) {
      context
          .getBlocks()
          .write(
              context.getBlocks().createBlockId(result.getSequence()),
              contents.get(result.getEntriesCount()),
              new int[] {worker, context.getBlocks().chooseReplicaWorker(worker, 0)},
              block ->
                  commitResult(
                      result.addEntries(
                          ManifestEntry.newBuilder().setBlock(block).setRole(ResultCodec.ROLE)),
                      contents));
      return;
    }
    context.commit(
        CommitKind.COMMIT_KIND_FINAL,
        result.build(),
        isCommitted -> {
          if (!isCommitted) {
            context.restartStage("the commit of an output lookup was rejected");
          }
        });
  }
}
