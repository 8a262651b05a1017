# A grant of k-means slices exceeded its byte limit

- **Found by:** an independent reviewer (model) of the test history.
- **Symptom:** a grant carried three 24 MiB states, 72 MiB against a limit of 64 MiB. Commit 8320174 had changed the test's expectation from two
  states to three. Both workers hold a grant twice, so the excess was unplanned memory. No wrong answer or failed job was seen.
- **Cause:** `SliceWorkload` compared the total with the limit before adding the next state.
- **Fix:** a state is sent only if the total with it is within the limit. No other fix was tried.
- **Cost:** the first state beyond the limit is encoded and dropped, and the receiver rebuilds it. Not measured.
- **Test:** `ExactRoundLimitsTest.grantOmitsTheStatesBeyondItsByteLimit` expects two states again, and failed before the fix.
