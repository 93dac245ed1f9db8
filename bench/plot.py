#!/usr/bin/env python3
"""Plots each cycle's time to finality.

    bench/plot.py OUT.png LABEL=attempts.csv... [LABEL=MS...]

A number in place of a file draws a line, for a system that gives only its percentiles. Needs matplotlib.
"""
import csv, sys

import matplotlib
matplotlib.use("Agg")
import matplotlib.pyplot as plt

figure, axes = plt.subplots(figsize=(9, 4), layout="constrained")
for label, source in (argument.rsplit("=", 1) for argument in sys.argv[2:]):
    if source.replace(".", "").isdigit():
        axes.axhline(float(source), color="grey", linestyle="--", linewidth=1)
        axes.annotate(label, (0.005, float(source)), xycoords=("axes fraction", "data"), va="bottom", color="dimgrey")
        continue
    commits = [line for line in csv.DictReader(open(source)) if line["verdict"] == "commit"]
    waits = [max(float(c["titlenet_ms"]), float(c["reserve_ms"])) - float(c["cutoff_ms"]) for c in commits]
    axes.plot([int(c["cycle"]) for c in commits], waits, ".", markersize=4, label=label)
axes.set(xlabel="cycle", ylabel="time to finality, ms")
axes.set_ylim(bottom=0)
axes.legend(loc="upper right")
figure.savefig(sys.argv[1], dpi=110)
