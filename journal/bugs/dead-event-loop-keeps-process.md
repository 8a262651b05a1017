# A node kept its process after its event loop had died

**Found by:** an independent tester (model), k-means. A worker with an exhausted heap stayed `DOWN`, and `cluster start` did not restart it. A design review (model) found the same in the HTTP dispatcher.

**Cause.** An `OutOfMemoryError` in Netty's own code ended the loop's thread, and nothing watched for that.

**Fix.** The loop's thread halts the process when it ends without `close`. A default handler halts a coordinator after any uncaught `Error`, and a worker after an `OutOfMemoryError` or `InternalError`. The classes that halting needs are initialized at start, and logging gets 3 s.

**Rejected or wrong.** Halting on every uncaught exception would let a thread of a user's job end its worker.

**Test:** `FatalErrorTest`.
