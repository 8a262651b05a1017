# A rounded number among string ids became a vertex

## Symptom

An earlier batch of model-written files showed it: one `1.23457E+17`, as a spreadsheet writes a long number, was a string id, and merged all ids that
round to it.

## Cause

Scientific notation was rejected only among integer ids.

## Fix

It is ambiguous among string ids too, like `NULL`, and `--ids string` accepts it.

## Cost

None measured.

## Test

`MisreadTextTest.rejectsARoundedNumberAmongStringIds`.
