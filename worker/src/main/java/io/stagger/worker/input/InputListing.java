package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import io.stagger.api.JobParameters;
import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.FileFormat;
import io.stagger.formats.location.InputVersion;
import io.stagger.formats.point.FileOrder;
import io.stagger.transport.proto.JobSummary;
import io.stagger.transport.proto.ResourceEstimate;
import io.stagger.transport.proto.StageKind;
import io.stagger.worker.input.proto.FileRange;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.Listing;
import io.stagger.worker.stage.TuningSwitches;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The files of a stage's inputs, and the ranges that each worker starts with. Equal on all workers.
 *
 * <p>The files that one set of hosts sees form one byte sequence. Each worker on those hosts gets a
 * contiguous run of it, in proportion to its thread count.
 */
public final class InputListing {
  /** The tuning key that sets the partition count, however small the input is. */
  public static final String PARTITIONS_PER_WORKER = "partitions-per-worker";

  /** The vertex values that an import also lists, last, to reuse the order of their rows. */
  public static final String WARM_START = "warm-start";

  private static final long DEFAULT_MIN_SPLIT_BYTES = 64 * 1024;
  private static final int ESTIMATED_COMPRESSION_RATIO = 4;

  /** The order of ranges in the input. */
  public static final Comparator<FileRange> RANGE_ORDER =
      Comparator.comparingInt(FileRange::getInputIndex)
          .thenComparingInt(FileRange::getFileIndex)
          .thenComparingLong(FileRange::getStart);

  private final Listing listing;
  private final ListingRules rules;
  private final Function<InputListing, ResourceEstimate> estimator;
  private final List<InputFormat> formats;

  /**
   * The index in the listing of each file of the first input, in the order of reading. A {@link
   * FileRange} counts files in that order.
   */
  private final int[] listedIndexes;

  private final long minSplitBytes;
  private final List<List<FileRange>> rangesByWorker = new ArrayList<>();

  InputListing(
      Listing merged, ListingRules rules, Function<InputListing, ResourceEstimate> estimator) {
    listing = merged.getIsAnnotated() ? merged : annotateFiles(merged, rules.hosts());
    this.rules = rules;
    this.estimator = estimator;
    formats = InputFormat.resolveFormats(rules.assignment(), rules.specs(), listing);
    listedIndexes = sortFirstInput();
    JobParameters tuning = TuningSwitches.parse(rules.assignment().getSpec());
    boolean hasPartitionCount = tuning.findString(PARTITIONS_PER_WORKER).isPresent();
    minSplitBytes =
        Math.max(1, tuning.getLong("split-bytes", hasPartitionCount ? 1 : DEFAULT_MIN_SPLIT_BYTES));
    rules.assignment().getMembersList().forEach(_ -> rangesByWorker.add(new ArrayList<>()));
    Map<ByteString, List<FileRange>> filesByHostSet = new LinkedHashMap<>();
    for (int input = 0; input < listing.getInputsCount(); input++) {
      for (int index = 0; index < listing.getInputs(input).getFilesCount(); index++) {
        ListedFile file = getFile(input, index);
        FileRange.Builder range = FileRange.newBuilder().setInputIndex(input).setFileIndex(index);
        filesByHostSet
            .computeIfAbsent(file.getReaderHosts(), _ -> new ArrayList<>())
            .add(range.setEnd(file.getSize()).build());
      }
    }
    filesByHostSet.forEach((hosts, files) -> assignFiles(files, rules.hosts().listWorkers(hosts)));
    rangesByWorker.forEach(ranges -> ranges.sort(RANGE_ORDER));
  }

  private int[] sortFirstInput() {
    List<String> names =
        listing.getInputs(0).getFilesList().stream().map(ListedFile::getName).toList();
    boolean readsPoints =
        formats.getFirst().shape() == null && !rules.assignment().getSpec().getListingOnly();
    return readsPoints
        ? FileOrder.sortIndexes(names, getReadOptions(0))
        : IntStream.range(0, names.size()).toArray();
  }

