package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.client.JobRequest;
import io.stagger.client.OutputCatalog;
import io.stagger.client.model.JobStatus;
import io.stagger.client.model.OutputRecord;
import io.stagger.formats.Column;
import io.stagger.formats.ColumnNames;
import io.stagger.formats.ColumnSelection;
import io.stagger.formats.FileHead;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.Compression;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.InputProtection;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.point.CoordinateNames;
import io.stagger.formats.point.PointMatrix;
import io.stagger.formats.point.PointReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads the value of {@code --init} or {@code --centroids}. */
public final class InitialCentroids {
  /** The centroids in an output. Group 1 is its directory. */
  static final Pattern OUTPUT_ARRAY =
      Pattern.compile("(.*)/(initial-)?centroids(/part-\\d+)?\\.npy");

  private InitialCentroids() {}

  /**
   * Reads a file of centroids or an output directory. Named columns take the order of those of
   * {@code input}.
   */
  public static PointMatrix readCentroids(
      String location,
      @Nullable String input,
      Map<String, String> inputOptions,
      SideInputOptions sideOptions) {
    return readFiles("init", CentroidFiles.listFiles(location), input, inputOptions, sideOptions);
  }

  /**
   * Like {@link #readFiles}, for the files that {@code catalog} makes current at {@code location}.
   */
  static CentroidFiles.Centroids readCurrent(
      String name,
      String location,
      OutputCatalog catalog,
      @Nullable String input,
      Map<String, String> inputOptions,
      SideInputOptions sideOptions) {
    return CentroidFiles.readCurrentFiles(
        location,
        catalog,
        files ->
            new CentroidFiles.Centroids(
                files, readFiles(name, files, input, inputOptions, sideOptions)));
  }

  /** {@code name} is that of the option, without its dashes. */
  static PointMatrix readFiles(
      String name,
      List<InputFile> files,
      @Nullable String input,
      Map<String, String> inputOptions,
      SideInputOptions sideOptions) {
    ReadOptions options =
        ReadOptions.parseSideInput(name, sideOptions.getOptions(name), inputOptions);
    FileHead head = FileHead.selectFirst(files, file -> PointReader.readHead(file, options));
    if (head.hasNames()) {
      List<String> names = listCoordinateNames(input, inputOptions, head, options);
      List<Integer> selection =
          names.stream().map(column -> findName(head.listNames(), column)).toList();
      List<Integer> stated = ColumnSelection.resolveIndexes("--columns", options.columns(), head);
      if (!names.isEmpty()
          && (stated.isEmpty() || Set.copyOf(stated).equals(Set.copyOf(selection)))
          && !selection.contains(-1)
          && Set.copyOf(selection).size() == names.size()) {
        return PointMatrix.read(
            files,
            ReadOptions.parseSideInput(
                name,
                addColumns(sideOptions.getOptions(name), head.formatSelection(selection)),
                inputOptions));
      }
      boolean hasOtherNames =
          names.size() > 1
              && head.listIndexes(Column.Role.DATA).size() > 1
              && !head.listIndexes(Column.Role.DATA).stream()
                  .map(head.listNames()::get)
                  .allMatch(ColumnNames.NUMBERED::matchesName);
      if (stated.isEmpty() && (hasOtherNames || selection.stream().anyMatch(index -> index >= 0))) {
        throw createOrderError(
            head, "those of --input are " + names.stream().limit(20).toList(), options);
      }
      if (stated.isEmpty() && hasUnorderedNumbers(head)) {
        throw createOrderError(head, "their numbers do not ascend", options);
      }
    }
    List<Integer> order =
        head.hasNames() || !options.columns().isEmpty() || input == null
            ? List.of()
            : matchRecordedNames(head, input, inputOptions);
    return PointMatrix.read(
        files,
        order.isEmpty()
            ? options
            : ReadOptions.parseSideInput(
                name,
                addColumns(sideOptions.getOptions(name), head.formatSelection(order)),
                inputOptions));
  }

  /**
   * Returns the column of an output's array for each coordinate of {@code input}, if the job of
   * that output had the same coordinates in another order. Otherwise returns an empty list.
   */
  private static List<Integer> matchRecordedNames(
      FileHead head, String input, Map<String, String> inputOptions) {
    List<String> recorded = CoordinateNames.parseNames(getSchema(findLocalJob(head.fileName())));
    if (recorded.size() < 2) {
      return List.of();
    }
    List<String> names =
        CoordinateNames.parseNames(resolveVisibleSchema(input, inputOptions).description());
    List<Integer> order = names.stream().map(name -> findName(recorded, name)).toList();
    List<Integer> identity = IntStream.range(0, recorded.size()).boxed().toList();
    if (order.stream().sorted().toList().equals(identity)) {
      return order.equals(identity) ? List.of() : order;
    }
    CoordinateNames.checkSharedNames(recorded, names);
    return List.of();
  }

