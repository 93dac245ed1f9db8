#!/usr/bin/env bash
# Measures what an obligation costs an authority in processor time and disk, for the table in journal/runs/performance-of-version-1.md.
# Each case plays one workload on a fresh local cluster, and checks the record. Use a quiet machine with 32 cores.
#
#   bench/cost.sh                 the first two cases
#   bench/cost.sh signed          both parties sign every row
#   bench/cost.sh venues          every row comes from a venue
#   bench/cost.sh sides           each party sends its own side of every row
#
# RATE     obligations a second. The default is 60,000.
# CYCLES   how many cycles of two seconds. The default is 8.
# SEED     the workload's seed. The default is a fresh one.
# KORVANE  the program to measure. The default is built from this checkout.
# GENERATE and REPLAY are further flags for those commands, such as "--members 6000" and "--shards 4".
# PROFILE  a folder in which to keep eight seconds of authority 3's processor profile, as CASE.pprof.
set -euo pipefail

declare -A flags=([signed]="" [venues]="--venues 1" [sides]="--one-sided 1")
(($#)) || set -- signed venues

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
seed=${SEED:-$RANDOM}
korvane=${KORVANE:-$work/korvane}
[[ -n ${KORVANE:-} ]] || go build -C "$(dirname "$0")/.." -o "$korvane" ./cmd/korvane

# shellcheck disable=SC2086
"$korvane" generate --workload "$work/workload" --seed "$seed" --cycle-ms 2000 --cycles "${CYCLES:-8}" --obligations $((2 * ${RATE:-60000})) ${GENERATE:-} >/dev/null

# bytes prints the size of the files under some folders.
bytes() { find "$@" -type f -printf '%s\n' | awk '{ sum += $1 } END { printf "%.0f", sum }'; }

# profile waits until an authority has stored a megabyte of batches, and then asks for its profile.
profile() {
	until [[ -d $1/blobs ]] && (($(bytes "$1/blobs" 2>/dev/null) > 1000000)); do sleep 0.2; done
	sleep 3
	local address
	address=$(sed -n "s/^debug_listen *= *[\"']\(.*\)[\"']/\1/p" "$1/../node.toml")
	curl -s -o "$2" "http://$address/debug/pprof/profile?seconds=8"
}

for case in "$@"; do
	[[ -v flags[$case] ]] || { echo "no such case: $case" >&2; exit 2; }
	rm -rf "$work/cluster" "$work/record"
	[[ -z ${PROFILE:-} ]] || profile "$work/cluster/authority-3/data" "$PROFILE/$case.pprof" &
	# shellcheck disable=SC2086
	"$korvane" replay --workload "$work/workload" --record "$work/record" --data "$work/cluster" ${flags[$case]} ${REPLAY:-} >"$work/figures" 2>"$work/log" ||
		{ tail "$work/log"; kill $!; exit 1; }
	wait
	"$korvane" check --workload "$work/workload" --record "$work/record" >"$work/log" || { cat "$work/log"; exit 1; }

	echo "== $case, seed $seed: the record keeps every promise"
	grep -E '^(Time|Ackn|Through)' "$work/figures" | sed 's/ (a p99.*//' | tr -s ' '
	rows=$(awk '/^Obligations/ { gsub(",", "", $2); print $2 }' "$work/figures")
	awk '/^authority/ { split($1, name, "/"); cpu[name[2] + 0] += $6; if ($4 > mb) mb = $4 }
		END { for (a in cpu) { sum += cpu[a]; if (cpu[a] > most) most = cpu[a] }
			printf "Processor %.1f µs an obligation at the busiest authority, %.1f on average; largest process %d MB\n", most, sum / 7, mb }' "$work/figures"
	for folder in "$work"/cluster/authority-3/data/*/; do
		echo "$(basename "$folder") $(bytes "$folder")"
	done | awk -v rows="$rows" '{ all += $2; parts = parts sprintf(", %s %.1f", $1, $2 / rows) }
		END { printf "Disk %.1f bytes an obligation%s\n", all / rows, parts }'
done
