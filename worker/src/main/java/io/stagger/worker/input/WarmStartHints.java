package io.stagger.worker.input;

import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.ListedOutput;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Restricts a warm start whose missing rows cost only time to whole parts of one export. */
final class WarmStartHints {
  private WarmStartHints() {}

  /** Returns one host's {@code input} with {@code exportMillis}, and without truncated parts. */
  static ListedInput describeHint(ListedInput input, long exportMillis) {
    ListedInput.Builder hint = input.toBuilder();
    for (ListedOutput.Builder output : hint.getOutputsBuilderList()) {
      Set<String> missingStems =
          output.getHostsByMissingPartMap().keySet().stream()
              .map(OutputPartEvidence::getStem)
              .collect(Collectors.toSet());
      List<ListedFile> wholeFiles =
          output.getContent().getFilesList().stream()
              .filter(file -> !missingStems.contains(OutputPartEvidence.getStem(file.getName())))
              .toList();
      output.getContentBuilder().clearFiles().addAllFiles(wholeFiles);
    }
    return hint.setExportMillis(input.getFilesCount() > 0 ? exportMillis : 0).build();
  }

  /** Each download is a whole table, so those of several hosts are no shards of one input. */
  static List<ListedInput> removeEarlierDownloads(List<ListedInput> inputs) {
    long latestMillis = inputs.stream().mapToLong(ListedInput::getExportMillis).max().orElse(0);
    return inputs.stream()
        .map(input ->
            input.getExportMillis() == latestMillis
                ? input
                : input.toBuilder()
                    .clearFiles()
                    .clearHead()
                    .clearHostsByCopyDigest()
                    .clearExportMillis()
                    .build())
        .toList();
  }
}
