package io.stagger.client.model;

/** Keeps uploaded blocks until a submitted job names them. */
public record UploadLease(String leaseId) {}
