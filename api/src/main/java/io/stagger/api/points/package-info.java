/** Point datasets: rows of finite float32 values. Uses only the root package. */
package io.stagger.api.points;
