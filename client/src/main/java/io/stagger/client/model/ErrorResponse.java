package io.stagger.client.model;

/** The body of every HTTP response whose status is not 2xx. */
public record ErrorResponse(ErrorDetail error) {}
