package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import io.stagger.api.StaggerException;
import io.stagger.formats.FileHead;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileFormat;
import io.stagger.formats.file.FileSplit;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.ChecksumDirectories;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.FileCount;
import io.stagger.formats.location.ListingRoles;
import io.stagger.formats.location.LocationListing;
import io.stagger.formats.location.UnmodifiedSource;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.RankTables;
import io.stagger.formats.output.ResultParts;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.point.PointColumns;
import io.stagger.formats.point.PointReader;
import io.stagger.transport.proto.InputSpec;
import io.stagger.transport.proto.JobSpec;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.Listing;
import io.stagger.worker.runtime.TaskExecutor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Lists the inputs as one host sees them. The root also lists S3 and uploaded files, for all. */
final class HostLister {
  /** Unlike the table's path, a glob keeps the location as the root of the listing. */
  private static final String RANK_TABLE_GLOB = "/rank[s]";

  private final TaskExecutor executor;
  private final List<InputSpec> specs;
  private final Hosts hosts;
  private final ListingRules rules;
  private final SplitResolver resolver;
  private final FileAccess files;
  private final int worker;

  HostLister(
      int worker,
      TaskExecutor executor,
      FileAccess files,
      ListingRules rules,
      SplitResolver resolver) {
    this.executor = executor;
    this.rules = rules;
    specs = rules.specs();
    hosts = rules.hosts();
    this.resolver = resolver;
    this.files = files;
    this.worker = worker;
  }

  /** Returns whether hosts may see different files at the location of {@code spec}. */
  static boolean isLocalPath(InputSpec spec) {
    return spec.getUploadedFilesCount() == 0 && !FileAccess.isS3Location(spec.getLocation());
  }

  void listInputs(Consumer<Listing> onListed) {
    executor.runBlocking(
        () ->
            Listing.newBuilder().addAllInputs(specs.stream().map(this::listInput).toList()).build(),
        listing -> {
          if (rules.assignment().getSpec().getListingOnly()) {
            onListed.accept(listing);
          } else {
            inspectInputs(listing, 0, onListed);
          }
        });
  }

  /**
   * Adds to {@code own} the checksums of its files that have other copies in {@code merged}, the
   * manifests that must be compared, and the requested row counts. Blocks.
   */
  Listing addChecksums(Listing own, Listing merged) {
    Set<String> names = rules.listDoubtfulCopies(merged);
    Listing.Builder listing = own.toBuilder();
    for (int index = 0; index < specs.size(); index++) {
      List<ListedInput> sections = new ArrayList<>();
      for (ListedInput listed : InputGenerations.listSections(own.getInputs(index))) {
        ListedInput.Builder section = listed.toBuilder();
        if (ListingRules.hasDoubtfulManifest(merged.getInputs(index))
            && section.getManifestChecksumsCount() > 0) {
          addManifest(listLocation(specs.get(index), _ -> {}), section);
        }
        List<ListedFile> listedFiles = section.getFilesList();
        int[] checksums =
            listedFiles.parallelStream()
                .mapToInt(file -> names.contains(file.getName()) ? computeChecksum(file) : 0)
                .toArray();
        for (int file = 0; file < checksums.length; file++) {
          if (names.contains(section.getFiles(file).getName())) {
            section.getFilesBuilder(file).setChecksum(checksums[file]);
          }
        }
        sections.add(section.build());
      }
      ListedInput input = InputGenerations.replaceSections(own.getInputs(index), sections);
      if (merged.getInputs(index).getNeedsRowCounts()) {
        input =
            TableRowCounts.addRowCounts(
                input, files, specs.get(index).getLocation(), getHostName());
      }
      listing.setInputs(index, input);
    }
    return listing.build();
  }

  private int computeChecksum(ListedFile file) {
    return files.getFile(file.getName(), file.getSize(), file.getFingerprint()).computeChecksum();
  }

  /** Repeats the listing if an output on the workers is replaced or deleted during it. */
  private ListedInput listInput(InputSpec spec) {
    try {
      if (!isLocalPath(spec)) {
        return describeInput(spec, _ -> {});
      }
      while (true) {
        HostOutputs outputs = new HostOutputs(spec.getLocation(), hosts, worker);
        try {
          ListedInput input = outputs.divideInput(describeInput(spec, outputs::visitDirectory));
          if (!input.getGlob().isEmpty()) {
            input = input.toBuilder().addGlobHosts(getHostName()).build();
          }
          if (outputs.areUnchanged()) {
            return InputCompleteness.isHint(rules.assignment().getSpec(), spec)
                ? WarmStartHints.describeHint(
                    input, ExportTimes.readSubmitMillis(files, spec.getLocation()))
                : input;
          }
        } catch (IOException | StaggerException e) {
          if (outputs.areUnchanged()) {
            throw e;
          }
        }
      }
    } catch (IOException e) {
      throw InputFile.createReadError(spec.getLocation(), e);
    }
  }

