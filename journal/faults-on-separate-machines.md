# Partial faults and the page-level share on separate machines

## Questions

One machine hides the cost of bytes, has no real links to slow or cut, and cannot give a worker the share of `page`. So:

1. With the present memory accounting, is the share of `page` still admitted, and where does its time go, with and without preemptions? 32 workers of 4 cores are the fewest with several groups and five pools.
2. What does each change gain at that share, in alternating runs on the same machines?
3. Does a slow link, repeated pauses or a cut between two failure domains cost more than the loss of the machines that it touches?
4. How long does the night take at full size, with and without preemptions?
