# A repeated `run_job` ignored another `output_format`

**Found by** a reader (model) of the code, as a lead.

**Symptom.** A call with `output_format="tsv"` returned the earlier Parquet output.

**Cause.** The format belongs to the export, so no fingerprint of the job covers it.

**Fix.** The client compares the suffixes of the parts, and raises `CONFLICT`. With `overwrite=True` it exports the same job again.

**What remains.** A custom job whose TSV output has only arrays shows no format.

**Test.** `test_other_output_format_conflicts` failed before.
