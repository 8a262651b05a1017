# 1,000 workers on one machine completed neither job

- **Found by:** `bin/benchmark scale --workers 1000`, and a design review (model).
- **Symptom:** The import's scheduler was declared down, and PageRank did not end. 9d369297 had run both jobs.
- **Cause:** The scheduler visited every worker for each report. Ticks, acknowledgements, probes and statuses ran at fixed rates on workers with 3% of a core, and noisy task times moved most units.
- **Fix:** The scheduler visits only changed queues. Periodic work slows by the event loop's overload factor, and a move needs a loss of several hops. [The journal](../overloaded-workers.md) has the measurements.
- **Cost:** On overloaded cores, peers suspect a paused worker later: after about 2.7 s at a factor of 3 and 23 s at 10, by arithmetic, instead of 0.5 s. The leader's timeouts are unchanged.
- **Test:** `OverloadTest`, whose two cases failed without the fix, and `OverloadMeterTest`. No test runs 1,000 processes.

Both jobs now verify on 1,000 workers. On 250, PageRank is still slower than in 9d369297.
