package io.stagger.client.model;

import com.fasterxml.jackson.annotation.JsonProperty;

/** What an input or a dataset contains. */
public enum InputKind {
  @JsonProperty("graph")
  GRAPH,
  @JsonProperty("points")
  POINTS
}
