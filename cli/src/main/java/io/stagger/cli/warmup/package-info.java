/** Makes the JVM of an idle node compile the code of the nightly, using public interfaces alone. */
package io.stagger.cli.warmup;
