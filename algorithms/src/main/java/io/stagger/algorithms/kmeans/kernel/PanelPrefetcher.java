package io.stagger.algorithms.kmeans.kernel;

import static io.stagger.algorithms.kmeans.kernel.Panel.WIDTH;

import org.jspecify.annotations.Nullable;

/**
 * Loads several panels and their bounds into the CPU cache. Java has no prefetch instruction, but
 * short loops keep dozens of cache misses in flight, where a search would wait for each array.
 */
public final class PanelPrefetcher {
  private static final int CACHE_LINE_BYTES = 64;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing prefetches.
  private int checksum;

  public void prefetchPanels(@Nullable Panel[] panels, int fromIndex, int toIndex) {
    int sum = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      for (Panel panel = panels[index]; panel != null; panel = panel.remainder) {
        sum +=
            panel.words.length
                + panel.scales.length
                + panel.offsets.length
                + panel.norms.length
                + panel.residuals.length;
      }
    }
    for (int index = fromIndex; index < toIndex; index++) {
      for (Panel panel = panels[index]; panel != null; panel = panel.remainder) {
        sum +=
            readLines(panel.scales)
                + readLines(panel.offsets)
                + readLines(panel.norms)
                + readLines(panel.residuals);
        int[] words = panel.words;
        for (int word = 0; word < words.length; word += CACHE_LINE_BYTES / Integer.BYTES) {
          sum += words[word];
        }
      }
    }
    checksum = sum;
  }

  public void prefetchBounds(@Nullable PanelBounds[] bounds, int fromIndex, int toIndex) {
    int sum = 0;
    for (int index = fromIndex; index < toIndex; index++) {
      PanelBounds panelBounds = bounds[index];
      sum +=
          panelBounds == null ? 0 : panelBounds.levels.length + readLines(panelBounds.thresholds);
    }
    for (int index = fromIndex; index < toIndex; index++) {
      if (bounds[index] != null) bounds[index].prefetchLevels();
    }
    checksum = sum;
  }

  private static int readLines(float[] columns) {
    return Float.floatToRawIntBits(columns[WIDTH / 2 - 4])
        + Float.floatToRawIntBits(columns[WIDTH - 1]);
  }
}
