# A retried deletion removed a later dataset of that name

**Found by** an independent tester (model), clients, from reading.

**Symptom.** The reply to a deletion was lost, and another client imported the name again. The first client's retry deleted that confirmed import.

**Cause.** The request named only the dataset's name, which is reused. Job ids are not reused.

**Fix.** The client reads the dataset's `createTime` first, and the log entry deletes only a dataset with that time. Stored entries have none, and keep their outcome.

**Cost.** One more request for each deletion, and one log field.

**Test.** `JobArgumentsTest.aRetriedDeletionKeepsALaterDatasetOfThatName` drops the reply of a real cluster, and failed before.
