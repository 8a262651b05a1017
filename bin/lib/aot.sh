# Sourced by java.sh. Creates the JVM's ahead-of-time caches, which hold linked classes and method
# profiles; see journal/process-launch.md. Without them, everything works but starts more slowly.

# The JVM runs a cache's classes although the jars have changed, and tar restores old times.
describe_installation() {
  echo "$aot_directory $(<"$JAVA_HOME/release")"
  cksum "${cli_jar%/*}"/stagger-*.jar 2>&1 || true
}

# is_cache_directory_current DIRECTORY: whether its caches were created, or failed to be, for the
# present jars, directory and JDK.
is_cache_directory_current() {
  [[ -f $1/stamp && $(<"$1/stamp") == "$installation" ]]
}

describe_worker_files() {
  cksum "$1"/{worker.options,unprofiled.options,processor,vector.jar} 2>&1
}

describe_processor() {
  grep -s -m 1 -E '^(flags|Features)' /proc/cpuinfo || true
}

# get_worker_option DIRECTORY: the profiles name the vector classes of the recording's processor.
# With another vector width, C2 compiles k-means' kernels for the wrong classes.
get_worker_option() {
  if [[ $(<"$1/processor") == "$(describe_processor)" ]]; then
    echo "@$1/worker.options"
  else
    echo "@$1/unprofiled.options"
  fi
}

# has_worker_files DIRECTORY: a worker fails without their content, whereas it ignores a bad cache.
has_worker_files() {
  [[ -f $1/checksums && $(<"$1/checksums") == "$(describe_worker_files "$1")" ]]
}

# Sets the JVM arguments that select the caches and give workers the Vector API.
select_aot_options() {
  installation=$(describe_installation)
  client_aot_option=-Xshare:auto
  coordinator_aot_option=-Xshare:auto
  worker_aot_option=--add-modules=jdk.incubator.vector
  local_aot_option=$worker_aot_option
  if is_cache_directory_current "$aot_directory" && has_worker_files "$aot_directory"; then
    client_aot_option=-XX:AOTCache=$aot_directory/client.aot
    coordinator_aot_option=-XX:AOTCache=$aot_directory/coordinator.aot
    worker_aot_option=$(get_worker_option "$aot_directory")
  fi
  if is_cache_directory_current "$aot_directory/local" && has_worker_files "$aot_directory/local"; then
    local_aot_option=$(get_worker_option "$aot_directory/local")
  fi
}

# create_aot_caches KIND: creates the caches of a `cluster`, which are for its workers, coordinators
# and clients, or the cache of `local`, whose one JVM has all three roles.
create_aot_caches() {
  if needs_caches "$1"; then
    echo "Recording the JVM caches of kind $1, once for each build. That takes about a minute; STAGGER_SKIP_CDS=1 skips it." >&2
    (replace_caches "$1")
    select_aot_options
  fi
}

# schedule_aot_caches KIND: creates them once this command has ended, so that it does not wait.
schedule_aot_caches() {
  if needs_caches "$1"; then
    # Job control gives it a process group of its own, which an interrupt of the command misses.
    set -m
    (
      trap '' HUP
      renice -n 19 -p "$(sh -c 'echo $PPID')" || true
      while kill -0 $$; do sleep 1; done
      replace_caches "$1" --nonblock
    ) </dev/null &>/dev/null &
    set +m
  fi
}

# needs_caches KIND: sets cache_directory, and returns whether that is outdated and writable.
needs_caches() {
  cache_directory=$aot_directory
  if [[ $1 == local ]]; then cache_directory+=/local; fi
  [[ -z ${STAGGER_SKIP_CDS:-} ]] && ! is_cache_directory_current "$cache_directory" &&
    mkdir -p "$cache_directory" 2>/dev/null && [[ -w $cache_directory ]]
}

# replace_caches KIND [FLOCK_OPTION]: the stamp comes last, so the next command repeats an
# interrupted run. Call it in a subshell, whose end releases the lock.
replace_caches() {
  local work_directory=$cache_directory/work.$$
  exec 9>"$cache_directory/lock"
  if command -v flock >/dev/null; then flock "${@:2}" 9 || return 0; fi
  installation=$(describe_installation)
  if is_cache_directory_current "$cache_directory"; then return; fi
  rm -rf "$cache_directory"/{stamp,checksums,processor,*.options,*.aot,work.*}
  sync "$cache_directory"
  train_and_assemble "train_$1" </dev/null >"$cache_directory/log" 2>&1 ||
    echo "That failed; see $cache_directory/log" >&2
  rm -rf "$work_directory"
  echo "$installation" >"$cache_directory/stamp"
}

