# The commands that give evidence

**`manifest` needs `--shard`.** With a default of `0/1`, each machine of a careless nightly would state that its own files are the whole input, and the last machine left would match.

**`generate` writes a manifest only with `--shard`.** People add files to a generated test directory, which a manifest would refuse. It deletes its own manifest first: `.npy` parts of another seed have the same sizes, so the old manifest would certify the mixture that an interrupted run leaves. Writing an empty manifest instead was rejected, since that states a complete shard without files.

**The file count is part of a run's identity.** Leaving it out would let a night that ran with `any` on 799 files answer a repetition that states 800. The cost: once a run file has gained the key, repeating an earlier night needs `--overwrite`. Manifests change no key.

**`--accept-lost-shards` fails in the parser.** An error at submission would come after the earlier jobs of a run file had run.

**`init.file-count` is refused.** The client alone reads initial centroids, and `--k` already states their rows.
