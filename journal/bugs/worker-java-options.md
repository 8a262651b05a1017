# `stagger worker` did not start with ordinary JVM options

- **Found by:** an independent tester (model).
- **Symptom:** `STAGGER_JAVA_OPTIONS=-Xlog:gc`, or a lower `-Xmx`, ended every start with exit code 1.
- **Cause:** The script took the sizing JVM's whole standard output for options. The computed `-Xms` ignored the user's `-Xmx`, and so did admission.
- **Fix:** The options travel on descriptor 3. A user's `-Xmx`, also in `--worker-java-option`, limits the memory from which all other sizes are derived.
- **Also:** As process 1 of a container, the script ignored a `SIGTERM` during the sizing. It now exits. That is from reading, and has no test.
- **Cost:** None.
- **Test:** `test_worker_starts_with_java_options` failed before.
