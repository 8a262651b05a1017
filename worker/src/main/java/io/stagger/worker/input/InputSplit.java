package io.stagger.worker.input;

import io.stagger.formats.file.FileSplit;

/** A split that is ready to open, of the input at {@code inputIndex} of a {@link StageInput}. */
public record InputSplit(int inputIndex, int fileIndex, FileSplit fileSplit) {}
