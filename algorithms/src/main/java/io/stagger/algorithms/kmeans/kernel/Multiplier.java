package io.stagger.algorithms.kmeans.kernel;

/** Encodes vectors in 32-bit words, and computes their dot products as integers. Thread-safe. */
public sealed interface Multiplier
    permits VectorFloatMultiplier, VectorPackedMultiplier, VectorInt8Multiplier {
  /** The most rows in one call of {@link #multiplyRows}. They fit in the L1 cache with a panel. */
  int MAX_ROW_COUNT = 48;

  /** With fewer dimensions, int8 is no faster than float32, and excludes fewer centroids. */
  int MIN_INT8_DIMENSION_COUNT = 8;

  /** The same for packed float64. */
  int MIN_PACKED_DIMENSION_COUNT = 48;

  static Multiplier createFastest(int dimensionCount) {
    return dimensionCount >= MIN_INT8_DIMENSION_COUNT && Int8SelfTest.MAX_ROW_DIGIT > 0
        ? new VectorInt8Multiplier(dimensionCount, Int8SelfTest.MAX_ROW_DIGIT)
        : createPortable(dimensionCount);
  }

  /** Returns the fastest multiplier that needs no native library. */
  static Multiplier createPortable(int dimensionCount) {
    return dimensionCount >= MIN_PACKED_DIMENSION_COUNT && VectorShapes.HAS_FMA
        ? new VectorPackedMultiplier(dimensionCount)
        : createFloat(dimensionCount);
  }

  static Multiplier createFloat(int dimensionCount) {
    return new VectorFloatMultiplier(dimensionCount);
  }

  /** Returns a multiplier of the same kind for prefixes of {@code dimensionCount} values. */
  Multiplier withDimensionCount(int dimensionCount);

  /** Returns the number of words of an encoded vector. */
  int getWordCount();

  /** Returns whether the encoding rounds to small integers. */
  boolean isCoarse();

  /** Returns whether an encoded remainder would narrow the error of a product. */
  default boolean hasRemainder() {
    return false;
  }

  /**
   * Returns whether products are so slow that {@link PanelScreen} is faster than {@link
   * GroupScreen}, and this CPU can run it.
   */
  default boolean prefersPanelBounds() {
    return false;
  }

  /** Puts {@code panel} in {@code buffer}, in the form that {@link #multiplyRows} reads. */
  default void loadPanel(Panel panel, PanelBuffer buffer) {
    buffer.putWords(panel.words);
  }

  /** Must precede the calling thread's products, if it has used another multiplier since. */
  default void prepareThread() {}

  /**
   * Sets the words, scales, offsets and squared residuals of {@code target} and its remainder. May
   * rotate all vectors in the same way.
   *
   * @param isRow whether the vectors are centroids, which become the rows of a product
   */
  void encodeColumns(PanelEncoder source, boolean isRow, Panel target);

  /** Stores one column of {@code panel} as a row of {@code target}. */
  void storeRow(Panel panel, int column, EncodedCentroids target, int row);

  /** Prepares {@code rowCount} of the selected centroids, from {@code fromIndex} on. */
  default void loadRows(EncodedCentroids centroids, RowBatch rows, int fromIndex, int rowCount) {}

  /** Stores the products of {@code panel} and the loaded rows at {@code productAddress}. */
  void multiplyRows(
      EncodedCentroids centroids,
      RowBatch rows,
      int fromIndex,
      int rowCount,
      PanelBuffer panel,
      long productAddress);
}
