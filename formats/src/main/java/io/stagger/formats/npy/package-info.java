/**
 * NumPy's {@code .npy}, versions 1.0 to 3.0, and {@code .fvecs}, which shares its decoder. Uses the
 * file, location and point packages.
 */
package io.stagger.formats.npy;
