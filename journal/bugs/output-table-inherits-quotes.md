# With `--quotes none`, a job misread the `ranks` table of its predecessor

**Found by** an independent tester (model), publication and input.

**Symptom.** With the id `a"b`, `--warm-start OUT/ranks --rounds 1` was `COMPLETE` with an L1 error of 0.18, and `--teleport OUT/ranks` was refused. Naming `OUT` worked.
[Quoting every id that contains a quote](unquoted-quote-in-output.md) exposed it; ids that start with a quote or `#` were quoted before.

**Cause.** A side input counted as a job's output only if its listing had `job.json`. Otherwise it inherited `--quotes` from the edges.

**Fix.** A side input that would inherit other quotes is read as a result table if all its files are parts in a directory beside a job's `job.json`.
That covers a glob, a link and `--vertices`, in the workers' listing, in an upload and in `verify`.

**Rejected.** Undoing the quoting would let Polars miscount rows again, and keep this bug for the other ids.
Applying the options to every such table would change the stored options of ordinary uploads, and so refuse a repeated key after an upgrade.

**Cost.** One read of `job.json` for each selected table, only with `--quotes none` or `backslash`. A copy without `job.json` is a file like any other, and needs `--file-option FILE.quotes=double`.

**Test.** `ClusterCommandsTest.readsTheTableOfAnOutputWithItsOwnQuotes` failed before.

**Later.** Such a copy was [misread silently](copied-table-inherits-quotes.md).
