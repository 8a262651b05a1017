/** Reads points as rows of finite float32 values. Knows no format. */
package io.stagger.formats.point;
