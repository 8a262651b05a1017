# `run --date` always failed

**Found by** an independent tester (model), clients, and three others.

**Symptom.** `bin/stagger run FILE --date D` exited with 2, "No TypeConverter registered for java.time.LocalDate". The keys `date` and `json` of a run file were ignored.

**Cause.** `command.options` excludes picocli's `java.time` converters to start faster. The tests called `Main` in their own JVM, without that option. `applyDefaults` copied a list of options that lacked both keys.

**Fix.** The parser registers the converter. Every top-level key that the command line omits is now copied through picocli's model, so there is no list to forget. A dotted name in a table, such as `teleport.columns`, keeps its prefix.

**Test.** `RunFileTest`, through `bin/stagger`. All five cases failed before.
