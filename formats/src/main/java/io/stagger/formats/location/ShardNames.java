package io.stagger.formats.location;

import io.stagger.api.StaggerException;
import io.stagger.formats.file.FileFormat;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Beam, TensorFlow and Hugging Face state the shard count in each name: part-00003-of-00800. */
public final class ShardNames {
  /** In a {@code PATH_NOT_VISIBLE} message, tells a client that its files may be only one shard. */
  public static final String MISSING_SHARDS_TEXT = "shards may be missing";

  /** Follows {@link #MISSING_SHARDS_TEXT} if the cause is a host that may return. */
  public static final String ABSENT_HOLDER_TEXT =
      "a machine that is down may have its own files there";

  private static final Pattern INDEX_AND_COUNT =
      Pattern.compile("(?<!\\d)(\\d{1,9})-of-(\\d{1,9})(?!\\d)[^/]*$");

  /** BigQuery numbers its files from 0 with 12 digits and without gaps. */
  private static final Pattern CONSECUTIVE_INDEX =
      Pattern.compile("(?<!\\d)(0{6}\\d{6})(\\.[a-z.]*)?$");

  private record Sequence(String prefix, int shardCount) {}

  private ShardNames() {}

  /**
   * Describes a sequence below the directory {@code location} that has fewer shards than its {@code
   * fileNames} state. A glob or a single file may select any of them.
   */
  static Optional<String> describeMissingShards(String location, List<String> fileNames) {
    String directory = FileAccess.resolveName(location, "").replaceFirst("/*$", "/");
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
    List<String> gaps = new ArrayList<>();
    indexesBySequence.forEach((sequence, indexes) -> {
      if (indexes.size() < sequence.shardCount()) {
        gaps.add(describeSequence(sequence.prefix(), sequence.shardCount(), indexes.size()));
      }
    });
    indexesByPrefix.forEach((prefix, indexes) -> {
      if (indexes.cardinality() < indexes.length()) {
        gaps.add(describeSequence(prefix, indexes.length(), indexes.cardinality()));
      }
    });
    return gaps.stream().findFirst();
  }

  /** Returns whether {@code fileNames} are the shards of one sequence, each exactly once. */
  static boolean isCompleteSequence(List<String> fileNames) {
    Set<Sequence> sequences = new HashSet<>();
    NavigableSet<Integer> indexes = new TreeSet<>();
    for (String name : fileNames) {
      Matcher matcher = INDEX_AND_COUNT.matcher(name);
      if (!matcher.find() || !indexes.add(Integer.valueOf(matcher.group(1)))) {
        return false;
      }
      sequences.add(
          new Sequence(name.substring(0, matcher.start()), Integer.parseInt(matcher.group(2))));
    }
    return sequences.size() == 1
        && sequences.iterator().next().shardCount() == indexes.size()
        && indexes.first() <= 1
        && indexes.last() - indexes.first() + 1 == indexes.size();
  }

  /** Throws if two names differ only in a compression suffix, as {@code gunzip -k} leaves them. */
  public static void checkNoCompressedCopy(List<String> fileNames) {
    Map<String, String> namesByPlainName = new HashMap<>();
    for (String name : fileNames) {
      String plainName =
          FileFormat.hasCompressionSuffix(name) ? name.substring(0, name.lastIndexOf('.')) : name;
      String other = namesByPlainName.put(plainName, name);
      if (other != null && !other.equals(name)) {
        throw StaggerException.invalidInput(
            "%s and %s may hold the same rows; select one with a glob, or rename one to read both"
                .formatted(other, name));
      }
    }
  }

  private static String describeSequence(String prefix, int expectedCount, int actualCount) {
    return "the names of %s* state %d shards, but only %d exist"
        .formatted(prefix, expectedCount, actualCount);
  }
}
