# An input that spans several outputs had stale or missing parts

**Found by** a developer (model), as the gap of [job-reads-stale-generation.md](job-reads-stale-generation.md).

**Symptom.** A job on `runs/*/ranks`, or on a directory of links to tables, read a part of a replaced generation. It also completed when a machine of an export lacked its table.

**Cause.** A listing had one generation, which it searched only at and above the location.

**Fix.** `HostOutputs` reads the generation of each directory before it is listed and again at the end, and gives each output its own section of the listing: files, schema, manifests and age.
`InputGenerations` keeps the highest generation of each, and only the root unites the sections. A job fails if a host of an export lacks a selected table.
An output is named by its path below the listing's root, or else by the first link to it.

**Options not taken.** Real paths as names differ between hosts whose disks are linked differently. A generation on each file would have kept the schema of a stale file.
Requiring the export's hosts for a copy would refuse parts that a user has gathered on one machine, so a copy is checked like other shards, unless generations differ.

**Cost.** A few `stat` calls for each local directory, one `lstat` for each file, and one inspected file for each output and host. Speed was not measured.
A glob that reaches an output which was deleted on only some machines is refused.

**Test.** `OutputAsInputScenarioTest.aJobSkipsTheLowerGenerationOfEachOfSeveralOutputs`, `aJobRefusesAPartlyReplacedOutputAmongSeveral` and `aJobRefusesAnIncompleteOutputAmongSeveral` failed before.
