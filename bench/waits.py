#!/usr/bin/env python3
"""Measures what members wait for when a node goes silent at a cut-off, or when the rate jumps tenfold.

    bench/waits.py ./korvane 20000 calm                  the plain wait, at so many rows a second
    bench/waits.py ./korvane 20000 kill pause cut sitekill sitepause sitecut
    bench/waits.py ./korvane 60000 rush -- --venues 0.9  10 s at a tenth of that rate, and then 10 s of it before a cut-off

A fault strikes the next proposer, or two authorities and a replica of each ledger, 20 ms before a cut-off. It is undone a cycle and a half later.
Flags after -- go to korvane replay. RTT, CYCLE_MS and SEED shape the run. Its record is checked, and the last line has the worst figures.
"""
import csv
import os
import random
import subprocess
import sys
import tempfile

PROPOSER, SITE = "authority/leader", "authority/0 authority/1 titlenet/0 reserve/0"
FAULTS = {
    "kill": ("kill", "start", PROPOSER), "pause": ("pause", "resume", PROPOSER), "cut": ("partition", "heal", PROPOSER),
    "sitekill": ("kill", "start", SITE), "sitepause": ("pause", "resume", SITE), "sitecut": ("partition", "heal", SITE),
}
CYCLE = int(os.environ.get("CYCLE_MS", 3000))
CALM_CYCLES, FAULT_CYCLES = 4, 4
RUSH = 10000


def rows(path):
    with open(path) as f:
        yield from csv.DictReader(f)


def retime(path, due):
    with open(path) as f:
        header, *lines = f
    with open(path, "w") as f:
        f.write(header)
        f.writelines(f"{due(row)},{line.split(',', 1)[1]}" for row, line in enumerate(lines))


def play(korvane, rate, scenes, flags, work):
    workload, record = work + "/workload", work + "/record"
    faults = [s for s in scenes if s in FAULTS]
    cycles, length, each = CALM_CYCLES + FAULT_CYCLES * len(faults), CYCLE, rate * CYCLE // 1000
    due = lambda row: row * CYCLE // each
    if "rush" in scenes:
        before = rate * RUSH // 10000
        cycles, length, each = 1, 2 * RUSH, 11 * before
        due = lambda row: row * RUSH // before if row < before else RUSH + (row - before) * RUSH // (10 * before)
    run = lambda *args: subprocess.run([korvane, *map(str, args)], check=True, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
    run("generate", "--workload", workload, "--obligations", each, "--cycle-ms", length, "--cycles", cycles, "--short", 0,
        "--seed", os.environ.get("SEED", random.randrange(1 << 30)))
    retime(workload + "/trades.csv", due)
    with open(workload + "/faults.csv", "w") as f:
        print("at_ms,action,target", file=f)
        for i, name in enumerate(faults):
            do, undo, target = FAULTS[name]
            cutoff = (CALM_CYCLES + FAULT_CYCLES * i) * CYCLE
            print(f"{cutoff - 20},{do},{target}\n{cutoff + CYCLE * 3 // 2},{undo},{'' if undo == 'heal' else target}", file=f)
    run("replay", "--workload", workload, "--record", record, "--rtt", os.environ.get("RTT", "30ms"), *flags)
    run("check", "--workload", workload, "--record", record)
    finality = [(float(a["cutoff_ms"]), max(float(a["titlenet_ms"]), float(a["reserve_ms"])) - float(a["cutoff_ms"]))
                for a in rows(record + "/attempts.csv") if a["verdict"] == "commit" and a["titlenet_ms"] and a["reserve_ms"]]
    waits = [(float(t["at_ms"]), float(o["answered_ms"]) - float(t["at_ms"]))
             for t, o in zip(rows(workload + "/trades.csv"), rows(record + "/outcomes.csv"))]
    return faults, finality, waits


def main(korvane, rate, *words):
    split = words.index("--") if "--" in words else len(words)
    scenes, flags = words[:split], words[split + 1:]
    if scenes != ("rush",) and not set(scenes) <= {"calm", *FAULTS}:
        sys.exit(f"give rush alone, or any of calm, {', '.join(FAULTS)}")
    with tempfile.TemporaryDirectory() as work:
        try:
            faults, finality, waits = play(korvane, int(rate), scenes, flags, work)
        except subprocess.CalledProcessError as failure:
            sys.exit(f"korvane {failure.cmd[1]} exits with {failure.returncode}: {failure.stderr[-500:]}")
    worst = [0, 0]

    def stretch(name, start, end):
        mine = sorted(wait for at, wait in waits if start <= at < end)
        p50, p99 = mine[len(mine) // 2], mine[len(mine) * 99 // 100]
        final = max((wait for at, wait in finality if start <= at < end), default=0)
        worst[:] = max(worst[0], final), max(worst[1], p99)
        print(f"{name:20} finality {final:5.0f}   acknowledgement p50 {p50:5.0f}, p99 {p99:5.0f}")

    if "rush" in scenes:
        stretch("calm", RUSH // 2, RUSH)
        stretch("rush, first 2 s", RUSH, RUSH + 2000)
        stretch("rush, the rest", RUSH + 2000, 2 * RUSH + 1)
    else:
        stretch("calm", CYCLE, CALM_CYCLES * CYCLE - CYCLE // 2)
    for i, name in enumerate(faults):
        cutoff = (CALM_CYCLES + FAULT_CYCLES * i) * CYCLE
        stretch(name + ", fault", cutoff - 500, cutoff + 1000)
        stretch(name + ", down", cutoff + 1000, cutoff + CYCLE * 3 // 2)
        stretch(name + ", return", cutoff + CYCLE * 3 // 2, cutoff + CYCLE * 7 // 2)
    print(f"worst finality {worst[0]:.0f} ms, worst acknowledgement p99 {worst[1]:.0f} ms")


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) > 3 else sys.exit(__doc__)
