package io.stagger.testing.promises;

/**
 * An exported directory, compared with the synchronous reference.
 *
 * @param digest a SHA-256 of the content, independent of the order of rank rows
 * @param wrongRowCount missing, repeated or unknown vertices; or centroids and labels whose bits
 *     differ from those of the reference
 * @param l1Distance of the ranks from the fixed point; 0 for k-means
 * @param errorBound the bound in {@code job.json}; 0 for k-means
 * @param sumError the distance of the sum of the ranks from 1; 0 for k-means
 */
public record OutputSummary(
    String digest, long wrongRowCount, double l1Distance, double errorBound, double sumError) {}
