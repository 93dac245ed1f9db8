#!/usr/bin/env bash
# Measures finality and acknowledgements on hard books and at high rates. Use a quiet machine with 32 cores.
# Each case plays one workload on a fresh local cluster, checks the record, and prints one line.
#
#   bench/peak.sh CASE...
#
#   calm, calm-rtt   40,000 obligations a cycle, with no distance and with 30 ms between sites
#   crossing         a million a cycle with a closing auction, at 30 ms
#   syndicate        600,000 a cycle with a new issue, at 30 ms
#   rush             3 million a cycle, a million of them in the last 10 s of the later cycles, at 30 ms
#   venues=RATE, signed=RATE, sides=RATE   so many obligations a second for 30 s, sent in that way
#
# SEED       the workloads' seed. The default is a fresh one.
# CYCLES     how many cycles have new trades, in place of the case's own number.
# KORVANE    the program to measure. The default is built from this checkout.
# GENERATOR  the program that makes the workloads, for a KORVANE that lacks a shape. The default is KORVANE.
# REPLAY     further flags for korvane replay, such as "--clients 600".
set -euo pipefail

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
seed=${SEED:-$RANDOM}
korvane=${KORVANE:-$work/korvane}
[[ -n ${KORVANE:-} ]] || go build -C "$(dirname "$0")/.." -o "$korvane" ./cmd/korvane

# choose sets the flags with which a case is made and played.
choose() {
	local steady="--cycle-ms 5000 --cycles ${CYCLES:-6} --obligations"
	case $1 in
	calm) make="--cycle-ms 2000 --cycles ${CYCLES:-8}" play="" ;;
	calm-rtt) make="--cycle-ms 2000 --cycles ${CYCLES:-8}" play="--rtt 30ms" ;;
	crossing) make="--shape crossing --obligations 1000000 --cycle-ms 20000 --cycles ${CYCLES:-4}" play="--rtt 30ms --venues 0.9 --shards 4" ;;
	syndicate) make="--shape syndicate --obligations 600000 --cycle-ms 10000 --cycles ${CYCLES:-4}" play="--rtt 30ms --venues 0.9 --shards 4" ;;
	rush) make="--shape close --members 6000 --securities 100000 --skew 1.28 --obligations 3000000 --cycle-ms 60000 --cycles ${CYCLES:-4}" play="--rtt 30ms --venues 0.9 --mandate-limit 1000000000000000000 --shards 4" ;;
	venues=*) make="$steady $((5 * ${1#*=}))" play="--venues 1 --shards 4" ;;
	signed=*) make="$steady $((5 * ${1#*=}))" play="--shards 4" ;;
	sides=*) make="$steady $((5 * ${1#*=}))" play="--one-sided 1 --shards 4" ;;
	*) echo "no such case: $1" >&2 && exit 2 ;;
	esac
}

# report prints the figures of korvane replay on one line.
report() {
	grep -E '^(Time|Ackn|Through|Settled|Attempts)' "$work/figures" | sed 's/ (a p99.*//; s/^Time to //; s/^Acknowledgement wait/ack/' | tr -s ' ' | paste -sd';' | tr -d '\n'
	awk '/^authority/ { if ($6 > cpu) cpu = $6; if ($4 > mb) mb = $4 } END { print "; authority " cpu " µs a row, " mb " MB" }' "$work/figures"
}

for case in "$@"; do
	choose "$case"
	rm -rf "$work/workload" "$work/record"
	# shellcheck disable=SC2086
	{
		"${GENERATOR:-$korvane}" generate --workload "$work/workload" --seed "$seed" $make &&
			"$korvane" replay --workload "$work/workload" --record "$work/record" $play ${REPLAY:-} >"$work/figures" &&
			"$korvane" check --workload "$work/workload" --record "$work/record"
	} >"$work/log" 2>&1 || { echo "$case, seed $seed, failed:" && tail -n 8 "$work/log" && exit 1; }
	echo "$case, seed $seed: $(report)"
done
