#!/usr/bin/env bash
# Reproduces the table in journal/runs/performance-of-version-1.md. Use a quiet machine with 32 cores and 40 GB of free disk.
#
#   bench/run.sh                  every case: about an hour
#   bench/run.sh dealer margin    only these
#
# SEED     the workloads' seed. The default is a fresh one.
# CYCLES   the length of every case, in place of its own.
# KORVANE  the program to measure. The default is built from this checkout.
# PEER     a command that is given each workload's folder as well, such as "../peers/postgres/run.sh -paced".
# BOUND    the same for the value cases: a command that prints what could settle at best.
# BUSY     how many busy loops to run beside everything, the peer included.
# OUT      a folder in which to keep each record's attempts.csv, for bench/plot.py.
set -euo pipefail

declare -A shape=(
	[day]="--cycles 288"
	[audit]="--cycles 288"
	[day-rtt]="--cycles 288"
	[watched]="--cycles 16"
	[unwatched]="--cycles 16"
	[large]="--members 6000 --securities 100000 --obligations 4000000 --cycles 1 --carry 0 --cycle-ms 90000"
	[cascade]="--shape cascade"
	[dealer]="--shape dealer"
	[value]="--cycles 1 --carry 0"
	[value-tight]="--cycles 1 --carry 0 --shape tight"
	[margin]="--shape margin"
	[margin-rtt]="--shape margin"
	[late]="--late 0.005"
	[late-rtt]="--late 0.005"
	[deaths]="--faults cutoff"
	[intake]="--obligations 120000"
)
(($#)) || set -- day day-rtt cascade dealer value value-tight margin margin-rtt late late-rtt deaths intake audit unwatched watched large

work=$(mktemp -d)
loops=()
trap 'rm -rf "$work"; ((${#loops[@]} == 0)) || kill "${loops[@]}"' EXIT
seed=${SEED:-$RANDOM}
korvane=${KORVANE:-$work/korvane}
[[ -n ${KORVANE:-} ]] || go build -C "$(dirname "$0")/.." -o "$korvane" ./cmd/korvane

for ((i = 0; i < ${BUSY:-0}; i++)); do
	while :; do :; done &
	loops+=($!)
done

for case in "$@"; do
	[[ -v shape[$case] ]] || { echo "no such case: $case" >&2; exit 2; }
	rm -rf "$work/workload" "$work/record" "$work/history"
	# shellcheck disable=SC2086
	"$korvane" generate --workload "$work/workload" --seed "$seed" --cycle-ms 2000 ${shape[$case]} ${CYCLES:+--cycles $CYCLES} >/dev/null
	if [[ $case == value* ]]; then
		# A bound is for the whole book and the opening balances, so no row may miss the cut-off.
		rm -f "$work/workload/events.csv"
		sed -i -E 's/("cycle_ms": ?)2000/\14000/' "$work/workload/workload.json"
	fi
	rtt=0ms
	[[ $case != *-rtt ]] || rtt=30ms
	watchers=()
	[[ $case != watched ]] || watchers=(--console --feeds)
	limits=(--default-limits)
	[[ $case != large && $case != intake ]] || limits=()
	history=
	[[ $case != audit ]] || history=$work/history
	"$korvane" replay --workload "$work/workload" --record "$work/record" --rtt $rtt "${limits[@]}" "${watchers[@]}" --history "$history" >"$work/figures" 2>"$work/log" || { tail "$work/log"; exit 1; }
	"$korvane" check --workload "$work/workload" --record "$work/record" >"$work/log" || { cat "$work/log"; exit 1; }

	echo "== $case, seed $seed: the record keeps every promise"
	grep -E '^(Time|Ackn|Through|Settled|Event|Attempts)' "$work/figures" | sed 's/ (a p99.*//' | tr -s ' '
	awk '/^authority/ && $6 > cpu { cpu = $6 } /^(authority|titlenet|reserve)/ && $4 > mb { mb = $4 }
		END { print "Largest process " mb " MB; busiest authority " cpu " µs an obligation" }' "$work/figures"
	if [[ $history ]]; then
		TIMEFORMAT="Audit of $(du -sm "$history" | cut -f1) MB: %1R s, with %0U s of CPU"
		time "$korvane" audit --genesis "$history/genesis.json" --history "$history" 2>"$work/log"
	fi
	[[ -z ${OUT:-} ]] || cp "$work/record/attempts.csv" "$OUT/$case-$seed.csv"
	[[ -z ${BOUND:-} || $case != value* ]] || echo "Bound $($BOUND "$work/workload")"
	[[ -z ${PEER:-} || $case == value* ]] || echo "Peer $($PEER "$work/workload" 2>/dev/null | tail -1 | grep -oE '"(finality|settled_value)[^,}]*' | xargs)"
done
