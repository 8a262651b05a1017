package io.stagger.worker.graphimport.reading;

import io.stagger.formats.IdType;
import io.stagger.formats.ReadOptions;
import io.stagger.formats.edge.RowShape;

/** How to parse one of a stage's inputs. */
public record RowFormat(RowShape shape, IdType idType, ReadOptions options) {}
