# The k-means caches filled the heap that the labels needed

- **Found by:** an independent tester (model) saw the excess, and a heap histogram its cause.
- **Symptom:** 24.5 million points of 2 dimensions reached 709 MiB on two workers of `600m`. With a guard that kept them within it, a worker spent 45 of 72 s in collections.
- **Cause:** The cache budget subtracted the model and the native points, but not the 16 to 32 bytes of each point's state. A panel's estimate also omitted its seven objects, which are a quarter of it at 2 dimensions. Only an exhausted heap cleared the caches.
- **Fix:** Mappers and seeding reserve their state from the same budget, and evict panels for it. The job then took 20 s and 507 MiB (one run each).
- **Cost:** With few dimensions and nearly full memory, fewer points keep their panels and bounds.
- **Test:** `CacheBudgetTest`.

A first test compared the bytes that mappers allocate under two budgets. Those depend on the compiler's state, so it checks for bounds instead.
