#!/usr/bin/env python3
"""Shows, host by host, where the time goes between a cut-off and finality.

    bench/phases.py sample PID >LOGS/NAME.samples    on each host, beside the node NAME, which runs with KORVANE_LOG=debug
    bench/phases.py report GENESIS LOGS              once every NAME.log and NAME.samples is in LOGS

For each step of a cycle, the report says when half, 90% and all of the hosts that take it had done so, and who was last.
It then says what those hosts' cores, links and disks did between the previous step's 90% and this one's.
"""
import bisect, collections, datetime, glob, json, math, os, re, sys, time

PERIOD = 0.025
FIELDS = "at node user system idle iowait steal sent_bytes disk_ms disk_bytes".split()
LINE = re.compile(r"time=(\S+) level=DEBUG msg=(\w+) node=(\w+)/\d kind=(\w+) stream=(\d) number=(\d+)(?: state_machine=([a-z]+))?")


def sample(pid):
    disks = [d for d in os.listdir("/sys/block") if os.path.exists(f"/sys/block/{d}/device")]
    while os.path.exists(f"/proc/{pid}"):
        own = open(f"/proc/{pid}/stat").read().rsplit(")", 1)[1].split()
        user, nice, system, idle, iowait, irq, softirq, steal = map(int, open("/proc/stat").readline().split()[1:9])
        sent = max(int(line.split(":")[1].split()[8]) for line in open("/proc/net/dev") if ":" in line and "lo:" not in line)
        stats = [open(f"/sys/block/{d}/stat").read().split() for d in disks]
        print(f"{time.time() * 1000:.0f}", int(own[11]) + int(own[12]), user + nice, system + irq + softirq, idle, iowait, steal,
              sent, max(int(s[9]) for s in stats), 512 * sum(int(s[6]) for s in stats), flush=True)
        time.sleep(PERIOD)


def used(samples, begin, end):
    """Returns by how much each of a host's counters rose between two times."""
    first = max(0, bisect.bisect_right(samples, [begin]) - 1)
    last = min(len(samples) - 1, max(first + 1, bisect.bisect_left(samples, [end])))
    return collections.Counter({name: b - a for name, a, b in zip(FIELDS, samples[first], samples[last])})


def usage_text(rise):
    ticks = sum(rise[name] for name in ("user", "system", "idle", "iowait", "steal")) or 1
    share = lambda count: f"{100 * count / ticks:.0f}%"
    others = max(0, rise["user"] + rise["system"] - rise["node"])
    per_second = lambda name: f"{rise[name] / 1000 / max(rise['at'], 1):.0f}"
    return [share(rise["node"]), share(others), share(rise["steal"]), share(rise["idle"] + rise["iowait"]),
            per_second("sent_bytes"), f"{100 * rise['disk_ms'] / max(rise['at'], 1):.0f}%", per_second("disk_bytes")]


def report(genesis_path, logs):
    genesis = json.load(open(genesis_path))
    samples = {os.path.basename(path).split(".")[0]: [list(map(int, line.split())) for line in open(path) if len(line.split()) == len(FIELDS)]
               for path in glob.glob(f"{logs}/*.samples")}
    steps = collections.defaultdict(dict)  # by step and host, when that first took it
    for host in samples:
        for m in LINE.finditer(open(f"{logs}/{host}.log", errors="replace").read()):
            at = datetime.datetime.fromisoformat(m[1].replace("Z", "+00:00")).timestamp() * 1000
            steps[m[3], m[2], m[4], int(m[5]), int(m[6]), m[7]].setdefault(host, at)
    by_cycle = collections.defaultdict(list)
    for step, hosts in steps.items():
        times = sorted(hosts.values())
        cycle, half = divmod(times[(len(times) - 1) // 2] - genesis["origin_ms"], genesis["cycle_ms"])
        if half < genesis["cycle_ms"] / 2 and step[5] != "shard":
            by_cycle[int(cycle)].append((half, step, hosts))
    for cycle, taken in sorted(by_cycle.items()):
        cutoff = genesis["origin_ms"] + cycle * genesis["cycle_ms"]
        print(f"\nCycle {cycle}\n| hosts | step | half, ms | 90% | last | who | node's cores | other work | stolen | idle | sent, MB/s | disk busy | written, MB/s |")
        for group in ("authority", "titlenet", "reserve"):
            rise = sum((used(s, cutoff - 10_000, cutoff) for host, s in samples.items() if host.startswith(group)), collections.Counter())
            print("|", " | ".join([group, "the last 10 s of intake", "", "", "", "", *usage_text(rise)]), "|")
        previous = cutoff
        for half, (group, what, kind, stream, number, _), hosts in sorted(taken, key=lambda t: t[0]):
            times = sorted(hosts.values())
            most = times[max(0, math.floor(0.9 * len(times)) - 1)]
            rise = sum((used(samples[host], min(previous, most - 1), most) for host in hosts), collections.Counter())
            previous = most
            name = f"{['', 'bonds ', 'cash '][stream]}{kind} {number} {what}"
            print("|", " | ".join([group, name, f"{half:.0f}", f"{most - cutoff:.0f}", f"{times[-1] - cutoff:.0f}", max(hosts, key=hosts.get), *usage_text(rise)]), "|")


if __name__ == "__main__":
    if sys.argv[1:2] == ["sample"] and len(sys.argv) == 3:
        sample(sys.argv[2])
    elif sys.argv[1:2] == ["report"] and len(sys.argv) == 4:
        report(*sys.argv[2:])
    else:
        sys.exit(__doc__)
