# Turns test classes into jobs, and runs those side by side from one queue. Part of bin/test, which sets $root, $reports,
# $cores and $own_network. A job is one JVM, given as a line "SECONDS NAME MODULE BUSY_CORES ARGUMENT...".

# Each line is "SECONDS CLASS[#METHOD] [BUSY_CORES]", as a whole run measured them.
slow_classes=$root/testing/slow-classes.txt
slow_seconds=10
hung_after=40m
# It runs the README's "npm install". Every other job has only a loopback network of its own, where that is permitted.
needs_the_internet=io.streamlift.system.ReadmeTest
# These count as more than their measured load, since they must keep up with a load that they offer at a fixed rate,
needs_spare_cores='Storm Kurrent SmallHeap ManyTails Trial Workload FaultRun ExtendedFaultRun BackupFaultRun'
# or limit how long an append takes,
needs_spare_cores+=' PartialPartition CutOffNode RollingRestart RollingUpgrade PowerCut'
# or start servers that outlive their parents, whose processor time is not measured.
needs_spare_cores+=' CommandLine Readme Installation Kubernetes ManyMachines'
spare_cores=3.3

# Every test class, the slowest first, as "MODULE CLASS KIND". The kind is "slow" if it is listed or starts clusters, or else "quick".
test_classes() {
  (cd "$root" && find {.,tools,testing}/*/src/test/java -name '*Test.java' -not -path '*/kafka-comparison/*') |
    sed 's|^\./||; s|/src/test/java/| |; s|\.java$||' |
    awk 'NR == FNR { sub(/#.*/, "", $2); seconds[$2] += $1; next }
      { gsub("/", ".", $2); kind = $2 in seconds || $1 == "testing/system-tests" ? "slow" : "quick"; print seconds[$2] + 0, $1, $2, kind }' \
      "$slow_classes" - |
    sort -k1,1nr -k3 | cut -d' ' -f2-
}

