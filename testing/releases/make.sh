# What the releases' scripts "make" share. Expects $here to be the release's directory, and $1 a checkout of the release.
# It needs JAVA_HOME at a JDK 25, ports 9100 to 9215, and 'npm ci' in testing/system-tests/src/test/node.
release=$(cd "$1" && pwd)
root=$here/../../..
work=$(mktemp -d)
client=$("$release/bin/streamlift" classpath)
jars="$(dirname "${client%%:*}")/*"

cli() { "$release/bin/streamlift" "$@" --dir "$dir"; }
program() { "$JAVA_HOME/bin/java" --sun-misc-unsafe-memory-access=allow -cp "$jars" "$here/../programs/$1.java" "${@:2}"; }
# fill PREFIX STREAMS EVENTS BYTES
fill() { program Fill "$node" "$dir/streams.txt" "$@"; }
forget_shared_memory() { for name in "$@"; do xargs rm -f <"$dir/$name/shared-memory"; done; }

# A release's script defines this again to store what the first release could not.
use_newer_features() { :; }
# The same for a backup. It is given the number of the generation that comes next.
before_generation() { :; }

clean_up() {
  for dir in "$work"/*/; do [ ! -f "$dir/cluster.json" ] || cli cluster down; done
  rm -rf "$work"
}
trap clean_up EXIT

write_history() {
  cli cluster up --nodes 4 --base-port "$port" --loops 2 --heap-mib 512
  fill one/ 24 5 40 three/ 24 5 40 recovered/ 2 6 40 long/ 1 3000 200 канал/ 1 2 40
  cli wave start --prefix three/ --factor 3 --watch
  cli wave start --prefix long/ --factor 3 --watch

  # Node 4 loses its disk, and the streams that it held alone are recovered from what is left of it.
  cli wave start --prefix recovered/ --factor 1 --onto node-4 --watch
  cli cluster stop node-4 --kill
  mv "$dir/node-4/data" "$work/old-disk-$port"
  cli cluster start node-4
  cli stream recover --all --from-dir "$work/old-disk-$port/node" --accept-data-loss
  cli rebalance --watch

  # One process dies, and one machine reboots.
  cli cluster stop node-1 --kill
  cli cluster start node-1
  cli cluster stop node-2 --kill
  forget_shared_memory node-2
  cli cluster start node-2
  cli settings --grace-seconds 600

  fill kept1/ 7 10 40 kept3/ 7 10 40
  cli wave start --prefix kept3/ --factor 3 --watch
  for prefix in kept1 kept3; do
    cli stream truncate $prefix/0 --before 4
    cli stream keep $prefix/1 --max-count 3
    cli stream keep $prefix/2 --max-age 36500d
    cli stream keep $prefix/3 --max-age 1s
    cli stream delete $prefix/4
    cli stream delete $prefix/5 --for-good
    cli stream keep $prefix/6 --max-age 36500d --max-count 8
  done

  use_newer_features

  cli token create reader --read one/ >"$dir/reader.token"
  cli token create former --read '' >"$dir/revoked.token"
  cli token revoke 2

  # The cap keeps this move from ending.
  fill moving/ 1 60 100000
  cli wave start --prefix moving/ --factor 3 --cap 0.01

  # By now the events above are sealed and flushed to tables, and the copies that moves left are freed.
  sleep 40
  node "$root/testing/system-tests/src/test/node/release/set-metadata.js" "127.0.0.1:$((port + 7))" "$large_metadata"
  printf 'grpc/%s\n' limited custom replaced >>"$dir/streams.txt"
  curl -sf "http://127.0.0.1:$((port + 7))/metrics" "http://127.0.0.1:$((port + 7))/metrics/cluster" |
    awk '$2 == "TYPE" { print $3, $4 }' | sort -u >"$here/metrics.txt"
  cli stream info moving/0
  fill one/ 24 2 40 three/ 24 2 40 late/ 8 1 40
  sort -u -o "$dir/streams.txt" "$dir/streams.txt"
  program Contents "$node" "$dir/streams.txt" >"$dir/contents.txt"
}

# A node's reserve is a file of noise that only holds room, and is made again at each start.
pack() {
  for name in "$dir"/*/shared-memory; do xargs rm -f <"$name"; done
  (cd "$dir" && shopt -s nullglob && tar --create --owner=0 --group=0 --exclude=reserve cluster.json ./*.txt ./*.token ./*/data) | xz -9 >"$here/$1.tar.xz"
}

