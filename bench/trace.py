#!/usr/bin/env python3
"""Shows where the milliseconds go between a cut-off and finality.

    KORVANE_LOG=debug korvane replay --workload W --record R --data DATA
    bench/trace.py DATA R

A step's time is when a quorum of the nodes that take it had done so. The workload
should have no reservations, since steps are told apart only by their order.
"""
import collections, csv, datetime, glob, json, re, sys

data, record = sys.argv[1:3]
genesis = json.load(open(f"{data}/genesis.json"))
LINE = re.compile(r"time=(\S+) level=DEBUG msg=(\w+) node=(\w+)/\d kind=(\w+) stream=(\d) number=(\d+)(?: state_machine=([a-z]+))?")

times = collections.defaultdict(dict)  # step -> log file -> first time
for path in glob.glob(f"{data}/**/*.log", recursive=True):
    for m in LINE.finditer(open(path, errors="replace").read()):
        at = datetime.datetime.fromisoformat(m[1].replace("Z", "+00:00")).timestamp() * 1000 - genesis["origin_ms"]
        times[m[2], m[3], m[4], int(m[5]), int(m[6]), m[7]].setdefault(path, at)
steps = []
for step, nodes in times.items():
    quorum = 5 if step[1] == "authority" else 3
    if len(nodes) >= quorum:
        steps.append((sorted(nodes.values())[quorum - 1], step))
steps.sort()

cycles = []
for line in csv.DictReader(open(f"{record}/attempts.csv")):
    if line["verdict"] == "commit":
        cutoff, final = float(line["cutoff_ms"]), max(float(line["titlenet_ms"]), float(line["reserve_ms"]))
        seen, cycle = collections.Counter(), {"members hear both ledgers": final - cutoff}
        for at, (what, _, kind, stream, _, machine) in steps:
            if cutoff <= at <= final:
                name = f"{['', 'bonds ', 'cash '][stream]}{kind} # {what}{' for intake' if machine == 'shard' else ''}"
                seen[name] += 1
                cycle[name.replace("# ", f"{seen[name]} " if stream else "")] = at - cutoff
        cycles.append(cycle)

slowest = sorted(cycles, key=lambda c: c["members hear both ledgers"])[-3:]
rows = []
for name in {name for cycle in cycles for name in cycle}:
    values = sorted(c[name] for c in cycles if name in c)
    if 2 * len(values) > len(cycles):
        rows.append((values[len(values) // 2], name))
print(f"{'ms after cut-off':30} median  slowest three")
for median, name in sorted(rows):
    print(f"{name:30} {median:6.1f} " + "".join(f"{c[name]:6.1f}" if name in c else "     -" for c in slowest))

# What settlement keeps from other uses: the cash that one replica holds locked, and for how long.
log = next(path for path in glob.glob(f"{data}/**/*.log", recursive=True) if "node=reserve/" in open(path, errors="replace").read())
held = [(datetime.datetime.fromisoformat(at.replace("Z", "+00:00")).timestamp(), int(cents))
        for at, cents in re.findall(r"time=(\S+) level=DEBUG msg=held \S+ cents=(\d+)", open(log).read())]
area = sum(cents * (until - at) for (at, cents), (until, _) in zip(held, held[1:]))
print(f"cash locked: at most {max(c for _, c in held) / 1e8:,.0f} million, {area / 1e8 / len(cycles):,.1f} million-seconds a cycle")
