#!/usr/bin/env bash
# Offers a local cluster more than it can take, and says what it saved, how busy the host was, and where one authority's time went.
#
#   bench/overload.sh FOLDER RATE SECONDS [FLAG OF REPLAY ...]
#
# The folder has the programs korvane and market, and is given the profile, cpu.pprof.
set -eu
cd "$1"
rate=$2 seconds=$3
shift 3
run=$(mktemp -d)
trap 'rm -rf "$run"' EXIT
./market steps -cycle-ms 10000 -seed "$RANDOM" "$run/w" "$rate:$seconds"
./korvane replay --workload "$run/w" --record "$run/r" --data "$run/c" "$@" > "$run/out" 2>&1 &
driver=$!
address() { sed -n "s/^$1_listen = \"\(.*\)\"/\1/p" "$run/c/authority-3/node.toml"; }
stored() { du -sm "$run/c/authority-3/data/blobs" 2> /dev/null | cut -f1; }
until [[ $(stored) -gt 12 ]]; do
  kill -0 $driver || { cat "$run/out"; exit 1; }
  sleep 0.2
done
curl -so cpu.pprof "http://$(address debug)/debug/pprof/profile?seconds=$((seconds / 2))" &
top -b -n 2 -d $((seconds / 2)) | awk -v driver=$driver '/^top/ { n++ } n == 2 && /^%Cpu/ { print }
  n == 2 && $NF == "korvane" && $9 > 10 { printf "%s%s%% ", $1 == driver ? "driver " : "", $9 } END { print "" }'
wait
grep -iE 'µs|late|acknowl|finality' "$run/out" | tail -8
# shellcheck disable=SC2046
./market saved "$run/w" "$run/r" $(for from in $(seq 0 4 $((2 * seconds))); do echo "$from-$((from + 4))"; done)
