# The warm-up did not silence a worker again

- **Found by:** runs on virtual machines, in [warm-up.md](../warm-up.md#a-job-that-arrives-early). One cause was fixed, and others were not excluded.
- **Attempt:** a developer (model) started six new clusters at e20d98fc. Each had two workers with 3 GiB and one core each, and the warm-up on. PageRank over 5 million hashed edges arrived 14, 16, 22, 30, 40 or 50 s after the workers' launch.
- **Outcome:** every stage had one attempt, and no job recorded a paused worker. The jobs took 2.5 to 5.9 s.
- **Limits:** with two workers, the leader cannot restart an import without one of them, so only the absence of pauses is evidence. The original machines had slower page faults and injected stragglers.
- **Fix and test:** none.