# jobs_for turns the classes on its input into jobs, the longest first. A class may be given as CLASS#METHOD.
# The quick classes of a module share a JVM. A slow class has its own, and so has each of its listed methods, unless the methods
# share a set-up. The class's own job runs every method that is not listed, so a stale list loses no test.
jobs_for() {
  awk -v root="$root" -v spared="[.]system[.](${needs_spare_cores// /|})Test(#|$)" -v spare_cores=$spare_cores '
    function source_of(module, class,   file, line, text) {
      gsub(/\./, "/", class); file = root "/" module "/src/test/java/" class ".java"
      while ((getline line <file) > 0) text = text line "\n"
      close(file); return text
    }
    function cores_of(test,   measured) {
      measured = test in busy ? busy[test] : 2
      return test ~ spared && measured < spare_cores + 0 ? spare_cores : measured
    }
    NR == FNR { seconds[$2] = $1; if ($3) busy[$2] = $3; if (split($2, part, "#") == 2) listed[part[1]] = listed[part[1]] " " part[2]; next }
    split($2, part, "#") == 2 { print seconds[$2] + 0, $2, $1, cores_of($2), "--fail-if-no-tests --select-class=" part[1], "--include-methodname=.*#" part[2]; next }
    $3 == "quick" { shared[$1] = shared[$1] " --select-class=" $2; classes[$1]++; next }
    {
      # A class or a method that was never measured may be the longest.
      rest = $2 in seconds ? seconds[$2] : 999; left_out = ""; source = source_of($1, $2); count = split(listed[$2], methods, " ")
      for (i = 1; i <= count; i++) {
        test = $2 "#" methods[i]
        if (source ~ /@(BeforeAll|TestMethodOrder|Nested)/ || !index(source, "void " methods[i] "(")) { rest += seconds[test]; continue }
        print seconds[test], test, $1, cores_of(test), "--fail-if-no-tests --select-class=" $2, "--include-methodname=.*#" methods[i]
        left_out = left_out " --exclude-methodname=.*#" methods[i]
      }
      print rest + 0, $2, $1, cores_of($2), "--select-class=" $2, left_out ? left_out : "--fail-if-no-tests"
    }
    END { for (module in shared) { name = module; sub(/.*\//, "", name); print 2 * classes[module], name, module, 1, "--fail-if-no-tests" shared[module] } }' \
    "$slow_classes" - | sort -k1,1nr -k2
}

# repeated ROUNDS prints the jobs on its input that many times, each round under other names.
repeated() {
  awk -v rounds="$1" '{ job[NR] = $0 }
    END { for (round = 1; round <= rounds; round++) for (i = 1; i <= NR; i++) { $0 = job[i]; if (rounds > 1) $2 = $2 "@" round; print } }'
}

# The cores that this process may use, one a line. There are none where taskset is missing, as on macOS.
allowed_cores() {
  { LC_ALL=C taskset -cp $$ 2>/dev/null || true; } | sed 's/.* //' | tr , '\n' | awk -F- '{ for (core = $1; core <= $NF; core++) print core }'
}

# run_queue PERCENT WIDTH runs the jobs on its input in their order. The next starts as soon as the cores that the running jobs keep
# busy, with its own, are at most that share of all cores. It may use the WIDTH cores on which the others put the least load.
# A test of a cluster keeps two cores busy on average, so five of its own would mostly stand idle. The share leaves room for their bursts.
run_queue() {
  local budget=$((cores * $1)) width=$2 name module busy arguments pid chosen load
  # By process id: the job's hundredths of a core, and the cores that it may use.
  local loads=() pinned=()
  while read -r _ name module busy arguments; do
    # A job that only waits still takes memory, so it counts as one core.
    load=$(awk -v busy="$busy" -v most="$width" 'BEGIN { printf "%d", 100 * (busy < 1 ? 1 : busy > most ? most : busy) }')
    until has_room "$load"; do sleep 0.2; done
    chosen=$(for pid in ${loads[@]+"${!loads[@]}"}; do echo "${loads[pid]} ${pinned[pid]}"; done | least_loaded "$width")
    run_job "$name" "$module" "$chosen" "$arguments" &
    loads[$!]=$load pinned[$!]=$chosen
  done
  wait
}

# has_room LOAD forgets the jobs of run_queue that have ended, and says whether another may start.
has_room() {
  local pid total=0
  for pid in ${loads[@]+"${!loads[@]}"}; do
    if kill -0 "$pid" 2>/dev/null; then total=$((total + loads[pid])); else unset "loads[pid]" "pinned[pid]"; fi
  done
  [ $total -eq 0 ] || [ $((total + $1)) -le $budget ]
}

# least_loaded COUNT reads lines "LOAD CORE,CORE...", and prints that many cores in the same form.
# Loads are squared, so that the light jobs share cores and leave the heavy ones alone.
least_loaded() {
  { cat; allowed_cores | sed 's/^/0 /'; } |
    awk '{ count = split($2, list, ","); for (i = 1; i <= count; i++) load[list[i]] += $1 * $1 / count } END { for (core in load) print load[core], core }' |
    sort -k1,1n -k2,2n | awk -v count="$1" 'NR <= count { printf "%s%s", (NR > 1 ? "," : ""), $2 }'
}

# run_job NAME MODULE CORE_LIST ARGUMENTS
run_job() {
  local wrapper=() arguments
  read -r -a arguments <<<"$4"
  # A JVM answers SIGQUIT by printing its threads.
  [ -z "$3" ] || wrapper=(taskset -c "$3" timeout --foreground --signal QUIT --kill-after 5 "$hung_after")
  [ "${1%%[#@]*}" = "$needs_the_internet" ] || wrapper+=(${own_network[@]+"${own_network[@]}"})
  launch "$1" "$2" 4 "${arguments[@]}"
}

# Keeps every core busy until this script ends.
start_busy_loops() {
  local core
  for core in $(allowed_cores); do
    (taskset -c "$core" sh -c 'while kill -0 "$0" 2>/dev/null; do :; done' $$ >/dev/null &)
  done
}
