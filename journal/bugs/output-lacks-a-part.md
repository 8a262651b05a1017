# A job completed on a table that lacked a part

**Found by** a developer (model), as the gap of [export-host-without-generation.md](export-host-without-generation.md).

**Symptom.** A part of an output on the workers was deleted, or left out of a gathered copy. Jobs completed on 194 of 258 and 452 of 516 rows.

**Cause.** An output named its hosts, but not its parts.

**Fix.** The workers report their parts before the publication, and every machine publishes the whole list as `_GENERATION_PARTS`.
A job needs each listed part that its location would select, so a glob needs only its matches, and a named file only itself. Extensions are ignored, so a part may be compressed.
The check also covers copies, shared storage and automatic uploads. A `_MANIFEST` overrides it, and `--accept-lost-shards` excuses only the parts that its hosts wrote.

**Other readers**, from reading the code. `verify pagerank` counts missing vertices, and Python's `read_table` compares the row count. A warm start of a run to a tolerance may lack rows; one with `--rounds` is checked.

**Options not taken.** A count cannot tell which parts a glob selects, or whose loss was accepted. A generated `_MANIFEST` would disable the other checks of an output.

**Cost.** One more synced file on each machine, and a list of all parts in the message that starts the publication. Speed was not measured.
Parts that are renamed or concatenated beside the list need a `_MANIFEST`.

**Not covered.** An output of an earlier release has no list, and neither has a table that was copied out of its output. `--upload always` is not checked.

**Test.** In `OutputAsInputScenarioTest`, `aJobRefusesATableWithADeletedPart` and `aJobRefusesAGatheredCopyThatLacksAPart` failed before.
`aJobRefusesADeletedPartOnSharedStorage`, `aJobReadsTheRemainingPartsOnRequest` and `aJobReadsAnOutputWithoutAListOfParts` are new.
