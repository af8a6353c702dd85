# What the scripts here share. Expects $root to be the top of the source tree.

fail() {
  printf '%s\n' "$@" >&2
  exit 1
}

is_jdk_25() {
  local major
  [ -x "$1/bin/java" ] && [ -r "$1/release" ] || return 1
  major=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  [ "${major:-0}" -ge 25 ]
}

# Sets JAVA_HOME. Versions are read from each JDK's release file, which is much quicker than starting it.
find_jdk() {
  local on_path candidate
  on_path=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${JAVA_HOME:-}" "${on_path%/bin/java}" /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_jdk_25 "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  fail "Streamlift needs a JDK 25 or newer, and none was found." \
    "Install one (https://adoptium.net, 'apt-get install openjdk-25-jdk' or 'sdk install java 25-tem')," \
    "and set JAVA_HOME if it is in an unusual place."
}

# Sets $own_network to the words that run a command in a new network namespace, or to none where that is not permitted.
find_own_network() {
  own_network=(unshare --net sh -c 'ip link set lo up && exec "$@"' sh)
  "${own_network[@]}" true 2>/dev/null || own_network=()
}

maven() {
  command -v mvn >/dev/null || fail "Building Streamlift needs Maven 3.8 or newer: https://maven.apache.org/install.html"
  (cd "$root" && mvn -B -ntp "$@" 9>&-)
}

# Runs a command while no other build of this tree runs. The kernel frees the lock however its holder ends.
with_build_lock() {
  mkdir -p "$root/target"
  (
    if command -v flock >/dev/null; then
      flock 9
    else
      perl -e 'open(my $lock, ">&=", 9) or die $!; flock($lock, 2) or die $!'
    fi
    "$@"
  ) 9>"$root/target/build.lock"
}

# build_app MODULE JAR [MAVEN OPTION...] builds the module if the sources have changed, and sets $app to the directory of its jars.
# A build is named by the contents of its sources, since copying a tree changes its times. It is never changed
# afterwards, so a new build cannot pull jars from under running processes.
build_app() {
  local fingerprint
  fingerprint=$(cd "$root" && find pom.xml {.,tools,testing}/*/{pom.xml,src/main} -type f -exec cksum {} + | LC_ALL=C sort | cksum)
  app=$root/$1/target/builds/${fingerprint%% *}
  [ -d "$app" ] || with_build_lock gather_jars "$@"
}

gather_jars() {
  [ ! -d "$app" ] || return 0
  local target=$root/$1/target builds=${app%/*} jars jar
  echo "Building Streamlift (only after a change; the first time takes a minute or two)..." >&2
  maven -q -T 1C -Dquick -Dmaven.test.skip "${@:3}" -pl "$1" -am package >&2
  rm -rf "$builds/.partial"
  mkdir -p "$builds/.partial/s3"
  IFS=: read -r -a jars <<<"$(cat "$target/classpath")"
  cp "${jars[@]}" "$target/$2" "$builds/.partial"
  for jar in "${jars[@]}"; do
    [[ $jar != */software/amazon/* ]] || mv "$builds/.partial/${jar##*/}" "$builds/.partial/s3"
  done
  [ ! -d "$target/native" ] || cp -R "$target/native" "$builds/.partial"
  # The previous build stays, for a run that is still starting processes from it.
  (cd "$builds" && ls -t | tail -n +2 | xargs rm -rf)
  mv "$builds/.partial" "$app"
}
