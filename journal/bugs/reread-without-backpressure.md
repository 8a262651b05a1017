# A worker read all of a lost worker's points at once

- **Found by:** a review (model) of the code.
- **Symptom:** None was seen on a cluster. Two runs had peaked at 683 of 700 MiB.
- **Cause:** Recovery requested every partition without a second copy at once, and ignored replication's signal that it has room. Only the lost worker's memory bounded them.
- **Fix:** `PartitionRereader` has one permit for each thread, which returns when replication accepts the partition.
- **Cost:** While a worker streams, recovery proceeds at the speed of its writes.
- **Test:** `PartitionRereaderTest.eachThreadHasOnePartitionThatIsNotAccepted`.