pin_stopped() {
  dir=$work/stopped port=9100 node=127.0.0.1:9106
  write_history
  cli cluster down
  pack stopped
}

pin_killed() {
  dir=$work/killed port=9200 node=127.0.0.1:9206
  write_history
  # These events are only in the journals when the processes die.
  for i in {0..7}; do
    curl -sf "http://127.0.0.1:9207/v1/streams/unsealed%2F$i/events" -d '{"events": [{"data": "last words"}]}'
  done
  cat "$dir"/*/pid | xargs kill -KILL
  cli cluster stop --kill node-{1..4} registry-{1..3}
  pack killed
}

pin_client() {
  tr : '\n' <<<"$client" | grep '/streamlift-[^/]*$' | xargs -n1 basename | tar --create --owner=0 --group=0 -C "${jars%/*}" -T - | xz -9 >"$here/java-client.tar.xz"
  "$JAVA_HOME/bin/javac" -cp "$jars" -d "$work/classes" "$release"/protocol/src/test/java/io/streamlift/protocol/fuzz/Samples.java \
    "$root"/protocol/src/test/java/io/streamlift/protocol/fuzz/GoldenMessages.java
  "$JAVA_HOME/bin/java" -cp "$jars:$work/classes" io.streamlift.protocol.fuzz.GoldenMessages | gzip -9n >"$here/client-protocol.txt.gz"
}

# Four generations, of which the third is full, and a digest of what each must give back.
pin_backup() {
  dir=$work/saved node=127.0.0.1:9106
  cli cluster up --nodes 3 --base-port 9100 --loops 2 --heap-mib 512
  for generation in 1 2 3 4; do
    program BackupHistory "$node" $generation
    before_generation $generation
    [ $generation != 1 ] || cli wave start --prefix three --factor 3 --watch
    # By now the large appends are sealed, and an age of one second has taken its events.
    sleep 3
    if [ $generation = 3 ]; then cli backup create "$work/backup" --full; else cli backup create "$work/backup"; fi
    cli export - | sha256sum | cut -d' ' -f1 >"$work/export-$generation.sha256"
  done
  cli cluster down
  (cd "$work" && tar --create --owner=0 --group=0 backup export-*.sha256) | xz -9 >"$here/backup.tar.xz"
}

# Every node loses power, the given ones return, and the operator vouches for them.
vouch_after_power_cut() {
  local nodes=("$dir"/node-?)
  cli cluster stop --kill "${nodes[@]##*/}"
  forget_shared_memory "${nodes[@]##*/}"
  cli cluster start "$@"
  sleep 5
  cli cluster vouch
}

use_features_of_the_third_release() {
  cli stream defaults --prefix limited/ --max-count 3
  fill limited/ 2 5 40 rolled/ 2 5 40
  cli stream defaults --prefix rolled/ --max-count 2 --existing

  # The subscribers of one restored stream have been reset, and those of two have not.
  mkdir "$work/restore-$port"
  tar xf "$here/backup.tar.xz" -C "$work/restore-$port"
  cli backup restore "$work/restore-$port/backup" --prefix plain
  cli stream confirm-reset plain
  cli backup restore "$work/restore-$port/backup" --prefix truncated
  cli backup restore "$work/restore-$port/backup" --prefix three
  cli backup restore "$work/restore-$port/backup" --prefix described --as copied
  printf '%s\n' plain truncated three copied >>"$dir/streams.txt"

  vouch_after_power_cut node-{1..3}
  fill three/ 24 1 40
  cli cluster start node-4
}

# The third node has not returned since the vouch, and the streams have gone on without it.
pin_vouched() {
  dir=$work/vouched node=127.0.0.1:9206
  cli cluster up --nodes 3 --base-port 9200 --loops 2 --heap-mib 512
  fill one/ 4 5 40 three/ 12 5 40
  cli wave start --prefix one/ --factor 1 --onto node-1 --watch
  cli wave start --prefix three/ --factor 3 --watch
  cli settings --grace-seconds 600
  vouch_after_power_cut node-{1..2}
  fill one/ 4 2 40 three/ 12 2 40
  sort -u -o "$dir/streams.txt" "$dir/streams.txt"
  program Contents "$node" "$dir/streams.txt" >"$dir/contents.txt"
  cli cluster down
  pack vouched
}
