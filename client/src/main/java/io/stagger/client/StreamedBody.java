package io.stagger.client;

import java.io.InputStream;

/** The body of a response that may not fit in memory. Its reader must close {@code content}. */
public record StreamedBody(long length, InputStream content) {}
