# Runs test classes with JUnit's launcher, and sums up their reports. Part of bin/test, which sets $root and $reports.
# A class is given as a line "MODULE CLASS". Maven must have built the modules with the profile "launcher".

slow_classes=$root/testing/slow-classes.txt
slow_seconds=10

# Every test class, the slowest first, each followed by "slow" or "quick".
test_classes() {
  (cd "$root" && find {.,tools,testing}/*/src/test/java -name '*Test.java' -not -path '*/kafka-comparison/*') |
    sed 's|^\./||; s|/src/test/java/| |; s|\.java$||' |
    awk 'NR == FNR { seconds[$2] = $1; next }
      { gsub("/", ".", $2); kind = $2 in seconds ? "slow" : "quick"; print seconds[$2] + 0, $1, $2, kind }' "$slow_classes" - |
    sort -k1,1nr -k3 | cut -d' ' -f2-
}

# launch NAME MODULE HEAP_GIB ARGUMENT... runs one JVM in the module's directory. Its output is shown only if it fails.
# Left alone, each would grow to a quarter of the machine's memory before it collected much.
launch() {
  local name=$1 module=$root/$2 began=$SECONDS
  mkdir -p "$reports/$name"
  # A build only replays a fuzz test's inputs, so Jazzer need not instrument anything.
  if (cd "$module" && "$JAVA_HOME/bin/java" -ea "-Xmx$3g" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
    -Djazzer.hooks=false "-Dstreamlift.version=$(sed -n 's|^  <version>\(.*\)</version>|\1|p' "$root/pom.xml")" \
    -cp "$module/target/test-classes:$module/target/classes:$(cat target/test-classpath)" \
    org.junit.platform.console.ConsoleLauncher execute --disable-banner --disable-ansi-colors --details=summary \
    --fail-if-no-tests --reports-dir "$reports/$name" "${@:4}") </dev/null >"$reports/$name/output.log" 2>&1 &&
    [ -f "$reports/$name/TEST-junit-jupiter.xml" ]; then
    [ $((SECONDS - began)) -lt $slow_seconds ] || echo "passed $name in $((SECONDS - began)) s"
  else
    echo "$name" >>"$reports/failed"
    printf 'FAILED %s; all its output is in %s\n%s\n' "$name" "$reports/$name/output.log" "$(failure_of "$reports/$name/output.log")"
  fi
}

failure_of() {
  if grep -aq '^Failures (' "$1"; then sed -n '/^Failures (/,$p' "$1" | sed -n 1,150p; else tail -n 50 "$1"; fi
}

# Says again, briefly, why each case or check failed, for a reader who is shown only the end of the output.
print_failures() {
  local name log
  while read -r name; do
    log=$reports/$name/output.log
    [ -f "$log" ] || log=$reports/$name.log
    printf '\nFAILED %s\n' "$name"
    if grep -aq '^Failures (' "$log"; then
      # Of each case: the beginning of its message, and the project's own first frames.
      awk '/^Failures \(/ { inside = 1; next } /^Test run finished/ { inside = 0 }
        !inside || /^ *$/ || /^ *(Method|Class)Source / { next }
        /^  JUnit Jupiter:/ { lines = frames = 0 }
        /^ +[^ ]+\([^()]*(:[0-9]+|Method|Source)\)$/ { if (/io\.streamlift/ && frames++ < 8) print; next }
        /^ *(Caused by|Suppressed): / || lines++ < 12' "$log" | sed -n 1,80p
    else
      tail -n 15 "$log"
    fi | cut -c1-500
  done <"$reports/failed"
}

# each_in_its_own_jvm JOBS runs the classes on its input, so many at a time.
each_in_its_own_jvm() {
  local module class
  while read -r module class _; do
    while [ "$(jobs -rp | wc -l)" -ge "$1" ]; do sleep 0.2; done
    launch "$class" "$module" 4 --select-class "$class" &
  done
  wait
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
