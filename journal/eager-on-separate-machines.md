# The eager runtime on separate machines

## Question

On one machine, a message costs microseconds and every worker has the same speed. At the brief's share of 3.75 million edges a worker, the model says that the eager
runtime is bound by messages, and that delay adds steps. Neither can be seen over loopback. So:

1. Is eager iteration faster than 9d369297's on separate one-core machines, and is a barrier at least twice as slow under rotating stragglers?
2. Does the import in tasks, which stores and fetches its pieces, lose there what it gains on one machine?
3. Which flush rate and group size suit a real network?
4. What share of k-means does a worker spend waiting, now that sums are sharded and steals are cheap?

Fifty workers are the fewest that give two groups at the default size, and two stragglers that are a small share. One coordinator suffices, since it is off the data path.
