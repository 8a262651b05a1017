# The page-level night on 32 machines

## Question

`page-32` takes about 438 s on one machine, where bytes and messages are nearly free, every worker has half of a real share, and nothing is really lost.
Only separate machines can show:

1. Does a full share, 512 million edges and 400,000 points on 4 cores and 16 GiB, fit in memory and on disk, and verify?
2. What do the exchanges, the model's distribution and the stored copies cost on a real network, and which phase is furthest from its limit?
3. Does the night survive machines that are really destroyed, and what does that cost?
4. What does it predict for 250 machines?

32 workers are an eighth of `page`: the fewest that give several groups and five pools of six. One coordinator suffices for the first two questions.
