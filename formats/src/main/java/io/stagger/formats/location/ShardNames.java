package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Beam, TensorFlow and Hugging Face state the shard count in each name: part-00003-of-00800. */
public final class ShardNames {
  private static final Pattern INDEX_AND_COUNT =
      Pattern.compile("(?<!\\d)(\\d{1,9})-of-(\\d{1,9})(?!\\d)[^/]*$");

  /** BigQuery numbers its files from 0 with 12 digits and without gaps. */
  private static final Pattern CONSECUTIVE_INDEX =
      Pattern.compile("(?<!\\d)(0{6}\\d{6})(\\.[a-z.]*)?$");

  private record Sequence(String prefix, int shardCount) {}

  private ShardNames() {}

  /**
   * Throws if the directory {@code location} has fewer shards than its {@code fileNames} state. A
   * glob or a single file may select any of them.
   */
  public static void checkNoMissingShard(String location, List<String> fileNames) {
    String directory = location.replaceFirst("/*$", "/");
    Map<Sequence, Set<Integer>> indexesBySequence = new LinkedHashMap<>();
    Map<String, BitSet> indexesByPrefix = new LinkedHashMap<>();
    for (String name : fileNames) {
      Matcher index = CONSECUTIVE_INDEX.matcher(name);
      if (name.startsWith(directory) && name.contains("000000") && index.find()) {
        indexesByPrefix
            .computeIfAbsent(name.substring(0, index.start()), _ -> new BitSet())
            .set(Integer.parseInt(index.group(1)));
      }
      Matcher matcher = INDEX_AND_COUNT.matcher(name);
      if (name.startsWith(directory) && name.contains("-of-") && matcher.find()) {
        var sequence =
            new Sequence(name.substring(0, matcher.start()), Integer.parseInt(matcher.group(2)));
        indexesBySequence
            .computeIfAbsent(sequence, _ -> new HashSet<>())
            .add(Integer.valueOf(matcher.group(1)));
      }
    }
    indexesBySequence.forEach((sequence, indexes) ->
        checkShardCount(sequence.prefix(), sequence.shardCount(), indexes.size()));
    indexesByPrefix.forEach(
        (prefix, indexes) -> checkShardCount(prefix, indexes.length(), indexes.cardinality()));
  }

  private static void checkShardCount(String prefix, int expectedCount, int actualCount) {
    if (actualCount < expectedCount) {
      throw StaggerException.invalidInput(
          "the names of %s* state %d shards, but only %d exist; restore the others, or select the existing ones with a glob"
              .formatted(prefix, expectedCount, actualCount));
    }
  }
}
