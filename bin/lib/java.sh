# Sourced by the scripts in bin/. Sets STAGGER_HOME and JAVA_HOME.

is_jdk_25() {
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"25[.\"] ]]
}

# Exports JAVA_HOME. Installs JDK 25 from conda-forge when the machine has none.
find_jdk() {
  local installed=${XDG_CACHE_HOME:-${HOME:-$STAGGER_HOME}/.cache}/stagger/jdk-25 candidate installer
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home "$installed/lib/jvm"; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  if candidate=$(command -v java) && candidate=$(readlink -f "$candidate") &&
    is_jdk_25 "${candidate%/bin/java}"; then
    export JAVA_HOME=${candidate%/bin/java}
    return
  fi
  for installer in micromamba mamba conda; do
    command -v "$installer" >/dev/null || continue
    echo "Installing JDK 25 from conda-forge into $installed" >&2
    if "$installer" create -q -y -p "$installed" --override-channels -c conda-forge openjdk=25 >&2 &&
      is_jdk_25 "$installed/lib/jvm"; then
      export JAVA_HOME=$installed/lib/jvm
      return
    fi
  done
  cat >&2 <<MESSAGE
Stagger needs JDK 25, and none was found. Install it with one of:
  sudo apt-get install openjdk-25-jdk-headless      (Debian 13, Ubuntu 24.04 or later)
  micromamba create -p $installed -c conda-forge openjdk=25
or unpack the archive from https://adoptium.net/temurin/releases/?version=25 and set JAVA_HOME.
MESSAGE
  exit 2
}

# is_build_stale JAR DIRECTORY...: whether JAR is missing, or older than the modules' sources.
is_build_stale() {
  local jar=$1 module sources=("$STAGGER_HOME/pom.xml")
  for module in "${@:2}"; do sources+=("$STAGGER_HOME/$module/"{pom.xml,src/main}); done
  [[ ! -f $jar || -n $(find "${sources[@]}" -newer "$jar" -print -quit 2>/dev/null) ]]
}

# build_module MODULE: packages MODULE into MODULE/target/lib if its sources have changed.
build_module() {
  local target=$STAGGER_HOME/$1/target
  local inputs=("$target/lib/stagger-$1.jar" "$1" api files transport storage formats algorithms
    generator reference worker coordinator client cli)
  if [[ -n ${STAGGER_SKIP_BUILD:-} ]] || ! is_build_stale "${inputs[@]}"; then
    return
  fi
  mkdir -p "$STAGGER_HOME/target"
  (
    if command -v flock >/dev/null; then flock 9; fi
    is_build_stale "${inputs[@]}" || exit 0
    echo "Building Stagger in $STAGGER_HOME"
    cd "$STAGGER_HOME"
    # An incremental build would keep the class of a removed message, which no longer compiles.
    incremental=true
    for schema in */src/main/protobuf/stagger{,/*}; do
      if [[ $schema -nt ${inputs[0]} ]]; then incremental=false; fi
    done
    ./mvnw -B -q -T 1C -Dlint.skip -Dmaven.test.skip -Dprotobuf.compiler.incremental=$incremental \
      -pl "$1" -am package </dev/null 9>&-
  ) >&2 9>"$STAGGER_HOME/target/build.lock"
  select_aot_options
}

# run_java ARGUMENT...: replaces this process with a JVM that has the common options.
run_java() {
  local terminal=false
  if [[ -t 2 && ${TERM:-dumb} != dumb ]]; then terminal=true; fi
  # In the C locale, as under cron, Java cannot open files with non-ASCII names. It also falls
  # back to that locale if a variable names one that is not installed, for which `locale` warns.
  case $(locale charmap 2>&1) in ANSI_X3.4-1968 | *locale:*) export LC_ALL=C.UTF-8 ;; esac
  # STAGGER_JAVA_OPTIONS is split into words.
  exec "$JAVA_HOME/bin/java" "@$STAGGER_HOME/bin/lib/jvm.options" -Dstagger.home="$STAGGER_HOME" \
    -Dstagger.terminal=$terminal -Djava.io.tmpdir="${TMPDIR:-/tmp}" \
    -Dstagger.coordinatorAotOption="$coordinator_aot_option" \
    -Dstagger.workerAotOption="$worker_aot_option" ${STAGGER_JAVA_OPTIONS:-} "$@"
}

STAGGER_HOME=${BASH_SOURCE[0]%/bin/lib/*}
find_jdk
worker_options=@$STAGGER_HOME/bin/lib/worker.options
vector_options=@$STAGGER_HOME/bin/lib/vector-compilation.options
client_options=("@$STAGGER_HOME/bin/lib/"{command,client}.options)
local_options=("@$STAGGER_HOME/bin/lib/"{command,worker,local}.options)
product_directory=$STAGGER_HOME
if [[ -f $STAGGER_HOME/pom.xml ]]; then product_directory=$STAGGER_HOME/cli/target; fi
cli_jar=$product_directory/lib/stagger-cli.jar
aot_directory=$product_directory/cds
source "$STAGGER_HOME/bin/lib/aot.sh"
select_aot_options
