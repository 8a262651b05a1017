package io.stagger.client.model;

import java.util.Map;

/**
 * A stored dataset.
 *
 * @param metrics the importer's figures, such as {@code vertexCount}
 */
public record DatasetStatus(
    String name,
    InputKind kind,
    String createTime,
    long byteCount,
    int partitionCount,
    Map<String, Object> metrics) {}
