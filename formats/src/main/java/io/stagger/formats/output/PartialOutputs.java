package io.stagger.formats.output;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.location.InputManifest;
import io.stagger.formats.location.LocationListing;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.formats.store.StagingArea;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps a client from uploading its machine's parts of an output on the workers as a table. */
public final class PartialOutputs {
  private PartialOutputs() {}

  /**
   * Throws if the directory or glob {@code location} has a part that an export on several hosts has
   * published here. A copy passes if it has gathered all parts that the location selects.
   */
  public static void checkNoPartialOutput(String location) {
    if (FileAccess.isS3Location(location) || Files.isRegularFile(Path.of(location))) {
      return;
    }
    LocationListing listing = FileAccess.createUnrestricted().listLocation(location);
    for (InputFile file : listing.getFiles()) {
      List<String> hosts = listExportHosts(file.name());
      if (hosts.size() > 1) {
        throw StaggerException.invalidInput(
            "no worker can read %s, and the client may have only its own parts of an output on hosts %s; export the result again, or pass --upload always if the client has every part"
                .formatted(location, hosts));
      }
    }
    Stream.concat(
            listing.getFiles().stream().map(InputFile::name),
            listing.getAliasSizes().keySet().stream())
        .map(Path::of)
        .collect(Collectors.groupingBy(file -> file.resolveSibling("")))
        .forEach((table, files) -> checkNoMissingParts(listing, table, files));
  }

  private static void checkNoMissingParts(LocationListing listing, Path table, List<Path> files) {
    if (listing.readManifest().isPresent()
        || Files.exists(table.resolve(InputManifest.FILE_NAME))) {
      return;
    }
    try {
      Path realTable = table.toRealPath();
      Path listedTable = Path.of(listing.getRoot()).relativize(table);
      var missingParts =
          new TreeSet<>(
              OutputParts.readSelectedParts(realTable, listedTable, listing.getGlob()).keySet());
      files.forEach(file -> missingParts.remove(OutputParts.formatPartId(realTable, file)));
      if (!missingParts.isEmpty()) {
        throw StaggerException.invalidInput(
            "%s lacks %d of the parts in the %s of its output, such as %s; copy them there, or pass --upload always to run without them"
                .formatted(
                    table, missingParts.size(), OutputParts.FILE_NAME, missingParts.first()));
      }
    } catch (IOException e) {
      throw InputFile.createReadError(table.toString(), e);
    }
  }

  private static List<String> listExportHosts(String fileName) {
    try {
      Path part = Path.of(fileName).toRealPath();
      Path output = part.resolve("../..").normalize();
      if (!StagingArea.PART_NAME.matcher(output.relativize(part).toString()).matches()) {
        return List.of();
      }
      return OutputGenerations.findGeneration(output)
          .filter(generation -> !generation.isCopy())
          .map(Generation::hosts)
          .orElse(List.of());
    } catch (IOException e) {
      throw InputFile.createReadError(fileName, e);
    }
  }
}
