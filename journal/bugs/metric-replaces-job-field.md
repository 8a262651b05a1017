# A custom metric replaced a field of `job.json`

**Found by** a reader (model) of the code, as a lead.

**Symptom.** A metric named `pointCount` replaced the count by which `read_table` checks an output. `schemas` and `fingerprints` could be replaced or broken too, and a metric named `rounds` was dropped.

**Cause.** Metrics share the top level of the document, and only the fields of `JobStatus` were reserved.

**Fix.** A colliding name gets the prefix `algorithm.`.

**Rejected.** Failing the job, which would break a jar that ran before.

**Test.** `MetricNamesTest` and `JobDocumentsTest` failed before.
