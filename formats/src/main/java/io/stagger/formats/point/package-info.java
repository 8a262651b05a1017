/** Reads points as rows of finite float32 values. */
package io.stagger.formats.point;
