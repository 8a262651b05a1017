# Submissions with contradictory or oversized fields were taken

**Found by** two independent testers (models), as leads.

**Symptom.** A wrong `kind` gave a `ClassCastException`, and vertex values for points an error about a format version. An import ignored `parameters` and `vertexValues`. A dataset whose name exceeded a request's header could not be deleted.

**Cause.** Nothing compared these fields.

**Fix.** Each is `INVALID_INPUT`. Only a worker knows an algorithm's kind, so that error fails the job. The names of algorithms and of new datasets have at most 1,024 characters.

**Test.** `anAlgorithmRejectsTheOtherKindOfInput`, `aFieldThatWouldBeIgnoredIsRejected` and `everyDatasetNameThatIsAcceptedCanBeDeleted` of `JobArgumentsTest` failed before.
