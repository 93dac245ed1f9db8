#!/usr/bin/env bash
# Plays one host's part in a measurement on separate hosts. docs/operators/CAPACITY.md says in which order.
#
#   bench/host.sh serve HOST              start every process that the hosts file puts on HOST, and return
#   bench/host.sh drive SHARE [FLAG...]   play one share of the workload with those flags of korvane replay, and summarize it
#   bench/host.sh usage FROM TO           print what this host's processes used between two Unix times
#
# KORVANE  the program. The default is korvane.
# WORK     the folder that has hosts.txt, cluster/ from korvane init, and workload/share-N. The default is the present one.
# LOGS     the folder for logs and figures. The default is WORK/logs.
set -euo pipefail

korvane=${KORVANE:-korvane}
work=${WORK:-.}
logs=${LOGS:-$work/logs}
mkdir -p "$logs"

# sample notes a process's processor time in ticks, its peak memory in kB and its folder's size in kB, every 5 s until it ends.
sample() {
	local pid=$1 folder=$2 ticks
	while ticks=$(awk '{ print $14 + $15 }' "/proc/$pid/stat" 2>/dev/null); do
		echo "$EPOCHSECONDS $ticks $(awk '/^VmHWM/ { print $2 }' "/proc/$pid/status") $(du -sk "$folder" 2>/dev/null | cut -f1)"
		sleep 5
	done
}

# run_node runs a node, and runs it again whenever it asks for that with code 75.
run_node() {
	local name=$1 code=75
	while ((code == 75)); do
		"$korvane" node --config "$work/cluster/$name/node.toml" &
		local pid=$!
		echo "$pid" >"$logs/$name.pid"
		sample "$pid" "$work/cluster/$name" >>"$logs/$name.usage" &
		wait "$pid" && code=0 || code=$?
	done
	echo "$name ended with code $code"
}

case ${1:-} in
serve)
	for name in $(awk -v host="$2:" 'index($2, host) == 1 { gsub("/", "-", $1); print $1 }' "$work/hosts.txt"); do
		run_node "$name" >>"$logs/$name.log" 2>&1 &
	done
	;;
drive)
	share=share-$2
	shift 2
	folders=(--workload "$work/workload/$share" --record "$work/record/$share")
	"$korvane" replay "${folders[@]}" --cluster "$work/cluster/genesis.json" "$@" >"$logs/$share.figures" 2>"$logs/$share.log" &
	pid=$!
	sample "$pid" "$work/workload/$share" >"$logs/$share.usage" &
	wait "$pid"
	"$korvane" check "${folders[@]}" --summary "$work/record/$share.part" 2>>"$logs/$share.log" &
	pid=$!
	sample "$pid" "$work/record/$share" >"$logs/$share-check.usage" &
	wait "$pid"
	mv "$work/record/$share.part" "$work/record/$share.summary"
	;;
usage)
	for file in "$logs"/*.usage; do
		awk -v name="$(basename "$file" .usage)" -v from="$2" -v to="$3" -v hz="$(getconf CLK_TCK)" '
			$1 > from && $1 <= to && at && $2 >= ticks {
				seconds += $1 - at; used += $2 - ticks
				if (($2 - ticks) / ($1 - at) > most) most = ($2 - ticks) / ($1 - at)
			}
			NF == 4 { at = $1; ticks = $2; if ($3 > memory) memory = $3; disk = $4 }
			END { printf "%s: %.0f s of CPU, %.1f cores on average, %.1f at most; %.1f GB of memory, %.2f GB of disk\n",
				name, used / hz, seconds ? used / hz / seconds : 0, most / hz, memory * 1024 / 1e9, disk * 1024 / 1e9 }' "$file"
	done
	;;
*)
	sed -n '2,10s/^# \?//p' "$0" >&2
	exit 2
	;;
esac
