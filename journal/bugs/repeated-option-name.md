# An array of named values kept only its last element

## Symptom

An independent tester (model), clients, wrote `vertex-values = { teleport = ["a.tsv", "b.tsv"] }` in a run file. The run exited with 0, and ignored `a.tsv`.

## Cause

An array repeats its option, and picocli overwrites a repeated name in a map. So did `--parameter`, `--attachment`, `--tuning` and `--file-option`, also on
the command line.

## Fix

`CommandRunner.checkUniqueNames` rejects two different values for one name in every map option, as picocli does for a repeated plain option. A check in
`RunFile` would have missed the command line.
A first version read `stringValues`, and detected nothing; `originalStringValues` has the whole arguments.

## Cost

A command that overrides an earlier `--tuning` or `--parameter` now exits with 2.

## Test

`UsageTest.namesTheMistakeInARunFile` and `rejectsBadUsageAndWritesNothing`.
