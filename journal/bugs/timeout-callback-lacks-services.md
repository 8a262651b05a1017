# Open: a callback of `completeOnTimeout` does not find its jar's services

- **Found by:** an independent tester (model).
- **Cause:** By the source of JDK 25, the callback runs on the common pool's `DelayScheduler`. That is one plain thread for all jobs, which keeps the context class loader of the first thread that scheduled a task.
- **Why [the fix for pool threads](parallel-stream-lacks-services.md) does not apply:** No factory creates that thread, so it cannot override `getContextClassLoader`. One loader that delegates to the caller's jar has the defect that is recorded there. Nothing was built.
- **Workaround:** Use the `...Async` form of the callback, or pass a class loader to `ServiceLoader.load`.
