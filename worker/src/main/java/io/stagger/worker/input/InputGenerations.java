package io.stagger.worker.input;

import com.google.protobuf.ByteString;
import io.stagger.api.StaggerException;
import io.stagger.formats.output.OutputParts;
import io.stagger.transport.proto.ImportedOutput;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.ListedOutput;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Restricts each output on the workers that an input reaches to the hosts with its highest
 * generation. Until the root knows those, a listing has separate <em>sections</em>: the files
 * outside all outputs, and the content of each output.
 */
final class InputGenerations {
  private InputGenerations() {}

  static List<ListedInput> listSections(ListedInput input) {
    return Stream.concat(
            Stream.of(input.toBuilder().clearOutputs().build()),
            input.getOutputsList().stream().map(ListedOutput::getContent))
        .toList();
  }

  /** {@code sections} have the order of {@link #listSections}. */
  static ListedInput replaceSections(ListedInput input, List<ListedInput> sections) {
    ListedInput.Builder replaced = sections.getFirst().toBuilder();
    for (int index = 0; index < input.getOutputsCount(); index++) {
      replaced.addOutputs(input.getOutputs(index).toBuilder().setContent(sections.get(index + 1)));
    }
    return replaced.build();
  }

  /** Merges the outputs of {@code inputs} by name, without the content of a lower generation. */
  static List<ListedOutput> mergeOutputs(
      List<ListedInput> inputs, Function<List<ListedInput>, ListedInput> contentMerger) {
    return inputs.stream()
        .flatMap(input -> input.getOutputsList().stream())
        .collect(Collectors.groupingBy(ListedOutput::getName, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .map(outputs -> selectHighestGeneration(outputs, contentMerger))
        .toList();
  }

  private static ListedOutput selectHighestGeneration(
      List<ListedOutput> outputs, Function<List<ListedInput>, ListedInput> contentMerger) {
    long highest = outputs.stream().mapToLong(ListedOutput::getGeneration).max().orElseThrow();
    ListedOutput.Builder merged =
        ListedOutput.newBuilder()
            .setName(outputs.getFirst().getName())
            .setContainsLocation(outputs.getFirst().getContainsLocation())
            .setGeneration(highest)
            .setIsCopy(true);
    List<ListedInput> contents = new ArrayList<>();
    Map<String, ByteString> hostsByTable = new HashMap<>();
    Set<String> realPaths = new TreeSet<>();
    for (ListedOutput output : outputs) {
      realPaths.addAll(output.getRealPathsList());
      merged
          .addAllStaleHosts(output.getStaleHostsList())
          .setIsSelected(merged.getIsSelected() || output.getIsSelected());
      if (output.getGeneration() < highest) {
        merged.addAllStaleHosts(output.getHostsList());
        continue;
      }
      merged
          .setExportHosts(output.getExportHosts())
          .addAllHosts(output.getHostsList())
          .putAllHostsByMissingPart(output.getHostsByMissingPartMap())
          .addAllFoundParts(output.getFoundPartsList())
          .setIsCopy(merged.getIsCopy() && output.getIsCopy());
      output
          .getHostsByTableMap()
          .forEach((table, hostSet) -> hostsByTable.merge(table, hostSet, Hosts::mergeSets));
      contents.add(output.getContent());
    }
    Set<String> foundParts = new TreeSet<>(merged.getFoundPartsList());
    foundParts.forEach(merged::removeHostsByMissingPart);
    return merged
        .clearFoundParts()
        .addAllFoundParts(foundParts)
        .addAllRealPaths(realPaths)
        .putAllHostsByTable(hostsByTable)
        .setContent(contentMerger.apply(contents))
        .build();
  }

  /**
   * Returns the outputs of the merged {@code input} of all hosts without their content, and with
   * the fields that {@link #checkWhole} needs.
   */
  static List<ListedOutput> summarizeOutputs(ListedInput input, Hosts hosts) {
    List<ListedOutput> summaries = new ArrayList<>();
    for (ListedOutput output : input.getOutputsList()) {
      ListedOutput.Builder summary =
          output.toBuilder()
              .clearContent()
              .clearFoundParts()
              .setHasFilesWithoutGeneration(hasFilesWithoutGeneration(input, output));
      // A manifest states which parts the user wants.
      if (input.getManifestChecksumsCount() > 0
          || output.getContent().getManifestChecksumsCount() > 0
          || output.getContent().getNestedManifestsCount() > 0) {
        summary.clearHostsByMissingPart();
      } else if (!output.getIsCopy()) {
        streamOriginals(input, output.getGeneration())
            .forEach(other -> other.getFoundPartsList().forEach(summary::removeHostsByMissingPart));
      }
      if (output.getContainsLocation()) {
        summary.putMissingHostsByTable(
            "", formatMissingHosts(input, output, hosts, ListedOutput::getHostsList));
      }
      for (String table : output.getHostsByTableMap().keySet()) {
        Function<ListedOutput, List<String>> holderLister =
            other ->
                hosts.listNames(
                    Hosts.decodeSet(other.getHostsByTableOrDefault(table, ByteString.EMPTY)));
        summary.putMissingHostsByTable(
            table, formatMissingHosts(input, output, hosts, holderLister));
      }
      summaries.add(summary.build());
    }
    return summaries;
  }

  /** Removes the files without a generation at the path of parts, unless there is a manifest. */
  static ListedInput removeShadowedFiles(ListedInput input) {
    for (ListedInput section : listSections(input)) {
      if (section.getManifestChecksumsCount() > 0 || section.getNestedManifestsCount() > 0) {
        return input;
      }
    }
    List<ListedFile> files = new ArrayList<>(input.getFilesList());
    for (ListedOutput output : input.getOutputsList()) {
      if (output.getContent().getFilesCount() > 0) {
        files.removeIf(file -> file.getName().startsWith(getNamePrefix(output)));
      }
    }
    return input.toBuilder().clearFiles().addAllFiles(files).build();
  }

  private static String getNamePrefix(ListedOutput output) {
    return output.getContainsLocation() ? "" : output.getName() + "/";
  }

  /** A file with the name of a part does not count, because the merge compares the two. */
  private static boolean hasFilesWithoutGeneration(ListedInput input, ListedOutput output) {
    String prefix = getNamePrefix(output);
    Set<String> partNames =
        output.getContent().getFilesList().stream()
            .map(ListedFile::getName)
            .collect(Collectors.toSet());
    return input.getFilesList().stream()
        .map(ListedFile::getName)
        .anyMatch(name -> name.startsWith(prefix) && !partNames.contains(name));
  }

  /** A link that only some hosts have can give the same output another name there. */
  private static Stream<ListedOutput> streamOriginals(ListedInput input, long generation) {
    return input.getOutputsList().stream()
        .filter(output -> output.getGeneration() == generation && !output.getIsCopy());
  }

  /** Returns a line for each host of the export that {@code holderLister} does not return. */
  private static String formatMissingHosts(
      ListedInput input,
      ListedOutput output,
      Hosts hosts,
      Function<ListedOutput, List<String>> holderLister) {
    // A copy may have gathered the parts on other hosts than those of the export.
    if (output.getIsCopy()) {
      return "";
    }
    Set<String> holders =
        streamOriginals(input, output.getGeneration())
            .flatMap(other -> holderLister.apply(other).stream())
            .collect(Collectors.toSet());
    Set<String> missingHosts = new TreeSet<>(output.getExportHosts().lines().toList());
    // With a holder for each host of the export, an unknown name is that of a renamed host.
    if (holders.size() >= missingHosts.size()) {
      missingHosts.retainAll(hosts.listAllNames());
    }
    missingHosts.removeAll(holders);
    return String.join("\n", missingHosts);
  }

  /** Returns what the leader compares with its catalog before it commits the listing. */
  static List<ImportedOutput> listImportedOutputs(String location, ListedInput input) {
    List<ImportedOutput> imported =
        input.getOutputsList().stream()
            .filter(ListedOutput::getIsSelected)
            .map(output ->
                describePaths(output.getName(), output.getRealPathsList())
                    .setGeneration(output.getGeneration())
                    .setIsCopy(output.getIsCopy())
                    .build())
            .toList();
    return imported.isEmpty()
        ? List.of(describePaths(location, List.of(input.getRealRoot())).build())
        : imported;
  }

  /** The leader cannot resolve a ".." in {@code name}, which may follow a link. */
  private static ImportedOutput.Builder describePaths(String name, List<String> realPaths) {
    ImportedOutput.Builder imported = ImportedOutput.newBuilder().addAllPaths(realPaths);
    return (name + "/").contains("/../") ? imported : imported.addPaths(name);
  }

  /**
   * Throws if a lower generation was discarded, and the highest one may lack parts.
   *
   * @param exemptHosts hosts that the job waits for
   */
  static void checkStaleHosts(String location, ListedInput input, Collection<String> exemptHosts) {
    for (ListedOutput output : input.getOutputsList()) {
      if (output.getIsSelected()
          && output.getStaleHostsCount() > 0
          && !isWhole(output, exemptHosts)) {
        throw StaggerException.invalidInput(
            "%s, and hosts %s have a lower _GENERATION than %d, which may lack parts; wait for a running export, or export the result again"
                .formatted(
                    describeOutput(location, output),
                    new TreeSet<>(output.getStaleHostsList()),
                    output.getGeneration()));
      }
    }
  }

  /** Throws unless each output has its parts from every host of its export, and no other files. */
  static void checkWhole(String location, ListedInput input) {
    for (ListedOutput output : input.getOutputsList()) {
      String subject = describeOutput(location, output);
      if (output.getIsSelected() && output.getHasFilesWithoutGeneration()) {
        throw StaggerException.invalidInput(
            "%s, and a host has other files at that path without a _GENERATION, such as a downloaded result; delete one of the two, export the result again, or list all files in a _MANIFEST"
                .formatted(subject));
      }
      new TreeMap<>(output.getMissingHostsByTableMap())
          .forEach((table, lines) -> {
            List<String> missingHosts = lines.lines().toList();
            if (!missingHosts.isEmpty()) {
              throw StaggerException.invalidInput(
                  "%s, whose %s does not exist on hosts %s of its _GENERATION_HOSTS; wait for a running export, export the result again, list all files in a _MANIFEST, or pass --file-count"
                      .formatted(
                          subject,
                          table.isEmpty() ? "_GENERATION" : "table " + table,
                          missingHosts));
            }
          });
    }
  }

  /** Throws if a selected part is missing. */
  static void checkParts(String location, ListedInput input) {
    for (ListedOutput output : input.getOutputsList()) {
      var hostsByPart = new TreeMap<>(output.getHostsByMissingPartMap());
      if (!hostsByPart.isEmpty()) {
        throw StaggerException.invalidInput(
            "%s, which lacks %d of the parts in its %s, such as %s, or has them truncated; restore them, export the result again, list all files in a _MANIFEST, or pass --file-count"
                .formatted(
                    describeOutput(location, output),
                    hostsByPart.size(),
                    OutputParts.FILE_NAME,
                    hostsByPart.firstKey()));
      }
    }
  }

  private static String describeOutput(String location, ListedOutput output) {
    return output.getContainsLocation()
        ? location + " is in an output on the workers"
        : "%s includes the output %s on the workers".formatted(location, output.getName());
  }

  /** Lists the hosts that lack the location, apart from those that never had a part of it. */
  static List<String> listMissingHosts(ListedInput input) {
    for (ListedOutput output : input.getOutputsList()) {
      if (output.getContainsLocation() && isWhole(output, List.of())) {
        Set<String> exportHosts = output.getExportHosts().lines().collect(Collectors.toSet());
        return input.getMissingHostsList().stream().filter(exportHosts::contains).toList();
      }
    }
    return input.getMissingHostsList();
  }

  private static boolean isWhole(ListedOutput output, Collection<String> exemptHosts) {
    Set<String> knownHosts = new HashSet<>(output.getHostsList());
    knownHosts.addAll(exemptHosts);
    return !output.getExportHosts().isEmpty()
        && output.getExportHosts().lines().allMatch(knownHosts::contains);
  }
}
