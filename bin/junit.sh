# Runs test classes with JUnit's launcher, and sums up their reports. Part of bin/test, which sets $root, $reports, $cores and $own_network.
# A class is given as a line "MODULE CLASS". Maven must have built the modules with the profile "launcher".

slow_classes=$root/testing/slow-classes.txt
slow_seconds=10
hung_after=40m
# It runs the README's "npm install". Every other class has only a loopback network of its own, where that is permitted.
needs_the_internet=io.streamlift.system.ReadmeTest

# Every test class, the slowest first, each followed by "slow" or "quick".
test_classes() {
  (cd "$root" && find {.,tools,testing}/*/src/test/java -name '*Test.java' -not -path '*/kafka-comparison/*') |
    sed 's|^\./||; s|/src/test/java/| |; s|\.java$||' |
    awk 'NR == FNR { seconds[$2] = $1; next }
      { gsub("/", ".", $2); kind = $2 in seconds ? "slow" : "quick"; print seconds[$2] + 0, $1, $2, kind }' "$slow_classes" - |
    sort -k1,1nr -k3 | cut -d' ' -f2-
}

# in_module MODULE ARGUMENT... runs a JVM with the module's tests on its class path, in the module's directory.
# If $wrapper is set, that command runs it.
in_module() {
  local module=$root/$1
  (cd "$module" && ${wrapper[@]+"${wrapper[@]}"} "$JAVA_HOME/bin/java" -ea --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -cp "$module/target/test-classes:$module/target/classes:$(cat target/test-classpath)" "${@:2}") </dev/null
}

# launch NAME MODULE HEAP_GIB ARGUMENT... runs tests in one JVM. Its output is shown only if it fails.
# Left alone, each would grow to a quarter of the machine's memory before it collected much.
launch() {
  local name=$1 began=$SECONDS log=$reports/$1/output.log
  mkdir -p "$reports/$name"
  # A build only replays a fuzz test's inputs, so Jazzer need not instrument anything.
  if in_module "$2" "-Xmx$3g" -Djazzer.hooks=false "-Dstreamlift.version=$(sed -n 's|^  <version>\(.*\)</version>|\1|p' "$root/pom.xml")" \
    org.junit.platform.console.ConsoleLauncher execute --disable-banner --disable-ansi-colors --details=testfeed \
    --fail-if-no-tests --reports-dir "$reports/$name" "${@:4}" >"$log" 2>&1 && [ -f "$reports/$name/TEST-junit-jupiter.xml" ]; then
    [ $((SECONDS - began)) -lt $slow_seconds ] || echo "passed $name in $((SECONDS - began)) s"
  else
    echo "$name" >>"$reports/failed"
    printf 'FAILED %s; all its output is in %s\n%s\n' "$name" "$log" "$(assertions_in "$log")"
  fi
}

# The last lines that each failed case printed. They are its servers' logs, or the ends of them.
logs_in() {
  awk -v most=64 '/ :: STARTED$/ { count = 0; next }
    / :: FAILED$/ && count { print; for (i = count > most ? count - most : 0; i < count; i++) print "  " line[i % most]; count = 0 }
    { line[count++ % most] = $0 }' "$1" | sed -n 1,195p | cut -c1-240
}

# Of each failed case: the beginning of its message, its causes, and the project's own first frames.
assertions_in() {
  if grep -aq ' :: FAILED$' "$1"; then
    awk '/ :: [A-Z]+$/ { failed = / :: FAILED$/; lines = frames = 0 } /^Test run finished/ { failed = 0 }
      !failed || /^[ \t]*$/ { next }
      /^\t+at / { if (/io\.streamlift/ && frames++ < 8) print; next }
      /^\t+(Caused by|Suppressed): / || lines++ < 20' "$1" | sed -n 1,100p
  else
    tail -n 30 "$1"
  fi | cut -c1-500
}

# print_failures HEADING COMMAND gives the command the output of each class or check that failed.
print_failures() {
  local name log text
  while read -r name; do
    log=$reports/$name/output.log
    [ -f "$log" ] || log=$reports/$name.log
    text=$("$2" "$log")
    [ -z "$text" ] || printf '\n%s %s\n%s\n' "$1" "$name" "$text"
  done <"$reports/failed"
}

# The cores that this process may use, one a line. There are none where taskset is missing, as on macOS.
allowed_cores() {
  { LC_ALL=C taskset -cp $$ 2>/dev/null || true; } | sed 's/.* //' | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }'
}

# each_in_its_own_jvm CORES runs the classes on its input, as many at a time as can have that many cores to themselves.
# So how long a class takes does not depend on which others run beside it.
each_in_its_own_jvm() {
  local queue allowed=($(allowed_cores)) slot
  queue=$(cat)
  for ((slot = 0; slot == 0 || (slot + 1) * $1 <= cores; slot++)); do
    run_unclaimed "$(IFS=,; echo "${allowed[*]+${allowed[*]:slot * $1:$1}}")" <<<"$queue" &
  done
  wait
}

# run_unclaimed CORE_LIST runs, one after another, the classes on its input that no other call has begun.
run_unclaimed() {
  local module class wrapper
  while read -r module class _; do
    mkdir "$reports/$class" 2>/dev/null || continue
    wrapper=()
    # A JVM answers SIGQUIT by printing its threads.
    [ -z "$1" ] || wrapper=(taskset -c "$1" timeout --foreground --signal QUIT --kill-after 5 "$hung_after")
    [ "$class" = "$needs_the_internet" ] || wrapper+=(${own_network[@]+"${own_network[@]}"})
    launch "$class" "$module" 4 --select-class "$class"
  done
}

# all_in_one_jvm MODULE THREADS runs the classes on its input concurrently. That suits tests that share nothing and read no
# real clock, as the simulator's: the compiler warms up once, and no long class is left to run alone at the end.
all_in_one_jvm() {
  local class selected=() parallel=junit.jupiter.execution.parallel
  while read -r _ class _; do selected+=(--select-class "$class"); done
  launch "${1##*/}" "$1" $((4 + $2 / 2)) "${selected[@]}" --config "$parallel.enabled=true" --config "$parallel.mode.default=concurrent" \
    --config "$parallel.config.strategy=fixed" --config "$parallel.config.fixed.parallelism=$2" \
    --config "$parallel.config.fixed.max-pool-size=$2"
}

