# The order of files of points

## Problem

Files are read in name order, so `vectors_10.npy` came before `vectors_2.npy`. `assignments.npy` then had valid labels for other rows than the user expected, with exit code 0.

## Options

| Option | Why not |
|---|---|
| Always sort by number | It silently changes the labels for a program that follows the released manual, such as one that uses `sorted(glob(...))`. |
| Refuse whenever the two orders differ | Names with hashes or UUIDs almost always differ: `10ab` sorts before `9f3a` by name, and after it by number. Spark writes such names. |
| **Refuse if they differ at words of different lengths** | Chosen. A hash has a fixed length, and an unpadded number does not. |

With `--id-column`, no label depends on a position, so nothing is refused. The order then changes only the seeds, and stays that of the names by default.

The listing keeps name order, because the digests that identify a repeated run depend on it. Only the plan of splits is permuted.