# train_and_assemble TRAINING_FUNCTION: that function must record worker.conf. The caches are
# dropped if a build has replaced the jars meanwhile.
train_and_assemble() {
  mkdir "$work_directory" || return
  generate_input web graph --edges 6m &
  generate_input hashed graph --edges 1m --shape hashed &
  generate_input small-graph graph --edges 1k &
  generate_input points points --points 60k &
  extract_vector_api >"$work_directory/worker.options" || return
  wait
  "$1" && assemble_cache worker "$worker_options" "@$work_directory/worker.options" && wait &&
    echo "\"-XX:AOTCache=$cache_directory/worker.aot\"" >>"$work_directory/worker.options" &&
    cp "$work_directory"/{worker,unprofiled}.options &&
    echo -XX:+UnlockDiagnosticVMOptions -XX:-AOTReplayTraining >>"$work_directory/unprofiled.options" &&
    describe_processor >"$work_directory/processor" &&
    sync "$work_directory"/{*.aot,*.options,processor} "$cache_directory/vector.jar" &&
    [[ $(describe_installation) == "$installation" ]] &&
    mv -f "$work_directory"/{*.aot,*.options,processor} "$cache_directory" &&
    describe_worker_files "$cache_directory" >"$cache_directory/checksums"
}

train_cluster() {
  # Profiles would only make the client compile code that it hardly runs.
  local recording=("${client_options[@]}" -XX:AOTMode=record -XX:-AOTRecordTraining -cp "$cli_jar")
  (worker_aot_option=@$work_directory/worker.options run_java "${recording[@]}" \
    -XX:AOTConfiguration="$work_directory/coordinator.conf" io.stagger.cli.StartupTraining \
    "$work_directory" "$JAVA_HOME/bin/java" "@$STAGGER_HOME/bin/lib/jvm.options" "${recording[@]}" \
    -XX:AOTConfiguration="$work_directory/client.conf") || return
  { assemble_cache coordinator && assemble_cache client; } &
}

train_local() {
  (run_java "${local_options[@]}" "$vector_options" "@$work_directory/worker.options" -XX:AOTMode=record \
    -XX:AOTConfiguration="$work_directory/worker.conf" -XX:ActiveProcessorCount=8 \
    -cp "$cli_jar" io.stagger.cli.LocalTraining "$work_directory")
}

# generate_input NAME ARGUMENT...
generate_input() {
  run_java -cp "$cli_jar" io.stagger.cli.Main generate "${@:2}" --output "$work_directory/$1"
}

# An incubator module disables the caching of linked classes. So this copies the JDK's own Vector API
# classes to the boot class path, and prints the options that loading the module would imply.
extract_vector_api() {
  local module=jdk.incubator.vector
  "$JAVA_HOME/bin/jimage" extract --dir "$work_directory" --include "regex:/$module/jdk/.*" \
    "$JAVA_HOME/lib/modules" &&
    "$JAVA_HOME/bin/jar" c0f "$work_directory/vector.jar" -C "$work_directory/$module" . &&
    mv -f "$work_directory/vector.jar" "$cache_directory" &&
    # The launcher uses the options only beside this file, also during the training.
    ln -s "$cache_directory/vector.jar" "$work_directory" &&
    echo "\"-Xbootclasspath/a:$cache_directory/vector.jar\"" &&
    echo -XX:+{UnlockExperimentalVMOptions,EnableVector{Support,Reboxing,AggressiveReboxing}} &&
    "$JAVA_HOME/bin/java" --describe-module java.base |
    awk "/ $module/"' { print "--add-exports=java.base/" $3 "=ALL-UNNAMED" }'
}

# assemble_cache ROLE JVM_OPTION...
assemble_cache() {
  # Cached adapters are machine code for this CPU, and other machines may share the installation.
  (run_java "${@:2}" -XX:AOTMode=create -XX:AOTConfiguration="$work_directory/$1.conf" \
    -XX:+UnlockDiagnosticVMOptions -XX:-AOTAdapterCaching \
    -XX:AOTCache="$work_directory/$1.aot" -cp "$cli_jar")
}
