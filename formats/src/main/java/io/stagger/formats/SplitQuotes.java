package io.stagger.formats;

import io.stagger.api.StaggerException;
import java.nio.LongBuffer;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.LongStream;

/**
 * Finds a quoted field that spans splits, from the {@link QuoteSummary} of each split of an input.
 */
public final class SplitQuotes {
  /** By the file's index and the split's start. */
  private final SortedMap<Integer, SortedMap<Long, QuoteSummary>> summaries = new TreeMap<>();

  public void addSplit(int fileIndex, long start, QuoteSummary summary) {
    if (!summary.equals(QuoteSummary.EMPTY)) {
      summaries.computeIfAbsent(fileIndex, _ -> new TreeMap<>()).put(start, summary);
    }
  }

  /** Adds the concatenated results of any number of calls of {@link #encodeSplits}. */
  public void addSplits(long[] encodedSplits) {
    for (LongBuffer values = LongBuffer.wrap(encodedSplits); values.hasRemaining(); ) {
      addSplit((int) values.get(), values.get(), QuoteSummary.decode(values));
    }
  }

  public long[] encodeSplits() {
    LongStream.Builder values = LongStream.builder();
    summaries.forEach((fileIndex, splits) ->
        splits.forEach((start, summary) -> {
          values.add(fileIndex).add(start);
          summary.encode().forEachOrdered(values);
        }));
    return values.build().toArray();
  }

  /** Throws if a quoted field spans lines. All splits of the input must have been added. */
  public void checkFiles(IntFunction<String> fileNames, ReadOptions options) {
    summaries.forEach((fileIndex, splits) -> {
      QuoteSummary.ErrorFactory errors =
          (position, problem) ->
              StaggerException.invalidInput(
                  "%s, line at byte offset %d: %s"
                      .formatted(fileNames.apply(fileIndex), position, problem));
      QuoteSummary file = QuoteSummary.EMPTY;
      for (QuoteSummary split : splits.values()) {
        file = file.append(split, options, errors);
      }
      file.checkFile(options, errors);
    });
  }
}
