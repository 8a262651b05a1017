package io.stagger.worker.input;

import static io.stagger.formats.output.OutputGenerations.PART_DEPTH;

import com.google.protobuf.ByteString;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.OutputGenerations;
import io.stagger.formats.output.OutputGenerations.Generation;
import io.stagger.formats.output.OutputParts;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.ListedOutput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** Finds the outputs on the workers that one listing of a local location reaches. Blocks. */
final class HostOutputs {
  private record Output(Path realPath, Generation generation) {}

  private final String location;
  private final ByteString hostSet;
  private final String host;
  private final Map<Path, Optional<Generation>> generationsByRealPath = new HashMap<>();

  /** The real path of each listed directory. The first is the root of the listing. */
  private final NavigableMap<Path, Path> realDirectories = new TreeMap<>();

  private final Map<Output, ListedOutput.Builder> listedOutputs = new LinkedHashMap<>();
  private final Optional<Output> enclosingOutput;

  /** {@code location} need not exist, and may end in a glob. */
  HostOutputs(String location, Hosts hosts, int worker) throws IOException {
    this.location = location;
    hostSet = hosts.getHostSet(worker);
    host = hosts.getFirstName(hostSet);
    enclosingOutput = findOutput(FileAccess.resolveRealPath(location), PART_DEPTH);
  }

  /** Reads the generation of {@code directory}. Call it before the directory is listed. */
  void visitDirectory(Path directory) {
    try {
      Path realPath = OutputParts.resolveDirectory(directory);
      realDirectories.put(directory, realPath);
      findOutput(realPath, PART_DEPTH - 1);
    } catch (IOException e) {
      throw InputFile.createReadError(directory.toString(), e);
    }
  }

  /** Returns whether every directory still has the generation that was first read. */
  boolean areUnchanged() throws IOException {
    for (var entry : generationsByRealPath.entrySet()) {
      if (!entry.getValue().equals(OutputGenerations.findGeneration(entry.getKey()))) {
        return false;
      }
    }
    return true;
  }

  /** Moves all that {@code input} has from an output to the section of that output. */
  ListedInput divideInput(ListedInput input) throws IOException {
    ListedInput rootSection =
        input.toBuilder().clearFiles().clearNestedManifests().clearAliasSizes().build();
    ListedInput emptySection =
        rootSection.toBuilder()
            .clearManifest()
            .clearManifestHost()
            .clearManifestChecksums()
            .build();
    ListedInput.Builder divided = rootSection.toBuilder();
    if (enclosingOutput.isPresent()) {
      ListedOutput.Builder output =
          addOutput(enclosingOutput.get(), location, ListedInput.getDefaultInstance())
              .setContainsLocation(true);
      if (input.getVisible()) {
        output.setContent(rootSection);
        divided = emptySection.toBuilder();
      }
    }
    addListedDirectories(input, emptySection);
    for (ListedFile file : input.getFilesList()) {
      findSection(file.getName(), emptySection).orElse(divided).addFiles(file);
    }
    for (var manifest : input.getNestedManifestsMap().entrySet()) {
      findSection(manifest.getKey(), emptySection)
          .orElse(divided)
          .putNestedManifests(manifest.getKey(), manifest.getValue());
    }
    for (var alias : input.getAliasSizesMap().entrySet()) {
      findSection(alias.getKey(), emptySection)
          .orElse(divided)
          .putAliasSizes(alias.getKey(), alias.getValue());
    }
    for (ListedOutput.Builder output : listedOutputs.values()) {
      divided.addOutputs(
          output.setIsSelected(
              output.getContainsLocation()
                  || output.getHostsByTableCount() > 0
                  || output.getContent().getFilesCount() > 0));
    }
    return divided.build();
  }

  /**
   * Names each output by its path below the root, or else by the first link to it. Real paths may
   * differ between hosts.
   */
  private void addListedDirectories(ListedInput input, ListedInput emptySection)
      throws IOException {
    Map.Entry<Path, Path> root = realDirectories.firstEntry();
    if (root == null || generationsByRealPath.values().stream().allMatch(Optional::isEmpty)) {
      return;
    }
    Map<String, Long> sizesByName = new HashMap<>(input.getAliasSizesMap());
    input.getFilesList().forEach(file -> sizesByName.put(file.getName(), file.getSize()));
    var parts = new OutputParts(root.getKey(), input.getGlob(), sizesByName);
    for (Map.Entry<Path, Path> directory : realDirectories.entrySet()) {
      Path target = resolveTablePath(directory.getKey(), directory.getValue());
      Optional<Output> output = findOutput(target, PART_DEPTH - 1);
      if (output.isPresent()) {
        Path realPath = output.get().realPath();
        Path name =
            realPath.startsWith(root.getValue())
                ? root.getKey().resolve(root.getValue().relativize(realPath))
                : directory.getKey();
        ListedOutput.Builder listed = addOutput(output.get(), name.toString(), emptySection);
        String table = realPath.relativize(target).toString();
        // A host without the root is among ListedInput.missing_hosts.
        if (!table.isEmpty() && !directory.equals(root)) {
          listed.putHostsByTable(table, hostSet);
        }
        var comparison = parts.compareDirectory(directory.getKey(), target);
        listed.putAllHostsByMissingPart(comparison.hostsByMissingPart());
        listed.addAllFoundParts(comparison.foundParts());
        listed.getFoundPartsList().forEach(listed::removeHostsByMissingPart);
      }
    }
  }

  /** A table that is a link on some hosts keeps its name in the output. */
  private Path resolveTablePath(Path directory, Path realPath) throws IOException {
    Path parent = directory.getParent() == null ? null : realDirectories.get(directory.getParent());
    return parent != null && findOutput(parent, 0).isPresent()
        ? parent.resolve(directory.getFileName())
        : realPath;
  }

  private Optional<ListedInput.Builder> findSection(String fileName, ListedInput emptySection)
      throws IOException {
    Path file = Path.of(fileName);
    Path directory = realDirectories.get(file.resolveSibling(""));
    Optional<Output> output =
        directory == null ? enclosingOutput : findOutput(directory, PART_DEPTH - 1);
    if (output.isEmpty() && Files.isSymbolicLink(file) && Files.isRegularFile(file)) {
      output = findOutput(file.toRealPath().resolveSibling(""), PART_DEPTH - 1);
    }
    return output
        .or(() -> enclosingOutput)
        .map(found ->
            addOutput(found, found.realPath().toString(), emptySection).getContentBuilder());
  }

  /** Returns the earlier entry of {@code output}, if it has one. */
  private ListedOutput.Builder addOutput(Output output, String name, ListedInput emptySection) {
    return listedOutputs.computeIfAbsent(
        output,
        _ ->
            ListedOutput.newBuilder()
                .setName(name)
                .setGeneration(output.generation().number())
                .setExportHosts(String.join("\n", output.generation().hosts()))
                .setIsCopy(output.generation().isCopy())
                .addHosts(host)
                .addRealPaths(output.realPath().toString())
                .setContent(emptySection));
  }

  /** Searches {@code realPath} and its {@code maxDepth} nearest ancestors. */
  private Optional<Output> findOutput(Path realPath, int maxDepth) throws IOException {
    Optional<Generation> generation = generationsByRealPath.get(realPath);
    if (generation == null) {
      generation = OutputGenerations.findGeneration(realPath);
      generationsByRealPath.put(realPath, generation);
    }
    Path parent = realPath.getParent();
    return generation.isPresent() || maxDepth == 0 || parent == null
        ? generation.map(found -> new Output(realPath, found))
        : findOutput(parent, maxDepth - 1);
  }
}
