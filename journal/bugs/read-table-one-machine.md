# Python's `read_table` returned one machine's rows

**Found by** an independent tester (model), inputs.

**Symptom.** A third of the ranks of an output on the workers, without an error.

**Cause.** It ignored `_GENERATION`.

**Fix.** Beside that file, a table must have one row for each vertex or point of the job.

**Cost.** A custom job's table on the workers with another row count cannot be proven whole, and is refused.

**Test.** `test_one_machine_of_an_output_on_the_workers_raises` failed before.
