package io.stagger.client.model;

import com.fasterxml.jackson.annotation.JsonProperty;

/** How the rounds of a job are synchronized. */
public enum Sync {
  @JsonProperty("partial")
  PARTIAL,
  @JsonProperty("barrier")
  BARRIER
}
