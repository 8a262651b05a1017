package io.stagger.cli.job;

import io.stagger.api.StaggerException;
import io.stagger.client.FoundOutput;
import io.stagger.formats.Column;
import io.stagger.formats.ColumnNames;
import io.stagger.formats.ColumnSelection;
import io.stagger.formats.FileHead;
import io.stagger.formats.InputSchema;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.ExportTimes;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.StagedOutput;
import io.stagger.formats.point.PointMatrix;
import io.stagger.formats.point.PointReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the value of {@code --init}. */
public final class InitialCentroids {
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
    return readFiles(listFiles(location), input, inputOptions, sideOptions);
  }

  static PointMatrix readFiles(
      List<InputFile> files,
      @Nullable String input,
      Map<String, String> inputOptions,
      SideInputOptions sideOptions) {
    ReadOptions options =
        ReadOptions.parseSideInput("init", sideOptions.getOptions("init"), inputOptions);
    FileHead head = FileHead.selectFirst(files, file -> PointReader.readHead(file, options));
    if (head.hasNames()) {
      List<String> names = listCoordinateNames(input, inputOptions, head, options);
      List<Integer> selection = names.stream().map(name -> findColumn(head, name)).toList();
      List<Integer> stated = ColumnSelection.resolveIndexes("--columns", options.columns(), head);
      if (!names.isEmpty()
          && (stated.isEmpty() || Set.copyOf(stated).equals(Set.copyOf(selection)))
          && !selection.contains(-1)
          && Set.copyOf(selection).size() == names.size()) {
        return PointMatrix.read(
            files,
            ReadOptions.parseSideInput(
                "init", addColumns(sideOptions, head.formatSelection(selection)), inputOptions));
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
    return PointMatrix.read(files, options);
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
  private static int findColumn(FileHead head, String name) {
    List<String> names = head.listNames();
    return names.indexOf(
        names.contains(name)
            ? name
            : names.stream().filter(name::equalsIgnoreCase).findFirst().orElse(name));
  }

  private static Map<String, String> addColumns(SideInputOptions sideOptions, String columns) {
    Map<String, String> options = sideOptions.getOptions("init");
    options.put("columns", columns);
    return options;
  }

  private static List<String> listCoordinateNames(
      @Nullable String input,
      Map<String, String> inputOptions,
      FileHead head,
      ReadOptions options) {
    FileAccess files = FileAccess.createUnrestricted();
    InputSchema schema =
        PointReader.resolveSchema(
            input != null && files.isVisible(input) ? files.listFiles(input) : List.of(),
            ReadOptions.parse(inputOptions));
    if (schema.head().isEmpty()
        && options.columns().isEmpty()
        && head.header() == FileHead.Header.DECLARED
        && head.listIndexes(Column.Role.DATA).size() > 1) {
      throw createOrderError(head, "this machine cannot read those of the points", options);
    }
    if (!schema.head().hasNames()) {
      return List.of();
    }
    ReadOptions pointOptions = ReadOptions.parse(inputOptions);
    List<String> names =
        pointOptions.listCoordinates(schema.selection()).stream()
            .map(schema.head().listNames()::get)
            .toList();
    List<Integer> indexes = names.stream().map(name -> findColumn(head, name)).toList();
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

  /** Takes an output on the workers from them, unless this machine has the latest export. */
  static List<InputFile> listCurrentFiles(String location, OutputFinder finder) throws IOException {
    StagedOutput.restoreLocalOutput(location);
    if (FileAccess.isS3Location(location)) {
      return listFiles(location);
    }
    FileAccess files = FileAccess.createUnrestricted();
    boolean isGlob = !new File(location).exists();
    if (!files.isVisible(location)
        || WarmStarts.isEmptyDirectory(location)
        || (isInOutput(location) && (!isGlob || files.listFiles(location).isEmpty()))) {
      return listLatestExport(location, finder);
    }
    // A glob, a parent directory or a directory of links may reach the files of any output.
    List<InputFile> current = new ArrayList<>();
    for (InputFile file : listFiles(location)) {
      current.addAll(
          isInOutput(file.name()) ? listLatestExport(file.name(), finder) : List.of(file));
    }
    return current;
  }

  private static boolean isInOutput(String location) throws IOException {
    return OutputGenerations.findEnclosingOutput(location).isPresent()
        || ExportTimes.readSubmitMillis(FileAccess.createUnrestricted(), location) != 0;
  }

  private static List<InputFile> listLatestExport(String location, OutputFinder finder)
      throws IOException {
    Optional<Path> output = OutputGenerations.findEnclosingOutput(location);
    long exportMillis = ExportTimes.readSubmitMillis(FileAccess.createUnrestricted(), location);
    FoundOutput found = findLatestExport(location, finder).orElse(null);
    if (found == null) {
      return listFiles(location);
    }
    boolean hasCentroids = hasOwnCentroids(new File(location));
    OutputGenerations.Generation own =
        output.isPresent() && hasCentroids
            ? OutputGenerations.findGeneration(output.get()).orElse(null)
            : null;
    if (own == null || found.generation() == 0) {
      // A download has no generation, so the leader's clock orders it.
      if (hasCentroids && exportMillis >= found.exportMillis()) {
        return listFiles(location);
      }
    } else if (own.number() >= found.generation()) {
      // A machine whose workers are down keeps an export that the others have rolled back.
      if (own.number() > found.generation() && !own.isCopy() && !own.hosts().isEmpty()) {
        throw StaggerException.invalidInput(
            "%s has a higher _GENERATION on this machine than on the workers that are up, and may be from a failed export; start this machine's workers, or pass a copy of the centroids"
                .formatted(location));
      }
      return listFiles(location);
    }
    if (found.centroidFiles().isEmpty()) {
      throw StaggerException.invalidInput(
          "%s is in an output on the workers, but no worker that is up has its centroids; start the workers that are down, or pass other centroids"
              .formatted(location));
    }
    return found.centroidFiles();
  }

  /** The other machines may lack a link in {@code location}, or have another target for it. */
  private static Optional<FoundOutput> findLatestExport(String location, OutputFinder finder)
      throws IOException {
    Optional<FoundOutput> named = finder.findOutput(List.of(location), true);
    Path path = Path.of(location);
    Path realPath = FileAccess.resolveRealPath(location);
    if (!Files.exists(path) || realPath.equals(path.toAbsolutePath().normalize())) {
      return named;
    }
    Optional<FoundOutput> resolved = finder.findOutput(List.of(realPath.toString()), true);
    return Stream.concat(named.stream(), resolved.stream())
        .reduce((first, second) -> isLaterExport(second, first) ? second : first);
  }

  private static boolean isLaterExport(FoundOutput output, FoundOutput other) {
    int order =
        output.generation() == 0 || other.generation() == 0
            ? Long.compare(output.exportMillis(), other.exportMillis())
            : Long.compare(output.generation(), other.generation());
    return order > 0 || (order == 0 && other.centroidFiles().isEmpty());
  }

  /** An output of an earlier release has the directory {@code centroids} on one machine. */
  private static boolean hasOwnCentroids(File location) {
    if (new File(location, "centroids.npy").isFile()) {
      return true;
    }
    File array = new File(location, "centroids");
    String[] names = (array.isDirectory() ? array : location).list();
    return names == null
        ? location.isFile()
        : Stream.of(names).anyMatch(name -> name.matches("(centroids|part-.*)\\.npy"));
  }

  private static List<InputFile> listFiles(String initLocation) {
    FileAccess files = FileAccess.createUnrestricted();
    String location = StagedOutput.recoverOutput(files, initLocation);
    if (JobFile.findJob(location).isEmpty()) {
      return files.listCompleteInput(location);
    }
    return files.listFiles(StagedOutput.resolveCentroids(files, location));
  }
}
