# Sourced by bin/stagger. A small graph job ends before the code of the optimizing compiler repays
# its compilation; see journal/local-cluster.md. k-means needs that compiler for its vector code.

# is_graph_job COMMAND: whether it is a built-in graph job.
is_graph_job() {
  [[ $1 =~ ^(pagerank|wcc|sssp|bfs)$ ]]
}

# is_small_graph_job ARGUMENT...: whether the command is a built-in graph job whose --input is a
# local file or directory below 16 MiB.
is_small_graph_job() {
  local argument previous='' input=''
  is_graph_job "$1" || return
  for argument; do
    if [[ $previous == --input ]]; then input=$argument; fi
    if [[ $argument == --input=* ]]; then input=${argument#*=}; fi
    previous=$argument
  done
  [[ -f $input || -d $input ]] || return
  if [[ $input != /* ]]; then input=./$input; fi
  # Each entry counts at least 4 KiB, so the listing of a large tree ends early.
  awk '(bytes += $1 + 4096) >= 2 ^ 24 { exit } END { exit !(NR && bytes < 2 ^ 24) }' \
    < <(find -L "$input" -printf '%s\n' 2>/dev/null)
}

small_job_options=(-XX:TieredStopAtLevel=1 -XX:-AOTReplayTraining)