  /**
   * Lets the cluster refuse an output's centroids that {@link #readFiles} could not put in the
   * order of the points, because this machine lacks the names of either.
   */
  static void putColumnFingerprint(
      JobRequest request,
      String location,
      List<InputFile> files,
      @Nullable String input,
      Map<String, String> inputOptions,
      Map<String, String> centroidOptions,
      OutputCatalog catalog) {
    String fileName = files.getFirst().name();
    boolean isDownload = fileName.endsWith(CentroidFiles.DOWNLOAD_SUFFIX);
    String schema =
        getSchema(
            isDownload
                ? catalog.findEnclosingRecord(location, false).map(OutputRecord::job)
                : findLocalJob(fileName));
    if (CoordinateNames.hasNames(schema)
        && !centroidOptions.containsKey("columns")
        && (isDownload
            || CoordinateNames.parseNames(schema).isEmpty()
            || resolveVisibleSchema(input, inputOptions).head().isEmpty())) {
      request.putFingerprint(CoordinateNames.CENTROID_FINGERPRINT, schema);
    }
  }

  /** The array may be a link into its output, or lie in a directory that is linked out of it. */
  private static Optional<JobStatus> findLocalJob(String arrayName) {
    try {
      List<String> names =
          FileAccess.isS3Location(arrayName)
              ? List.of(arrayName)
              : List.of(
                  FileAccess.resolveRealPath(arrayName).toString(),
                  FileAccess.resolveLocation(Path.of(""), arrayName));
      return names.stream()
          .map(Compression::removeSuffix)
          .map(OUTPUT_ARRAY::matcher)
          .filter(Matcher::matches)
          .flatMap(array -> JobFile.findJob(array.group(1)).stream())
          .findFirst();
    } catch (IOException e) {
      throw InputFile.createReadError(arrayName, e);
    }
  }

  private static String getSchema(Optional<JobStatus> source) {
    return source.map(job -> job.getStringMap("schemas").get("input")).orElse("");
  }

  /** Returns an empty schema if this machine does not see {@code input}. */
  private static InputSchema resolveVisibleSchema(
      @Nullable String input, Map<String, String> inputOptions) {
    FileAccess files = FileAccess.createUnrestricted();
    return PointReader.resolveSchema(
        input != null && files.isVisible(input) ? files.listFiles(input) : List.of(),
        ReadOptions.parse(inputOptions));
  }

  /** Returns the attachment of {@code centroids}: their rows in little-endian float32. */
  static byte[] encodeAttachment(PointMatrix centroids) {
    ByteBuffer bytes =
        ByteBuffer.allocate(Math.multiplyExact(Float.BYTES, centroids.values().length));
    bytes.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer().put(centroids.values());
    return bytes.array();
  }

  /** Rejects an {@code output} whose replacement would delete the centroids at {@code location}. */
  static void checkSurvivesOutput(String location, String output) throws IOException {
    boolean isOutput = JobFile.findJob(location).isPresent();
    InputProtection.checkInputSurvives(
        isOutput ? JobFile.resolveName(location, StagedOutput.JOB_FILE) : location, false, output);
  }

  /** Returns whether the names state other positions than they have, as in {@code V1,V10,V2}. */
  private static boolean hasUnorderedNumbers(FileHead head) {
    List<String> names =
        head.listIndexes(Column.Role.DATA).stream().map(head.listNames()::get).toList();
    if (!names.stream().allMatch(ColumnNames.NUMBERED::matchesName)) {
      return false;
    }
    List<Integer> numbers =
        names.stream().map(name -> Integer.valueOf(name.replaceAll("\\D", ""))).toList();
    return !numbers.equals(numbers.stream().sorted().toList());
  }

  /** Returns the index of {@code name}, preferably in the same letter case, or -1. */
  private static int findName(List<String> names, String name) {
    return names.indexOf(
        names.contains(name)
            ? name
            : names.stream().filter(name::equalsIgnoreCase).findFirst().orElse(name));
  }

  private static Map<String, String> addColumns(Map<String, String> options, String columns) {
    options.put("columns", columns);
    return options;
  }

  private static List<String> listCoordinateNames(
      @Nullable String input,
      Map<String, String> inputOptions,
      FileHead head,
      ReadOptions options) {
    InputSchema schema = resolveVisibleSchema(input, inputOptions);
    if (schema.head().isEmpty()
        && options.columns().isEmpty()
        && head.header() == FileHead.Header.DECLARED
        && head.listIndexes(Column.Role.DATA).size() > 1) {
      throw createOrderError(head, "this machine sees no rows of the points", options);
    }
    if (!schema.head().hasNames()) {
      return List.of();
    }
    ReadOptions pointOptions = ReadOptions.parse(inputOptions);
    List<String> names =
        pointOptions.listCoordinates(schema.selection()).stream()
            .map(schema.head().listNames()::get)
            .toList();
    List<Integer> indexes = names.stream().map(name -> findName(head.listNames(), name)).toList();
    List<Integer> expectedIndexes =
        options.columns().isEmpty()
            ? indexes.stream().sorted().toList()
            : ColumnSelection.resolveIndexes("--columns", options.columns(), head);
    if (!indexes.equals(expectedIndexes)
        && Set.copyOf(indexes).equals(Set.copyOf(expectedIndexes))) {
      head.checkNamesAreOrdered(options);
      if (!pointOptions.columns().equals(names)) {
        schema.head().checkNamesAreOrdered(pointOptions);
      }
    }
    return names;
  }

  private static StaggerException createOrderError(
      FileHead head, String conflict, ReadOptions options) {
    return head.createError(
        "the columns are %s, but %s; state them in the order of the points' coordinates with %s"
            .formatted(
                head.listNames().stream().limit(20).toList(),
                conflict,
                options.formatOption("columns", "LIST")));
  }
}
