# The shipped deployments could lose both copies of a block

**Found by** a review (model), from reading. Nothing was run on Kubernetes, Slurm or systemd.

| Deployment | Cause | Checked against | Fix |
|---|---|---|---|
| Helm | The kubelet evicts a pod above its `emptyDir` limit, which the worker cannot see. Pods fill evenly, so several go together. | The kubelet's eviction code, which has no grace period | A generic ephemeral volume |
| Helm | Without a probe, a new pod is available at once, so a rollout or a node drain stops a whole pool within one grace period. | The Deployment API reference | `maxUnavailable: 0`, `maxSurge: 1`, one disruption budget for all workers, and a readiness probe that starts after the grace period |
| Helm | The manual recommended persistent pools for datasets, but no placement prefers them. | The code | The manual says so. |
| Slurm | One failed node ends the allocation. | sbatch(1) | `--no-kill` |
| Slurm | The script signalled `srun`, which then kills its tasks before their cleanup. Each node kept its blocks and the private key. | Not confirmed in srun(1); the fix does not depend on it | Nodes stop when the shared cluster directory is gone, and only link to its credentials. |
| systemd | The default stop timeout of 90 s cuts a handover of 120 s. | | `TimeoutStopSec=130` |
| EC2 | A Spot notice is no signal. | | The manual says what must forward it. |

`minReadySeconds` was the first choice for rollouts, but a disruption budget counts ready pods and ignores it.

**Cost.** An ephemeral pool needs a storage class. A rollout takes a grace period for each pod, and a new pod is not ready for as long, although it works at once.

**Tests.** In `test_deployment.py`, the tests of the disk limit, of rollouts, of systemd and of a failed node failed before. So did the test of the batch script, once the stand-in for `srun` killed its tasks at `SIGTERM`.
