package io.stagger.api.result;

/** The type of the values in a {@link ResultPart}. Blocks store the ordinal: only append. */
public enum ElementType {
  INT32(Integer.BYTES),
  INT64(Long.BYTES),
  FLOAT32(Float.BYTES),
  FLOAT64(Double.BYTES);

  private final int byteSize;

  ElementType(int byteSize) {
    this.byteSize = byteSize;
  }

  public int getByteSize() {
    return byteSize;
  }
}