  /** Returns {@code range} with the index that its file has in the listing. */
  FileRange toListedRange(FileRange range) {
    return range.toBuilder()
        .setFileIndex(getListedIndex(range.getInputIndex(), range.getFileIndex()))
        .build();
  }

  private int getListedIndex(int inputIndex, int fileIndex) {
    return inputIndex == 0 ? listedIndexes[fileIndex] : fileIndex;
  }

  private static Listing annotateFiles(Listing merged, Hosts hosts) {
    List<ListedFile> files =
        merged.getInputsList().stream().flatMap(input -> input.getFilesList().stream()).toList();
    Iterator<ByteString> readerHosts = ReaderHosts.selectHostSets(files, hosts).iterator();
    Listing.Builder annotated = merged.toBuilder().setIsAnnotated(true);
    for (ListedInput.Builder input : annotated.getInputsBuilderList()) {
      for (ListedFile.Builder file : input.getFilesBuilderList()) {
        file.clearInodeHash()
            .setReaderHosts(readerHosts.next())
            .setIsEncoded(FileFormat.isEncoded(file.getName()));
      }
    }
    return annotated.build();
  }

  /** Returns the listing for other workers, which then need not select readers or match names. */
  Listing getAnnotatedListing() {
    return listing;
  }

  private void assignFiles(List<FileRange> files, int[] workers) {
    int[] threadCounts =
        IntStream.of(workers)
            .map(worker -> Math.max(1, rules.assignment().getMembers(worker).getThreadCount()))
            .toArray();
    List<List<FileRange>> runs = divideRanges(files, threadCounts);
    for (int index = 0; index < runs.size(); index++) {
      rangesByWorker.get(workers[index]).addAll(runs.get(index));
    }
  }

  /**
   * Divides the ranges of {@code worker} into up to {@code runCount} runs of about equal size, and
   * those again wherever they skip bytes of the input.
   */
  public List<List<FileRange>> listRuns(int worker, long runCount) {
    return divideIntoRuns(rangesByWorker.get(worker), runCount);
  }

