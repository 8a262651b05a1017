/** NumPy's {@code .npy} format, versions 1.0 to 3.0. Uses the file package. */
package io.stagger.formats.npy;
