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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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
    List<Path> directories = new ArrayList<>();
    LocationListing listing =
        FileAccess.createUnrestricted().listLocation(location, directories::add);
    for (InputFile file : listing.getFiles()) {
      List<String> hosts = listExportHosts(file.name());
      if (hosts.size() > 1) {
        throw StaggerException.invalidInput(
            "no worker can read %s, and the client may have only its own parts of an output on hosts %s; export the result again, or pass --upload always if the client has every part"
                .formatted(location, hosts));
      }
    }
    if (listing.readManifest().isEmpty()) {
      Map<String, Long> sizesByName = new HashMap<>(listing.getAliasSizes());
      listing.getFiles().forEach(file -> sizesByName.put(file.name(), file.size()));
      var parts = new OutputParts(Path.of(listing.getRoot()), listing.getGlob(), sizesByName);
      directories.forEach(directory -> checkNoMissingParts(parts, directory));
    }
  }

  private static void checkNoMissingParts(OutputParts parts, Path directory) {
    if (Files.exists(directory.resolve(InputManifest.FILE_NAME))) {
      return;
    }
    try {
      var hostsByPart =
          parts
              .compareDirectory(directory, OutputParts.resolveDirectory(directory))
              .hostsByMissingPart();
      if (!hostsByPart.isEmpty()) {
        throw StaggerException.invalidInput(
            "%s lacks %d of the parts in the %s of its output, such as %s, or has them truncated; copy them there, or pass --upload always to run without them"
                .formatted(
                    directory, hostsByPart.size(), OutputParts.FILE_NAME, hostsByPart.firstKey()));
      }
    } catch (IOException e) {
      throw InputFile.createReadError(directory.toString(), e);
    }
  }

  private static List<String> listExportHosts(String fileName) {
    try {
      Path file = Path.of(fileName).toAbsolutePath();
      Path part =
          Files.isSymbolicLink(file)
              ? file.toRealPath()
              : OutputParts.resolveDirectory(file.resolveSibling("")).resolve(file.getFileName());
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