all_reports() { find "$reports" -name TEST-junit-jupiter.xml -exec cat {} +; }

attribute='function attribute(name) { return match($0, " " name "=\"[^\"]*") ? substr($0, RSTART + length(name) + 3, RLENGTH - length(name) - 3) : "" }'

# The classes whose tests took $slow_seconds or more, in the form of testing/slow-classes.txt.
measured_slow_classes() {
  all_reports | awk -v least=$slow_seconds "$attribute"'
    /^<testcase / { class = attribute("classname"); sub(/\$.*/, "", class); seconds[class] += attribute("time") }
    END { for (class in seconds) if (seconds[class] >= least) printf "%d %s\n", seconds[class], class }' | sort -k1,1nr -k2
}

print_skipped() {
  all_reports | awk "$attribute"'
    /^<testcase / { test = attribute("classname") "." attribute("name"); sub(/^[a-z.]*/, "", test) }
    /^<skipped/ { sub(/^<skipped[^>]*>(<!\[CDATA\[)?([a-zA-Z0-9.]*Exception: )?(Assumption failed: )?/, ""); sub(/\]\]>.*/, ""); print "Skipped " test ": " $0 }'
}

print_totals() {
  all_reports | awk "$attribute"'
    /^<testsuite / { tests += attribute("tests"); failed += attribute("failures") + attribute("errors"); skipped += attribute("skipped") }
    END { printf "%d passed, %d failed, %d skipped\n", tests - failed - skipped, failed, skipped }'
}