  private ListedInput describeInput(InputSpec spec, Consumer<Path> onDirectory) throws IOException {
    ListedInput.Builder input = ListedInput.newBuilder();
    if (!isLocalPath(spec) && worker != WorkerTree.ROOT) {
      return input.build();
    }
    ByteString hostSet = isLocalPath(spec) ? hosts.getHostSet(worker) : hosts.getAllHostsSet();
    var checksumDirectories = ChecksumDirectories.parseOptions(spec.getOptionsMap());
    List<InputFile> found;
    if (spec.getUploadedFilesCount() > 0) {
      found =
          spec.getUploadedFilesList().stream()
              .map(UploadedContent::new)
              .map(UploadedContent::toFile)
              .toList();
    } else if (files.isVisible(spec.getLocation())) {
      // The checks of an input would let one unrelated entry hide every other file.
      if (isLocalPath(spec) && ListingRoles.isPresence(spec.getOptionsMap())) {
        for (String name : files.listFileNames(spec.getLocation(), onDirectory)) {
          input.addFilesBuilder().setName(name).setHosts(hostSet);
        }
        return input.setVisible(true).build();
      }
      LocationListing listing = listLocation(spec, onDirectory);
      found = new ArrayList<>(listing.getFiles());
      checksumDirectories.removeJobFiles(spec.getLocation(), found);
      if (rules.assignment().getSpec().getVertexValuesMap().containsValue(spec)
          || ListingRoles.isVertexValues(spec.getOptionsMap())) {
        input.setIsJobOutput(StagedOutput.removeJobFile(found) || namesRankOutput(spec));
      }
      Map<String, String> mainOptions = rules.assignment().getSpec().getInput().getOptionsMap();
      if (ResultParts.needsResultOptions(files, found, spec.getOptionsMap(), mainOptions)) {
        input.setIsJobOutput(true);
      }
      if (InputCompleteness.isHint(rules.assignment().getSpec(), spec)) {
        found = ResultParts.omitDamagedParts(files, found);
      }
      describeManifests(listing, input);
      input
          .setGlob(namesRankOutput(spec) ? "" : listing.getGlob())
          .putAllAliasSizes(listing.getAliasSizes());
      if (isLocalPath(spec)) {
        Path realRoot = Path.of(listing.getRoot()).toRealPath();
        input
            .setRealRoot(realRoot.toString())
            .setIsOnNetworkFileSystem(FileIdentity.isOnNetworkFileSystem(realRoot));
        if (!found.isEmpty()
            || input.getManifestChecksumsCount() > 0
            || input.getNestedManifestsCount() > 0) {
          input.putHostsByLinkTarget(
              files.resolveLinksBelowRoot(Path.of(listing.getRoot())).toString(), getHostName());
        }
      }
    } else {
      Optional<Path> forbiddenRoot = files.findForbiddenRoot(spec.getLocation());
      if (forbiddenRoot.isPresent()) {
        input
            .setForbiddingHost(hosts.getFirstName(hostSet))
            .setIsForbiddenShared(FileIdentity.isOnNetworkFileSystem(forbiddenRoot.get()))
            .setForbiddenIdentity(
                FileIdentity.THIS_MACHINE.computeForbiddenHash(forbiddenRoot.get()));
      }
      return input.addMissingHosts(hosts.getFirstName(hostSet)).build();
    }
    for (InputFile file : found) {
      ListedFile.Builder listed =
          ListedFile.newBuilder()
              .setName(file.name())
              .setSize(file.size())
              .setFingerprint(file.fingerprint())
              .setHosts(hostSet);
      if (isLocalPath(spec)) {
        listed
            .setModifiedNanos(files.getModifiedNanos(file))
            .setChangedNanos(UnmodifiedSource.getChangedNanos(file.name()))
            .setInodeHash(FileIdentity.computeInodeHash(Path.of(file.name())));
        checksumDirectories.findChecksum(file).ifPresent(listed::setVersionChecksum);
      }
      input.addFiles(listed);
    }
    if (isLocalPath(spec) && !found.isEmpty()) {
      input.setFirstFileIdentity(
          FileIdentity.THIS_MACHINE.computeHash(
              Path.of(spec.getLocation()), Path.of(found.getFirst().name())));
    }
    return input.setVisible(true).build();
  }

  /** A client that cannot see a PageRank output names its directory, which may have added files. */
  private boolean namesRankOutput(InputSpec spec) {
    JobSpec job = rules.assignment().getSpec();
    boolean isWarmStart =
        job.getAlgorithm().equals("pagerank")
            && job.containsVertexValues(InputListing.WARM_START)
            && spec.equals(job.getVertexValuesOrThrow(InputListing.WARM_START));
    return (isWarmStart || ListingRoles.isPageRankWarmStart(spec.getOptionsMap()))
        && isLocalPath(spec)
        && Files.isRegularFile(Path.of(spec.getLocation(), StagedOutput.JOB_FILE))
        && files.isVisible(spec.getLocation() + RankTables.TABLE_SUFFIX);
  }

