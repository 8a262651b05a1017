package io.stagger.formats.edge;

import java.util.List;

/** The columns of a row of a graph input. */
public enum RowShape {
  EDGE(2, false),
  /** The weight is finite and not negative. */
  WEIGHTED_EDGE(2, true),
  VERTEX(1, false),
  /** The value is any number other than NaN. */
  VERTEX_VALUE(1, true);

  private final int idCount;
  private final boolean hasValue;

  RowShape(int idCount, boolean hasValue) {
    this.idCount = idCount;
    this.hasValue = hasValue;
  }

  public int getIdCount() {
    return idCount;
  }

  public boolean hasValue() {
    return hasValue;
  }

  public int getColumnCount() {
    return hasValue ? idCount + 1 : idCount;
  }

  public boolean isValidValue(double value) {
    return this == WEIGHTED_EDGE ? value >= 0 && Double.isFinite(value) : !Double.isNaN(value);
  }

  public String describeValidValue() {
    return this == WEIGHTED_EDGE ? "a finite, non-negative weight" : "a number";
  }

  /** Returns the meaning of each column. */
  List<String> listRoles() {
    return (idCount == 2 ? List.of("source", "target", "weight") : List.of("id", "value"))
        .subList(0, getColumnCount());
  }
}
