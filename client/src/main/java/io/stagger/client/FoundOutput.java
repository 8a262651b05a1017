package io.stagger.client;

import io.stagger.formats.file.InputFile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A location in the highest generation of an output on the workers.
 *
 * @param generation 0 for a download that has replaced the highest generation, and for an output of
 *     a release without generations
 * @param exportMillis the submit time of the export that wrote it, or 0 if that is unknown
 * @param centroidFiles downloaded into memory, if they were requested and a holder is up
 * @param jobJson the content of {@code location}, if that is a {@code job.json}
 */
public record FoundOutput(
    String location,
    long generation,
    long exportMillis,
    List<InputFile> centroidFiles,
    @Nullable String jobJson) {}
