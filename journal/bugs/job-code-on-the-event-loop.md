# A slow `createJob` silenced every worker

- **Found by:** independent tester (model), graph jobs.
- **Symptom:** with a `createJob` of 15 s, all workers stopped answering, and the job was refused on a healthy cluster.
- **Cause:** the fixed-point stage called it in its constructor, on the event loop that also sends heartbeats.
  `findArgumentNames`, `reduceGlobal`, `reduceLocal`, and `map` after a takeover ran there too.
- **Fix:** all of them run in tasks. The stage answers probes meanwhile. It defers placement changes until the job exists,
  because all workers must derive the first step from one placement. Only getters of constants remain on the loop.
- **Cost:** one more task on the root in each step. Not timed.
- **Test:** `CustomJobContractTest.callsNoUnboundedFunctionOnEventLoop`, which failed before the fix, and `recoversFromLossWhileSomeWorkersCreateTheirJob`.
