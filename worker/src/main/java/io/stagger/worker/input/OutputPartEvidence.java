package io.stagger.worker.input;

import io.stagger.formats.file.Compression;
import io.stagger.formats.output.OutputParts;
import io.stagger.formats.store.StagingArea;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.ListedOutput;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares the files of an input with the {@link OutputParts} of its outputs on the workers. Each
 * {@code input} is merged from all hosts, and its outputs still have their content.
 */
final class OutputPartEvidence {
  private OutputPartEvidence() {}

  /**
   * Returns whether {@code files} are exactly the selected parts of the output that contains the
   * location. A glob above an output proves nothing: an absent host may have another one.
   */
  static boolean matchesParts(String location, ListedInput input, List<ListedFile> files) {
    if (input.getOutputsCount() != 1 || files.isEmpty()) {
      return false;
    }
    ListedOutput output = input.getOutputs(0);
    // A table may be linked under another name, so only the parts' own names are compared.
    Map<String, Integer> countsByStem = new HashMap<>();
    output.getFoundPartsList().forEach(part -> countsByStem.merge(getStem(part), 1, Integer::sum));
    for (ListedFile file : files) {
      if (!hasPartName(file) || countsByStem.merge(getStem(file.getName()), -1, Integer::sum) < 0) {
        return false;
      }
    }
    // A table that was moved out of its output and linked back gives the output its own name.
    Path root = Path.of(InputCompleteness.removeGlob(location, input));
    return (output.getContainsLocation() || root.toString().equals(output.getName()))
        && output.getHostsByMissingPartCount() == 0;
  }

  /** Returns the name of a file that is listed, although its part counts as missing. */
  static Optional<String> findTruncatedPart(ListedInput input) {
    return input.getOutputsList().stream()
        .flatMap(output -> {
          Set<String> missingParts = output.getHostsByMissingPartMap().keySet();
          Set<String> foundStems =
              output.getFoundPartsList().stream()
                  .map(OutputPartEvidence::getStem)
                  .collect(Collectors.toSet());
          Set<String> missingStems =
              missingParts.stream()
                  .map(OutputPartEvidence::getStem)
                  .filter(stem -> !foundStems.contains(stem))
                  .collect(Collectors.toSet());
          return output.getContent().getFilesList().stream()
              .filter(file -> hasPartName(file) && missingStems.contains(getStem(file.getName())));
        })
        .map(ListedFile::getName)
        .findFirst();
  }

  static String getStem(String name) {
    return String.valueOf(OutputParts.removeExtensions(Path.of(name)).getFileName());
  }

  private static boolean hasPartName(ListedFile file) {
    Path name = Path.of(Compression.removeSuffix(file.getName())).getFileName();
    return StagingArea.PART_NAME.matcher("table/" + name).matches();
  }
}
