package io.stagger.formats.location;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.stagger.api.StaggerException;
import io.stagger.formats.file.ByteSource;
import io.stagger.formats.file.InputFile;
import io.stagger.formats.file.SourceInputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Separates the shards of a Hugging Face dataset from the other files in its directory. */
final class HuggingFaceFiles {
  private static final String STATE_NAME = "state.json";
  private static final Set<String> DESCRIPTION_NAMES =
      Set.of("dataset_info.json", "dataset_infos.json", "dataset_dict.json");

  /** The result of a transformation such as {@code map}. Group 1 is its fingerprint. */
  private static final Pattern CACHE_NAME =
      Pattern.compile(".*/cache-(\\p{XDigit}{16})(_\\d+_of_\\d+)?\\.arrow");

  private HuggingFaceFiles() {}

  /**
   * Returns {@code files} below {@code root} without metadata, and without caches that no state
   * lists.
   */
  static List<InputFile> selectShards(String root, List<InputFile> files) throws IOException {
    Map<String, List<String>> arrowNamesByDirectory =
        files.stream()
            .map(InputFile::name)
            .filter(name -> name.endsWith(".arrow"))
            .collect(
                Collectors.groupingBy(
                    HuggingFaceFiles::getDirectory, LinkedHashMap::new, Collectors.toList()));
    Set<String> skippedNames = new HashSet<>();
    for (InputFile file : files) {
      String directory = getDirectory(file.name());
      if (DESCRIPTION_NAMES.contains(file.name().substring(directory.length()))
          && !file.name().equals(root)
          && isOneObject(file)) {
        skippedNames.add(file.name());
      }
      if (file.name().equals(directory + STATE_NAME)
          && arrowNamesByDirectory.containsKey(directory)) {
        readShardNames(file)
            .ifPresent(shardNames -> {
              skippedNames.add(file.name());
              skippedNames.addAll(
                  listCaches(file, shardNames, arrowNamesByDirectory.remove(directory)));
            });
      }
    }
    arrowNamesByDirectory.values().forEach(HuggingFaceFiles::checkOneVersion);
    return files.stream().filter(file -> !skippedNames.contains(file.name())).toList();
  }

  /** Returns the {@code arrowNames} that {@code state} does not list. All must be caches. */
  private static List<String> listCaches(
      InputFile state, Set<String> shardNames, List<String> arrowNames) {
    List<String> unlisted = arrowNames.stream().filter(name -> !shardNames.contains(name)).toList();
    for (String name : unlisted) {
      if (findFingerprint(name).isEmpty()) {
        throw StaggerException.invalidInput(
            "%s does not list %s, which may remain from an earlier dataset; remove it, or select the files with a glob"
                .formatted(state.name(), name));
      }
    }
    return unlisted;
  }

  private static void checkOneVersion(List<String> names) {
    for (String name : names) {
      if (!findFingerprint(name).equals(findFingerprint(names.getFirst()))) {
        throw StaggerException.invalidInput(
            "%s and %s may hold two versions of the same rows, since Hugging Face caches a transformed dataset as cache-*.arrow; select one version with a glob"
                .formatted(names.getFirst(), name));
      }
    }
  }

  private static Optional<String> findFingerprint(String name) {
    return Optional.of(CACHE_NAME.matcher(name))
        .filter(Matcher::matches)
        .map(matcher -> matcher.group(1));
  }

  /** Returns false for JSON Lines with several rows, and for other formats. */
  private static boolean isOneObject(InputFile file) throws IOException {
    try (ByteSource source = file.opener().open();
        JsonParser parser = new JsonFactory().createParser(new SourceInputStream(source))) {
      return parser.nextToken() == JsonToken.START_OBJECT
          && parser.skipChildren().nextToken() == null;
    } catch (JsonProcessingException _) {
      return false;
    }
  }

  /** Returns the locations in {@code _data_files}, or nothing if the file has other content. */
  private static Optional<Set<String>> readShardNames(InputFile state) throws IOException {
    try (ByteSource source = state.opener().open();
        JsonParser parser = new JsonFactory().createParser(new SourceInputStream(source))) {
      parser.nextToken();
      for (String key = parser.nextFieldName(); key != null; key = parser.nextFieldName()) {
        if (parser.nextToken() == JsonToken.START_ARRAY && key.equals("_data_files")) {
          Set<String> names = new HashSet<>();
          while (parser.nextToken() != JsonToken.END_ARRAY) {
            if (parser.hasToken(JsonToken.VALUE_STRING)
                && "filename".equals(parser.currentName())) {
              names.add(getDirectory(state.name()) + parser.getText());
            }
          }
          return Optional.of(names);
        }
        parser.skipChildren();
      }
      return Optional.empty();
    } catch (JsonProcessingException _) {
      // The reader of the file reports its defect.
      return Optional.empty();
    }
  }

  private static String getDirectory(String name) {
    return name.substring(0, name.lastIndexOf('/') + 1);
  }
}
