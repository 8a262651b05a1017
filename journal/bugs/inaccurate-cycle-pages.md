# Pages on long closed cycles were off by percents

- **Found by:** an independent tester (model), on separate machines: up to 4.8% within the L1 bound, and 0.4% and 1.5% on a graph on which 9d369297 had 0.013%.
- **Symptom:** Most pages had a relative error of 1e-7. The worst were a few dozen with one or two out-edges, on a closed cycle or a link farm across units. The L1 bound gives them more room the larger the graph is.
- **Cause:** One residual circles through a long cycle, so only the vertices that it has just passed are active. The selection of slow vertices dropped the others, and the residual then moved by one edge in each step.
  A later selection had the vertex that it had just left. A single cycle also never had the fifth of a unit's activity that starts a new selection.
- **Fix:** In units of more than 1,024 vertices, an extraction adds all vertices with one or two out-edges, and keeps slow ones with up to eight. A new candidate with 1,000 times the mean activity starts one.
  The additions are omitted above a third of the unit, or above half of the cache budget.
- **Cost:** None was measured. It is still no guarantee for a single page, and the manual says so.
- **Test:** `SlowVertexSelectionTest`. A whole job shows the error only with millions of vertices, because the L1 bound limits it in a smaller graph.

## Measurements

Four one-core workers on a loaded machine, alternating on one cluster. The worst relative error is the range of five runs against 170 power iterations. Rounds and seconds are means of the last four.

| Graph | Worst page before | After | Rounds | Iterate s |
|---|---|---|---|---|
| `web`, lifted, 128 million edges | 3e-4 to 5e-3 | 3e-5 to 6e-5 | 12.0 to 11.0 | 3.41 to 3.21 |
| `sparse`, 20 million | 3e-3 to 8e-3 | 1e-4 to 6e-4 | 10.0 to 7.8 | 1.37 to 0.99 |
| `hashed`, 40 million | 2e-4 to 7e-4 | 1e-4 to 6e-4 | 14.3 to 14.0 | 2.43 to 2.31 |

9d369297 had 3e-4 and 4e-4 on a lifted graph of 64 million edges. The graph of 4 billion edges was not run again.

| Variant | Worst page on `web` | Otherwise |
|---|---|---|
| Only an extraction for an outlier, at 100 or 1,000 times the mean | Up to 2e-3 | At 100, nearly every task extracts. |
| Only keeping all slow vertices | Up to 9e-4 | |
| Only adding those with one or two out-edges | Up to 2e-4 | 7e-4 on `sparse` |
| All three, keeping slow vertices of any degree | Up to 3e-5 | 5 to 17% more bytes on `hashed` |
| No limit on the added share | | 15% slower on a graph with 53% such vertices |
| The additions in small units too | | More messages, which `OverloadTest` showed |

The first guess was that cycles were only selected too late. Extracting in nearly every task disproved it.
