/** The preemption schedule: a seeded timetable, and its execution from outside the workers. */
package io.stagger.benchmarks.preemption;
