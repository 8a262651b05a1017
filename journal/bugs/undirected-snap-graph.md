# An undirected SNAP graph was read as directed

## Symptom

The user's guide documented it, and a review of the documents (model) listed it: a file that starts with `# Undirected graph` gave the ranks of one
direction of each edge.

## Cause

Only the banners of Matrix Market and KONECT were checked.

## Fix

That first line is an error without `--undirected`. It does not say whether the file stores both directions, so `--comments true` reads the rows as
they are.

## Cost

Such a file now needs an option.

## Test

`MisreadTextTest.rejectsAnUndirectedSnapGraphWithoutAnOption`.
