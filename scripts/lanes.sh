#!/bin/bash
# Races settings of `tidemark up` side by side, each with its own benchmark on its own CPUs, and prints a line for each.
# Needs Linux, curl, jq and the programs in bin/. A lane is "SEED [frozen] UP-ARGUMENTS"; a frozen plan has no summaries.
#
#   CORES=4 RUN="--scale 0.01" scripts/lanes.sh "1 --spread 8" "1 --spread 32" "1 frozen --no-cache"
set -u
cores=${CORES:-4}
dir=$(mktemp -d)
trap 'rm -rf "$dir"' EXIT

counters() {
  curl -s "$1/metrics" | awk '/^tidemark_gather_frames_total/ {f=$2} /^tidemark_gather_leaf_reads_total/ {l=$2}
    /^tidemark_gather_shard_reads_total/ {s=$2} END {printf "[%f,%f,%f]", f, l, s}'
}

lane() {
  local i=$1 seed=$2 frozen=
  shift 2
  [ "${1:-}" = frozen ] && frozen=frozen && shift
  local pin=(taskset -c $((i * cores))-$((i * cores + cores - 1))) address=127.0.0.1:$((${PORT:-9300} + i))
  "${pin[@]}" bin/tidemark up --data "$dir/$i" --listen "$address" --memory "${MEMORY:-16GiB}" "$@" >"$dir/$i.log" 2>&1 &
  local up=$!
  for _ in $(seq 600); do grep -q 'is ready' "$dir/$i.log" && break; sleep 0.1; done
  [ -n "$frozen" ] && bin/tidemark plan freeze --url "http://$address" >>"$dir/$i.log" 2>&1
  local before
  before=$(counters "$address")
  # shellcheck disable=SC2086
  timeout "${LIMIT:-1h}" "${pin[@]}" bin/tidemark-bench run --url "http://$address" --seed "$seed" --data "$dir/$i" \
    --json "$dir/$i.json" ${RUN:-} >>"$dir/$i.log" 2>&1
  jq -r --arg lane "$seed $frozen $*" --argjson a "$before" --argjson b "$(counters "$address")" '
    def r: if . >= 100 then round else . * 100 | round / 100 end;
    def wait(c): .classes[c].ms | "\(.p50 | r)/\(.p99 | r)";
    def total(f): [.processes[] | select(.role != "benchmark") | f] | add;
    def per(i): ($b[i] - $a[i]) / ($b[1] - $a[1]) | r;
    "\($lane): panel \(wait("panel")) dash \(wait("whole dashboard")) alert \(wait("alert")) adhoc \(wait("ad hoc"))"
    + " ack \(.classes["write ack"].ms.p99 | r) late \(.classes["send delay"].ms.p99 | r)"
    + " summary \((.classes.panel.paths.summary // 0) / .classes.panel.count | r) of \(.classes.panel.count)"
    + " cores \(total(.cpu_seconds) * 1000 / (.setup.to - .setup.from) | r) MB \(total(.peak_rss_bytes) / 1e6 | r)"
    + " disk \(.disk_bytes / 1e6 | r) shards \(per(2)) frames \(per(0)) load \(.writes.history_seconds | round)s"
    + " failed \([.classes[].failed] | add) wrong \(.check.wrong)/\(.check.answers)"' "$dir/$i.json" 2>/dev/null ||
    echo "$seed $frozen $*: no report: $(tail -n 2 "$dir/$i.log" | cut -c 1-100)"
  kill "$up"
  wait "$up"
}

i=0
for spec in "$@"; do
  # shellcheck disable=SC2086
  lane $i $spec &
  i=$((i + 1))
  sleep 2 # so that two clusters do not pick the same ports
done
wait
