# An unchanged night was refused when another machine recomputed it

**Found by** an independent tester (model), clients.

**Symptom.** A PageRank with `rounds`, a dated warm start and an output on the workers had expired. A client without a part repeated the night, and got exit code 2, "already exists".

**Cause.** A client that sees `job.json` names the warm start `DIRECTORY/ranks`, and any other `DIRECTORY`. The `inputs` fingerprint covers that form, and the export compares the fingerprints of both jobs.

**Fix.** Without `--overwrite`, a recomputation uses the earlier job's form if nothing else differs (`JobRequest.adoptWarmStartForm`), in `run` and with an idempotency key. The export still compares fingerprints and file versions.

**Failed attempt.** [Accepting both forms](keyed-warm-start-from-other-machine.md) for one key selected the right warm start, but the new job stored its own fingerprint, so the tester's script still failed.

**Cost.** Two more digests for each recomputation, not measured.

**Test.** `test_run_recomputes_a_night_from_a_machine_without_a_part` in `test_separate_disks.py` failed before.
