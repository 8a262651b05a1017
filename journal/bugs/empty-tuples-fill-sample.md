# A shard with a tuple among rows `()` was refused

**Found by** a lead in [leads.md](../leads.md), reproduced by a developer (model).

**Symptom.** A shard of edges with `()` before its first tuple, or 40 of them after its only one, was refused with a message about a header or the number of columns.

**Cause.** Tuples are detected from the first line and a majority of the first 32. Empty tuples counted as other text, whereas rows such as `,,` are not sampled.

**Fix.** In a file that starts with a tuple, the sample omits empty ones, unless it has nothing else.

**Cost.** The sample reads up to 128 KiB of empty tuples. Before the first tuple it [now has no limit](valid-text-and-json-refused.md).

**Test.** The four cases of `DroppedRowTest.readsAShardWithOneTupleAmongEmptyOnes` failed before.