  /**
   * Like {@link #listRuns}, but the files of a run are on the same hosts, so each of those can read
   * all of it. A run may then be half as large again as the mean.
   */
  List<List<FileRange>> listRunsByHostSet(int worker, long runCount) {
    double runsPerByte = (double) runCount / (double) Math.max(1, getAssignedBytes(worker));
    return rangesByWorker.get(worker).stream()
        .collect(Collectors.groupingBy(this::findHostSet, LinkedHashMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(ranges ->
            divideIntoRuns(
                ranges, Math.max(1, Math.round(runsPerByte * (double) countBytes(ranges)))))
        .flatMap(List::stream)
        .toList();
  }

  private List<List<FileRange>> divideIntoRuns(List<FileRange> ranges, long runCount) {
    int[] weights = IntStream.generate(() -> 1).limit(runCount).toArray();
    List<List<FileRange>> runs = new ArrayList<>();
    for (List<FileRange> run : divideRanges(ranges, weights)) {
      int start = 0;
      for (int end = 1; end <= run.size(); end++) {
        if (end == run.size() || !areAdjacent(run.get(end - 1), run.get(end))) {
          runs.add(run.subList(start, end));
          start = end;
        }
      }
    }
    return runs;
  }

  private boolean areAdjacent(FileRange first, FileRange second) {
    return first.getInputIndex() == second.getInputIndex()
        && first.getFileIndex() + 1 == second.getFileIndex()
        && first.getEnd() == getFile(first).getSize()
        && second.getStart() == 0;
  }

  /** Uses only as many of {@code weights} as keep a run above the minimum size. */
  private List<List<FileRange>> divideRanges(List<FileRange> ranges, int[] weights) {
    long totalBytes = countBytes(ranges);
    int runCount = Math.clamp(totalBytes / minSplitBytes, 1, weights.length);
    long totalWeight = IntStream.of(weights).limit(runCount).sum();
    List<List<FileRange>> runs = new ArrayList<>(List.of(new ArrayList<>()));
    long usedWeight = weights[0];
    long offset = 0;
    for (FileRange range : ranges) {
      boolean isSplittable = isSplittable(range);
      long start = range.getStart();
      do {
        long anchor = isSplittable ? offset : offset + (range.getEnd() - start) / 2;
        while (runs.size() < runCount && anchor >= totalBytes * usedWeight / totalWeight) {
          usedWeight += weights[runs.size()];
          runs.add(new ArrayList<>());
        }
        long runEnd = totalBytes * usedWeight / totalWeight;
        long end =
            isSplittable ? Math.min(range.getEnd(), start + runEnd - offset) : range.getEnd();
        runs.getLast().add(range.toBuilder().setStart(start).setEnd(end).build());
        offset += end - start;
        start = end;
      } while (start < range.getEnd());
    }
    return runs;
  }

  /** A reader of an uploaded Parquet file fetches all of it, so it has only one. */
  private boolean isSplittable(FileRange range) {
    ListedFile file = getFile(range);
    return rules.specs().get(range.getInputIndex()).getUploadedFilesCount() > 0
        ? !file.getIsEncoded() && !listing.getInputs(range.getInputIndex()).getNeedsWholeFiles()
        : !(file.getIsEncoded() && FileFormat.hasCompressionSuffix(file.getName()));
  }

  /** Returns how to read every file of the input at {@code inputIndex}. */
  public ReadOptions getReadOptions(int inputIndex) {
    return formats.get(inputIndex).options();
  }

  /** Returns the id type of the first input of a graph import. */
  public IdType getIdType() {
    return formats.getFirst().getSchema().idType();
  }

  /** Returns the schema of each input in words, by the input's name. */
  public Map<String, String> describeSchemas() {
    return formats.stream()
        .collect(Collectors.toMap(InputFormat::name, format -> format.getSchema().description()));
  }

  /** Omits the warm start of an import, whose rows only order the vertices and may be skipped. */
  public JobSummary describeChecksums(Map<Integer, Long> checksumsByInput) {
    JobSummary.Builder summary = JobSummary.newBuilder();
    checksumsByInput.forEach(
        (index, checksum) -> summary.putInputChecksums(formats.get(index).name(), checksum));
    if (rules.assignment().getKind() != StageKind.STAGE_KIND_JOIN) {
      summary.removeInputChecksums(WARM_START);
    }
    return summary.build();
  }

  /** Returns the names of the files of the first input. */
  public List<String> listFileNames() {
    return listFileNames(0);
  }

  public List<String> listFileNames(int inputIndex) {
    return IntStream.range(0, listing.getInputs(inputIndex).getFilesCount())
        .mapToObj(fileIndex -> getFile(inputIndex, fileIndex).getName())
        .toList();
  }

  /** Returns whether a range of the first input may hold far more rows than its size suggests. */
  public boolean hasUnevenSplits() {
    return listing.getInputs(0).getNeedsWholeFiles()
        || listing.getInputs(0).getFilesList().stream().anyMatch(ListedFile::getIsEncoded);
  }

  /** Returns the SHA-256 of every file's name, size, fingerprint and modification time. */
  public byte[] computeDigest() throws NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    streamFiles().map(InputListing::encodeVersion).forEach(digest::update);
    return digest.digest();
  }

  /** Returns a digest like {@link #computeDigest} of each host's own files; 0 if it has none. */
  public Map<String, Long> computeHostDigests() throws NoSuchAlgorithmException {
    MessageDigest digest = MessageDigest.getInstance("SHA-256");
    Map<ByteString, Long> digestsByHostSet =
        streamFiles()
            .collect(
                Collectors.toMap(
                    ListedFile::getHosts,
                    file -> ByteBuffer.wrap(digest.digest(encodeVersion(file))).getLong(),
                    Long::sum));
    Map<String, Long> digestsByHost = new TreeMap<>();
    rules.assignment().getMembersList().forEach(member -> digestsByHost.put(member.getHost(), 0L));
    digestsByHostSet.forEach((hostSet, sum) ->
        rules
            .hosts()
            .listNames(BitSet.valueOf(hostSet.toByteArray()))
            .forEach(host -> digestsByHost.merge(host, sum, Long::sum)));
    return digestsByHost;
  }

  /** Returns the encoded {@link InputVersion} of each input, by the input's name. */
  Map<String, String> describeVersions() throws NoSuchAlgorithmException {
    Map<String, String> versions = new TreeMap<>();
    for (int index = 0; index < formats.size(); index++) {
      InputVersion version = InputVersions.computeVersion(listing.getInputs(index), rules.hosts());
      versions.put(formats.get(index).name(), version.formatText());
    }
    return versions;
  }

  static byte[] encodeVersion(ListedFile file) {
    return ListingRules.copyStableFields(file)
        .setModifiedNanos(file.getModifiedNanos())
        .build()
        .toByteArray();
  }

  public long getTotalBytes() {
    return streamFiles().mapToLong(ListedFile::getSize).sum();
  }

  public long getAssignedBytes(int worker) {
    return countBytes(rangesByWorker.get(worker));
  }

  /** Returns the most bytes that one thread must read if no worker takes ranges of another. */
  public long computeMaxThreadBytes() {
    long maxBytes = 0;
    for (int worker = 0; worker < rangesByWorker.size(); worker++) {
      int threadCount = Math.max(1, rules.assignment().getMembers(worker).getThreadCount());
      maxBytes = Math.max(maxBytes, getAssignedBytes(worker) / threadCount);
      for (FileRange range : rangesByWorker.get(worker)) {
        if (!isSplittable(range)) {
          maxBytes = Math.max(maxBytes, range.getEnd() - range.getStart());
        }
      }
    }
    return maxBytes;
  }

  /** Returns the set of hosts that see the file of {@code range}, or empty if any host does. */
  Optional<ByteString> findHostSet(FileRange range) {
    return HostLister.isLocalPath(rules.specs().get(range.getInputIndex()))
        ? Optional.of(getFile(range).getHosts())
        : Optional.empty();
  }

  List<String> listHostNames(BitSet hostSet) {
    return rules.hosts().listNames(hostSet);
  }

  public boolean canRead(int worker, FileRange range) {
    return rules.hosts().containsWorker(getFile(range).getHosts(), worker);
  }

  /** Returns whether {@code worker} can read one of the ranges that {@code owner} starts with. */
  public boolean canReadAnyRange(int worker, int owner) {
    return rangesByWorker.get(owner).stream().anyMatch(range -> canRead(worker, range));
  }

  private ListedFile getFile(FileRange range) {
    return getFile(range.getInputIndex(), range.getFileIndex());
  }

  private ListedFile getFile(int inputIndex, int fileIndex) {
    return listing.getInputs(inputIndex).getFiles(getListedIndex(inputIndex, fileIndex));
  }

  public long getMinSplitBytes() {
    return minSplitBytes;
  }

  /** Estimates the size of the selected columns of all inputs as uncompressed text. */
  public long estimateDecodedBytes() {
    return listing.getInputsList().stream().mapToLong(InputListing::estimateInputBytes).sum();
  }

  private static long estimateInputBytes(ListedInput input) {
    long bytes =
        input.getFilesList().stream()
            .mapToLong(
                file -> file.getSize() * (file.getIsEncoded() ? ESTIMATED_COMPRESSION_RATIO : 1))
            .sum();
    return (long)
        (bytes * input.getSelectedFractionsList().stream().max(Double::compare).orElse(1.0));
  }

  /** Estimates the size of a point input as float32 values. */
  public long estimatePointBytes() {
    double expansion = listing.getInputs(0).getPointExpansion();
    return expansion > 0 ? (long) (expansion * getTotalBytes()) : estimateDecodedBytes() / 3;
  }

  /** Returns the estimate that the checkpoint holds. */
  public ResourceEstimate getEstimate() {
    return estimator.apply(this);
  }

  private Stream<ListedFile> streamFiles() {
    return listing.getInputsList().stream().flatMap(input -> input.getFilesList().stream());
  }

  private static long countBytes(List<FileRange> ranges) {
    return ranges.stream().mapToLong(range -> range.getEnd() - range.getStart()).sum();
  }
}
