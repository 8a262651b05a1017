# Two pages disagreed about the third column

## Symptom

A review of the documents (model) found that the page on graph jobs called the third column of `sssp` the weight, and the page on input checks said
that three integer columns need `--columns`.

## Cause

Each described one case. Without a header, the third column is the weight. A header whose names show neither the ids nor the weight is ambiguous.

## Fix

Both pages state both cases. The readers are unchanged.

## Cost

None measured.

## Test

`InputSchemaTest.readsTheRightRowsOrNamesAnOptionThatDoes` already has both.
