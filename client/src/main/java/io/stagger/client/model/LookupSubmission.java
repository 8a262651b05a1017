package io.stagger.client.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of {@code POST /v1/output-lookups}. */
public record LookupSubmission(
    @Nullable List<String> locations,
    boolean readsCentroids,
    @Nullable String childrenBefore,
    boolean includesDownloads) {}
