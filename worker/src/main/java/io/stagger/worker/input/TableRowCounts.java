package io.stagger.worker.input;

import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import io.stagger.formats.output.DeclaredTable;
import io.stagger.worker.input.proto.ListedFile;
import io.stagger.worker.input.proto.ListedInput;
import io.stagger.worker.input.proto.TableDeclaration;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Proves by its row count that a table of an earlier release, which wrote no list of parts, is
 * complete.
 */
final class TableRowCounts {
  private TableRowCounts() {}

  /** Adds the declaration of {@code host} and the row count of each part to its listing. Blocks. */
  static ListedInput addRowCounts(ListedInput own, FileAccess files, String location, String host) {
    try {
      Optional<DeclaredTable> table = DeclaredTable.findTable(files, location);
      if (table.isEmpty()) {
        return own;
      }
      List<ListedInput> sections = new ArrayList<>();
      for (ListedInput listed : InputGenerations.listSections(own)) {
        ListedInput.Builder section = listed.toBuilder();
        for (ListedFile.Builder file : section.getFilesBuilderList()) {
          table
              .get()
              .countRows(files.getFile(file.getName(), file.getSize(), file.getFingerprint()))
              .ifPresent(file::setRowCount);
        }
        sections.add(section.build());
      }
      return InputGenerations.replaceSections(own, sections).toBuilder()
          .putDeclarationsByHost(
              host,
              TableDeclaration.newBuilder()
                  .setRowCount(table.get().rowCount())
                  .setJobChecksum(table.get().jobChecksum())
                  .build())
          .build();
    } catch (IOException e) {
      throw InputFile.createReadError(location, e);
    }
  }

  /** Returns whether the merged {@code input} has all rows of one export on the workers. */
  static boolean hasAllRows(ListedInput input) {
    Set<TableDeclaration> declarations = Set.copyOf(input.getDeclarationsByHostMap().values());
    // A job.json on only one host is a download, which a missing host may have superseded.
    return input.getDeclarationsByHostCount() > 1
        && input.getFilesCount() > 0
        && declarations.size() == 1
        && input.getFilesList().stream().allMatch(ListedFile::hasRowCount)
        && input.getFilesList().stream().mapToLong(ListedFile::getRowCount).sum()
            == declarations.iterator().next().getRowCount();
  }
}
