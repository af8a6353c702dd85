# Runs tests with JUnit's launcher, and reads their reports. Part of bin/test, which sets $root, $reports and $java_options.
# Maven must have built the modules with the profile "launcher".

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
  local name=$1 dir=$reports/$1 began=$SECONDS TIMEFORMAT='%0R %0U %0S'
  mkdir -p "$dir"
  printf '%s\n' "${@:4}" >"$dir/arguments"
  # A build only replays a fuzz test's inputs, so Jazzer need not instrument anything.
  if { time in_module "$2" "-Xmx$3g" $java_options -Djazzer.hooks=false -Dstreamlift.quickStart=true "-Dstreamlift.logs=$dir/cluster-logs" \
    "-Dstreamlift.version=$(sed -n 's|^  <version>\(.*\)</version>|\1|p' "$root/pom.xml")" \
    org.junit.platform.console.ConsoleLauncher execute --disable-banner --disable-ansi-colors --details=testfeed \
    --reports-dir "$dir" "${@:4}" >"$dir/output.log" 2>&1; } 2>"$dir/time" && [ -f "$dir/TEST-junit-jupiter.xml" ]; then
    [ $((SECONDS - began)) -lt $slow_seconds ] || echo "passed $name in $((SECONDS - began)) s"
  else
    echo "$name" >>"$reports/failed"
    printf 'FAILED %s; all its output is in %s\n%s\n' "$name" "$dir/output.log" "$(assertions_in "$dir/output.log")"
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

# all_in_one_jvm MODULE THREADS runs the classes on its input, each given as "MODULE CLASS", concurrently.
# That suits tests that share nothing and read no real clock, as the simulator's:
# the compiler warms up once, and no long class is left to run alone at the end.
all_in_one_jvm() {
  local class selected=() parallel=junit.jupiter.execution.parallel
  while read -r _ class _; do selected+=("--select-class=${class%%#*}"); done
  [ ${#selected[@]} -gt 0 ] || return 0
  launch "${1##*/}" "$1" $((4 + $2 / 2)) --fail-if-no-tests "${selected[@]}" \
    --config "$parallel.enabled=true" --config "$parallel.mode.default=concurrent" \
    --config "$parallel.config.strategy=fixed" --config "$parallel.config.fixed.parallelism=$2" \
    --config "$parallel.config.fixed.max-pool-size=$2"
}

all_reports() { find "$reports" -name TEST-junit-jupiter.xml -exec cat {} +; }

attribute='function attribute(name) { return match($0, " " name "=\"[^\"]*") ? substr($0, RSTART + length(name) + 3, RLENGTH - length(name) - 3) : "" }'

# What this run measured, in the form of testing/slow-classes.txt. A long method of a long class has a line of its own.
measured_slow_classes() {
  local report
  for report in "$reports"/*/TEST-junit-jupiter.xml; do
    [ ! -f "$report" ] || { echo; echo "time $(tail -n 1 "${report%/*}/time")"; cat "$report"; }
  done | awk -v least=$slow_seconds -v long_class=90 -v long_method=25 "$attribute"'
    /^time [0-9]+ [0-9]+ [0-9]+$/ { cores = ($3 + $4) / ($2 + 1) }
    /^<testcase / { class = attribute("classname"); sub(/\$.*/, "", class); method = attribute("name"); sub(/\(.*/, "", method)
      total[class] += attribute("time"); seconds[class "#" method] += attribute("time"); busy[class "#" method] = cores }
    END {
      for (test in seconds) {
        class = test; sub(/#.*/, "", class)
        job = total[class] >= long_class && seconds[test] >= long_method && class !~ /^io\.streamlift\.sim\./ ? test : class
        job_seconds[job] += seconds[test]; cpu_seconds[job] += seconds[test] * busy[test]
      }
      for (job in job_seconds) {
        class = job; sub(/#.*/, "", class)
        if (class ~ /^io\.streamlift\.sim\./) { if (total[class] >= least) printf "%d %s\n", job_seconds[job], job }
        else if (total[class] >= least || class ~ /^io\.streamlift\.system\./)
          printf "%d %s %.1f\n", job_seconds[job], job, cpu_seconds[job] / (job_seconds[job] + 0.001)
      }
    }' | sort -k1,1nr -k2
}

# What failed in the last run: the classes with a failed case, all classes of a JVM that named none, and the checks.
failed_last() {
  local name classes
  while read -r name; do
    [ -d "$reports/$name" ] || { echo "$name"; continue; }
    classes=$(awk "$attribute"'/^<testcase / { class = attribute("classname"); sub(/\$.*/, "", class) }
      /^<(failure|error)/ { print class }' "$reports/$name/TEST-junit-jupiter.xml" 2>/dev/null || true)
    echo "${classes:-$(sed -n 's/^--select-class=//p' "$reports/$name/arguments")}"
  done <"$reports/failed" | sort -u
}

# Names each class on its input, given as "MODULE CLASS", of which no test was reported. Fails if there is one.
require_reports() {
  awk "$attribute"'
    NR == FNR { if (NF) { sub(/#.*/, "", $2); missing[$2] }; next }
    /^<testcase / { class = attribute("classname"); sub(/\$.*/, "", class); delete missing[class] }
    END { for (class in missing) { print "No test of " class " ran"; status = 1 }; exit status }' - <(all_reports)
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
