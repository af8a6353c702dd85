# What the scripts share: a registry and nodes n1 to n9 as real processes. bin/known-issues gives each script
# a directory in $DIR and a hundred ports from $BASE, and afterwards ends its processes and deletes that directory.
: "${DIR:?run this through bin/known-issues}" "${BASE:?}"
lib=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
streamlift=$lib/../../../bin/streamlift
registry_address=127.0.0.1:$BASE
heap=600m
declare -A pid

# The three ways to end. Any other status counts as a failed set-up, so that a slip in a script does not pass for a bug.
still_there() { echo "$*"; exit 10; }
passed() { echo "$*"; exit 0; }
not_set_up() { tail -n 5 "$DIR"/*.log 2>/dev/null | cut -c1-250; echo "$*"; exit 2; }

address() { echo "127.0.0.1:$((BASE + 10 * $1))"; }
url() { echo "${scheme:-http}://127.0.0.1:$((BASE + 10 * $1 + 1))"; }
export STREAMLIFT_CONNECT=$(address 1),$(address 2),$(address 3)

sl() { "$streamlift" "$@" 2>&1; }
curl() { command curl -s --noproxy '*' "$@"; }
# within SECONDS COMMAND... repeats the command until it succeeds.
within() {
  local end=$((SECONDS + $1))
  until "${@:2}" >/dev/null 2>&1; do
    ((SECONDS < end)) || return 1
    sleep .3
  done
}

# serve KIND NAME [OPTION...]
serve() {
  STREAMLIFT_JAVA_OPTS=-Xmx$heap "$streamlift" "$1" run --name "$2" --data-dir "$DIR/$2" --registry "$registry_address" \
    ${certificates:+--tls "$certificates/$2"} "${@:3}" >>"$DIR/$2.log" 2>&1 &
  pid[$2]=$!
}
registry() { serve registry r1 --listen "$registry_address" --create; }
# launch N [OPTION...] starts a node, which obeys the faults that are written to $DIR/faultsN.
launch() { serve node "n$1" --listen "$(address "$1")" --loops 1 --no-warm-up --fault-file "$DIR/faults$1" "${@:2}"; }
await() { within 90 curl -f -m 5 "$(url "$1")/healthz" || not_set_up "n$1 did not start"; }
nodes() {
  local n
  for n; do launch "$n"; done
  for n; do await "$n"; done
}
alive() { kill -0 "${pid[$1]}" 2>/dev/null; }
crash() { kill -KILL "${pid[$1]}"; wait "${pid[$1]}"; } 2>/dev/null

# http N PATH [CURL OPTION...] asks that node about a stream.
http() { curl -m 40 "$(url "$1")/v1/streams/$2" "${@:3}"; }
# append N STREAM TEXT [ID] succeeds if the event is acknowledged.
append() { http "$1" "$2/events" -f -o /dev/null -d "{\"events\": [{${4:+\"id\": \"$4\", }\"data\": \"$3\"}]}"; }
default_factor_3() { sleep 2; sl settings --default-factor 3 >/dev/null && sleep 1 || not_set_up "the default factor was not set"; }
# Creates streams with that prefix until n1 leads one, and prints its name.
led_by_n1() {
  local i
  for i in $(seq 60); do
    append 2 "$1$i" base && http 2 "$1$i" | grep -q '"nodes":\["n1"' && echo "$1$i" && return
  done
  return 1
}

# Makes what is started from here on a secured cluster of up to four nodes.
secure() {
  certificates=$DIR/certificates scheme=https
  sl certs create --dir "$certificates" --registry r1 --node n1 n2 n3 n4 >/dev/null || not_set_up "no certificates were made"
  export STREAMLIFT_TLS=$certificates/operator CURL_CA_BUNDLE=$certificates/ca.pem
}
token() { sl token create "$@" | grep '^slt_'; }
# as TOKEN PATH [CURL OPTION...] asks n1 with that token.
as() { curl -m 20 -H "Authorization: Bearer $1" "$(url 1)/v1/$2" "${@:3}"; }
# create TOKEN STREAM
create() { within 20 as "$1" "streams/$2/events" -f -d '{"events": [{"data": "hello"}]}' || not_set_up "$2 was not created"; }
# start_wave TOKEN BODY prints the wave's id, or fails.
start_wave() { as "$1" waves -d "$2" | tee "$DIR/answer" | sed -n 's/^{"id":\([0-9]*\).*/\1/p' | grep .; }
