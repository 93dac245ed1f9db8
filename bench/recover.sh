#!/usr/bin/env bash
# Times the runbook's recovery of each group, from one disk, after a day of the brief's volume.
#
#   bench/recover.sh [CYCLES [OBLIGATIONS [CYCLE-MS]]]      by default 288 cycles of 40,000, played at one a second
#
# LOST      the groups to recover in turn. The default is "titlenet reserve authority".
# GENERATE  further flags for korvane generate, such as "--seed 7".
#
# The network is a day old, so everything since the genesis is run again: as much as the most that follows a closing state.
# BenchmarkAge in test/faults shows what the network's age adds to that.
#
# Each time runs from the first export to the first cycle that is cut and settled afterwards. Cycles last 5 s by then, so
# add one real cycle for a ledger's motion. A quorum of new nodes is restored side by side on this one host.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$(mktemp -d)
declare -A pid config
trap 'kill "${pid[@]}" 2>/dev/null || true; wait; [[ ${KEEP:-} ]] || rm -rf "$work"' EXIT
go build -o "$work/korvane" ./cmd/korvane
cd "$work"
genesis=(--genesis "$work/cluster/genesis.json")
patient=("${genesis[@]}" --timeout 10m)
korvane() { "$work/korvane" "$@"; }

size() { [[ $1 == authority ]] && echo 7 || echo 4; }
seats() { seq -f "$1-%g" 0 $(($(size "$1") - 1)); }
start() {
	"$work/korvane" node --config "${config[$1]}" >>"$1.log" 2>&1 &
	pid[$1]=$!
}
enact() {
	local motion
	motion=$(korvane motion propose "${patient[@]}" --authority 0 "$@" | awk '/^Motion/ { print $2 }')
	for authority in 1 2 3 4; do korvane motion approve "${patient[@]}" --authority $authority "$motion"; done
	korvane motion show "${patient[@]}" --authority 0 --wait "$motion"
}
export_ledgers() {
	for ledger in titlenet reserve; do
		[[ $ledger == "$lost" ]] || korvane export --daily "${patient[@]}" --history "$lost" --as $ledger --key cluster/issuers/$ledger.key
	done
}
decree() {
	for authority in 0 1 2 3 4; do korvane recover sign "${patient[@]}" --history "$lost" --authority $authority --key cluster/operators/authority-$authority.key "$1"; done
	korvane recover order "${patient[@]}" "$1"
}
# settles waits for the cycle that a new motion's cut opens to be final.
settles() {
	local cycle
	cycle=$(enact cycle 5s | sed -n 's/.*in force from cycle \([0-9]*\)\./\1/p' | tail -1)
	until korvane positions "${patient[@]}" --member M0001 --cycle "$cycle" >/dev/null 2>&1; do sleep 0.2; done
}
lap() {
	laps+=", $1 $((SECONDS - since))"
	since=$SECONDS
}

recover() {
	local lost=$1 restores=() began
	for seat in $(seats "$lost"); do
		korvane keygen --dir "new/$seat" --node "${seat/-//}" --address "$(awk -v seat="${seat/-//}" '$1 == seat { print $3 "," $4 }' roster)"
		korvane join --dir "new/$seat" "${genesis[@]}" --hash "$(awk 'NR == 1 { print $NF }' roster)" --newcomer
		kill -9 "${pid[$seat]}"
	done
	sleep 12
	laps='' since=$SECONDS began=$SECONDS

	korvane export --history "$lost" --disk "${config[$lost-$(($(size "$lost") - 1))]}"
	if [[ $lost == authority ]]; then
		export_ledgers
		lap export
		korvane recover dismiss "${patient[@]}" dismissal.json
		decree dismissal.json
		lap dismiss
	else
		enact shut-out "$lost"
		korvane export --daily "${patient[@]}" --history "$lost" --as authority/0 --key cluster/operators/authority-0.key
	fi
	export_ledgers
	lap export
	korvane recover plan "${patient[@]}" --history "$lost" "$lost.json" new/"$lost"-*/public.json
	lap plan
	if [[ $lost == authority ]]; then
		decree "$lost.json"
	else
		korvane recover sign "${patient[@]}" --history "$lost" --key "cluster/issuers/$lost.key" "$lost.json"
		enact recover "$lost.json"
	fi
	lap approve
	for seat in $(seats "$lost"); do
		config[$seat]=new/$seat/$seat/node.toml
		if ((${#restores[@]} <= 2 * $(size "$lost") / 3)); then
			korvane recover restore --history "$lost" --config "${config[$seat]}" "$lost.json" &
			restores+=($!)
		fi
	done
	for restore in "${restores[@]}"; do wait "$restore"; done
	lap restore
	for seat in $(seats "$lost"); do start "$seat"; done
	until korvane roster "${patient[@]}" --save cluster/genesis.json >roster; do sleep 0.2; done
	settles
	lap settle
	echo "$lost: $((SECONDS - began)) s in all$laps; the export has $(du -sm "$lost" | cut -f1) MB" >&3
	rm -rf "$lost" cluster/"$lost"-*/data
}

exec 3>&1 >steps.log 2>&1
trap 'tail steps.log >&3' ERR
set -E
# shellcheck disable=SC2086
korvane generate --shape brief --cycles "${1:-288}" --obligations "${2:-40000}" --cycle-ms "${3:-1000}" --workload day ${GENERATE:-}
korvane replay --workload day --record record --data cluster --shards 8 >figures
korvane check --workload day --record record
grep -E '^(Time|Ackn|Settled)' figures >&3
rm -rf day record
for seat in $(seats authority; seats titlenet; seats reserve); do
	config[$seat]=cluster/$seat/node.toml
	start "$seat"
done
until korvane roster "${patient[@]}" >roster; do sleep 0.2; done
settles
for group in ${LOST:-titlenet reserve authority}; do recover "$group"; done
korvane export "${patient[@]}" --history afterwards
korvane audit "${genesis[@]}" --history afterwards | grep -E '^(PASSED|Obligations)' >&3
