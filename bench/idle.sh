#!/usr/bin/env bash
# Measures how many cores the 15 nodes use together: idle, and at the brief's real 133 obligations a second. It needs Linux.
#
# KORVANE   the program to measure. The default is built from this checkout.
# CYCLE_S   the length of the one cycle that is played. The default is the real 300, and the run takes about twice that.
# WINDOW_S  for how long to measure, from a few seconds into the cycle. The default takes in the cut-off and its settlement.
# CLIENTS   how many separate clients send the obligations. The default is one.
set -euo pipefail

work=$(mktemp -d)
trap 'jobs -p | xargs -r kill; wait; rm -rf "$work"' EXIT
korvane=${KORVANE:-$work/korvane}
[[ -n ${KORVANE:-} ]] || go build -C "$(dirname "$0")/.." -o "$korvane" ./cmd/korvane
cycle=${CYCLE_S:-300}

# nanoseconds prints the processor time of all the children of a process so far.
nanoseconds() {
	for node in $(pgrep -P "$1"); do cat /proc/"$node"/task/*/schedstat; done | awk '{ sum += $1 } END { printf "%.0f", sum }'
}

# cores prints how many cores the children of a process use over the next so many seconds.
cores() {
	local before
	before=$(nanoseconds "$1")
	sleep "$2"
	awk -v used=$(($(nanoseconds "$1") - before)) -v seconds="$2" 'BEGIN { printf "%.3f", used / 1e9 / seconds }'
}

"$korvane" up --dir "$work/idle" --cycle 5m >"$work/log" 2>&1 &
sleep 6
idle=$(cores $! 10)
kill $!
wait

"$korvane" generate --workload "$work/workload" --seed $RANDOM --cycles 1 --carry 0 --cycle-ms $((cycle * 1000)) --obligations $((cycle * 400 / 3)) >"$work/log" 2>&1
"$korvane" replay --workload "$work/workload" --record "$work/record" --default-limits ${CLIENTS:+--clients $CLIENTS} >"$work/figures" 2>"$work/log" &
until grep -q '^Opening accounts' "$work/log"; do
	kill -0 $!
	sleep 0.2
done
sleep 8
busy=$(cores $! "${WINDOW_S:-$cycle}")
wait $!
"$korvane" check --workload "$work/workload" --record "$work/record" >"$work/log" || { cat "$work/log"; exit 1; }

grep -E '^(Time|Ackn)' "$work/figures" | sed 's/ (a p99.*//' | tr -s ' '
echo "The record keeps every promise. Idle: $idle cores. At 133 a second: $busy cores."