  private LocationListing listLocation(InputSpec spec, Consumer<Path> onDirectory) {
    String glob = namesRankOutput(spec) ? RANK_TABLE_GLOB : "";
    return files.listLocation(
        spec.getLocation() + glob, FileCount.parse(spec.getOptionsMap()), onDirectory);
  }

  private void describeManifests(LocationListing listing, ListedInput.Builder input) {
    listing
        .readManifest()
        .ifPresent(content -> {
          CRC32C checksum = new CRC32C();
          checksum.update(content);
          input.addManifestChecksums((int) checksum.getValue());
        });
    if (worker == WorkerTree.ROOT) {
      addManifest(listing, input);
    }
    for (var manifests : List.of(listing.readNestedManifests(), listing.readShardManifests())) {
      manifests.forEach((name, manifest) -> input.putNestedManifests(name, manifest.formatText()));
    }
  }

  private void addManifest(LocationListing listing, ListedInput.Builder input) {
    listing
        .findManifest()
        .ifPresent(
            manifest -> input.setManifest(manifest.formatText()).setManifestHost(getHostName()));
  }

  private String getHostName() {
    return hosts.getFirstName(hosts.getHostSet(worker));
  }

  /**
   * Describes the first file with rows of each section of the inputs from {@code inputIndex} on.
   */
  private void inspectInputs(Listing listing, int inputIndex, Consumer<Listing> onListed) {
    if (inputIndex == specs.size()) {
      onListed.accept(listing);
      return;
    }
    ListedInput input = listing.getInputs(inputIndex);
    List<ListedInput> sections = InputGenerations.listSections(input);
    SortedMap<Integer, ListedInput> inspectedSections = new TreeMap<>();
    for (int index = 0; index < sections.size(); index++) {
      int sectionIndex = index;
      inspectFiles(
          listing.toBuilder().setInputs(inputIndex, sections.get(index)).build(),
          inputIndex,
          0,
          section -> {
            inspectedSections.put(sectionIndex, section);
            if (inspectedSections.size() == sections.size()) {
              ListedInput inspected =
                  InputGenerations.replaceSections(input, List.copyOf(inspectedSections.values()));
              inspectInputs(
                  listing.toBuilder().setInputs(inputIndex, inspected).build(),
                  inputIndex + 1,
                  onListed);
            }
          });
    }
  }

  private void inspectFiles(
      Listing listing, int inputIndex, int fileIndex, Consumer<ListedInput> onInspected) {
    ListedInput input = listing.getInputs(inputIndex);
    if (fileIndex == input.getFilesCount()
        || InputFormat.decodeHead(input).evidence() == FileHead.Evidence.ROWS) {
      onInspected.accept(input);
      return;
    }
    resolver.resolveRange(
        listing,
        FileRange.newBuilder().setInputIndex(inputIndex).setFileIndex(fileIndex).build(),
        ReadOptions.DEFAULT,
        head ->
            executor.runBlocking(
                () ->
                    listing.toBuilder()
                        .setInputs(inputIndex, inspectFile(head.file(), inputIndex, input))
                        .build(),
                inspected -> inspectFiles(inspected, inputIndex, fileIndex + 1, onInspected)));
  }

  private ListedInput inspectFile(InputFile file, int inputIndex, ListedInput input) {
    InputFormat format =
        InputFormat.of(rules.assignment(), inputIndex, specs.get(inputIndex), input);
    FileHead head = format.readHead(file);
    ListedInput.Builder inspected =
        input.toBuilder()
            .setHead(InputFormat.encodeHead(InputFormat.decodeHead(input).merge(head)));
    if (specs.get(inputIndex).getUploadedFilesCount() > 0) {
      inspected.setNeedsWholeFiles(FileFormat.needsWholeFile(file));
    }
    // Text has no row count, and the header tests of its reader are meant for one file of an input.
    if (format.shape() == null && !head.isEmpty() && head.delimiter() == null) {
      ReadOptions options =
          format.options().withSchema(PointColumns.selectColumns(head, format.options()));
      try (PointReader reader = PointReader.open(FileSplit.of(file), options)) {
        double valueBytes =
            (double) reader.getRowCount() * reader.getDimensionCount() * Float.BYTES;
        inspected.setPointExpansion(Math.max(0, valueBytes / file.size()));
      }
    }
    double selectedFraction = format.estimateSelectedFraction(file, head);
    if (selectedFraction > 0) {
      inspected.addSelectedFractions(selectedFraction);
    }
    return inspected.build();
  }
}
