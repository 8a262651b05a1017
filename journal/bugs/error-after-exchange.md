# An error after the exchange deleted the earlier output

**Found by** a second reader (model) of the reproduction scripts.

**Symptom.** With `EIO` in the rename that follows the exchange, the export exited with 1, the new output stayed, and the earlier one was deleted.

**Cause.** Only the check after that rename was undone on an error.

**Fix.** The rename is undone too, by exchanging the directories back.

**Attempts.** The reproduction of the original bug passed throughout, because it asked only for some `job.json`.

**Test.** `LocalStagingAreaTest.anErrorAfterTheExchangeRestoresTheEarlierOutput` failed before.
