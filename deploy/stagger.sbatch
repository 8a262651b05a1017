#!/usr/bin/env bash
# Runs `stagger run` with these arguments on a temporary cluster of the allocated nodes.
#SBATCH --job-name=stagger --nodes=3 --ntasks-per-node=1 --exclusive --mem=0 --no-kill
set -euo pipefail

mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
coordinator_count=$((${#hosts[@]} < 3 ? 1 : 3))
STAGGER_CLUSTER=$(mktemp -d "$PWD/.stagger-cluster-XXXXXX")
export STAGGER_CLUSTER
# The nodes stop once this directory is gone. After a signal, srun would kill them before their cleanup.
trap 'rm -rf "$STAGGER_CLUSTER"; wait' EXIT
stagger cluster init --port "${STAGGER_PORT:-7400}" --allowed-root "$PWD" \
  --coordinator-hosts "$(IFS=,; echo "${hosts[*]:0:coordinator_count}")"

# Each node keeps its data on its own disk, and runs one worker with all its cores.
run_node() {
  set -eu
  directory=$(mktemp -d)
  trap 'kill $! 2>/dev/null || true; wait; rm -rf "$directory"' EXIT
  # The secrets stay on the shared disk, so a node that is killed leaves none.
  tar -c -C "$STAGGER_CLUSTER" --exclude=./credentials --exclude=./client.json . | tar -xp -C "$directory"
  ln -s "$STAGGER_CLUSTER"/{credentials,client.json} "$directory"
  stagger cluster start --cluster "$directory" --foreground --host "$SLURMD_NODENAME" \
    --workers 1 --worker-threads "$SLURM_CPUS_ON_NODE" ${STAGGER_START_OPTIONS:-} &
  while [[ -e $STAGGER_CLUSTER/client.json ]] && kill -0 $! 2>/dev/null; do sleep 1; done
}
export -f run_node
srun --no-kill --wait=0 --kill-on-bad-exit=0 bash -c run_node &

stagger cluster wait --workers "${#hosts[@]}"
stagger run --cluster "$STAGGER_CLUSTER" "$@"
