# A repeated run kept an output on the workers that had lost its `top.tsv`

- **Found by:** an independent tester (model).
- **Symptom:** After the job was deleted and `top.tsv` or `job.json` removed, `run` reported "already complete". The last release wrote the file again.
- **Cause:** [The check before keeping an output](../repeat-identity.md) listed only its parts.
- **Fix:** `OutputFiles` also lists `job.json`, and `top.tsv` if the job asks for it. Each host that has a part must have them. Otherwise the job runs again. Its export restores `top.tsv`, and refuses a directory without `job.json`.
- **Cost:** Up to two more listings of one file, only in a repeat whose result is gone.
- **Remains:** No record states the content of these two files, so the same edit on every machine is not detected.
- **Test:** `RepeatedExportTest.anOutputOnTheWorkersIsKeptOnlyWithAllItsFiles` failed before.
