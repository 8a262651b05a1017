# By design: one absent machine refuses jobs on shards without a manifest

- **Found by:** a review (model) of the journal and the documents.
- **Symptom:** After a machine has been down for 2 minutes, every job on machine-local shards is refused.

The other machines list the same files whether the absent one has an empty directory or a shard. An earlier listing does not tell either, because a shard may have been written since.
Running would thus risk a wrong answer, and the refusal is the documented behaviour. A `_MANIFEST` or `--accept-lost-shards` supplies the missing fact.

The documents disagreed: one said that the job waits, and one that a new run is always refused. They now state the 2 minutes and the manifest.
`AbsentHostScenarioTest` and `LostShardScenarioTest` test both.
