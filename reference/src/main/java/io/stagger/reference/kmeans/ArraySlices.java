package io.stagger.reference.kmeans;

import static io.stagger.api.StaggerException.invalidInput;

import io.stagger.formats.file.InputFile;
import io.stagger.formats.location.FileAccess;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Lists the files that one machine has of an exported array: the whole array, or slices. */
final class ArraySlices {
  private static final Pattern SLICE_NAME = Pattern.compile("part-([0-9]{1,18})\\.npy");

  record Slice(long firstRow, Path file) {}

  private ArraySlices() {}

  static List<Slice> listSlices(Path resultDirectory, String arrayName) {
    Path wholeFile = resultDirectory.resolve(arrayName + ".npy");
    if (Files.exists(wholeFile)) {
      return List.of(new Slice(0, wholeFile));
    }
    Path directory = resultDirectory.resolve(arrayName);
    return Files.exists(directory)
        ? FileAccess.createUnrestricted().listFiles(directory.toString()).stream()
            .map(ArraySlices::parseSlice)
            .toList()
        : List.of();
  }

  private static Slice parseSlice(InputFile file) {
    Path path = Path.of(file.name());
    Matcher name = SLICE_NAME.matcher(String.valueOf(path.getFileName()));
    if (!name.matches()) {
      throw invalidInput(path + " is not an array slice, whose name is part-<first row>.npy");
    }
    return new Slice(Long.parseLong(name.group(1)), path);
  }
}
