# What bin/streamlift and bin/test share. Expects $root to be the top of the source tree.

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
