/** What a job author compiles against. Uses no other Stagger module. */
package io.stagger.api;
