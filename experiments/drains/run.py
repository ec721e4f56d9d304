#!/usr/bin/env python3
"""Runs a scenario on a traced relay, and says what held each node in its drain. See README.md."""
import argparse
import collections
import glob
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time

LINE_MS = 500  # between two of a node's lines


def starve(pid):
    """Takes about a third of a node's time away, in stalls of up to 100 ms."""
    try:
        while True:
            os.kill(pid, signal.SIGSTOP)
            time.sleep(min(random.expovariate(1 / 0.015), 0.1))
            os.kill(pid, signal.SIGCONT)
            time.sleep(random.expovariate(1 / 0.03))
    except ProcessLookupError:
        pass


def simulate(args, logs):
    command = ["bin/driftsim", "run", args.scenario, "--relay-bin", "bin/driftwood", "--data", "/dev/shm", "--logs", logs]
    run, nodes = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True), []
    for line in run.stdout:
        nodes += map(int, re.findall(r"\(process (\d+)\)", line))
        if line.startswith("asking the relay to crawl"):
            for pid in nodes[len(nodes) - args.starve:]:
                threading.Thread(target=starve, args=(pid,), daemon=True).start()
        if re.match("backlog|drain:|consumers behind|violation|checker|driftsim", line):
            print(line, end="")
    return run.wait()


def rows(path, kind):
    with open(path, errors="replace") as log:
        return [{name: float(value) for name, value in re.findall(r"(\w+)=(-?[\d.]+)(?=\s)", line)} for line in log if line.startswith("TRACE " + kind)]


def steady_span(intakes):
    """Leaves out the first and the last tenth of the backlog's bytes."""
    backlog, moments, done = collections.Counter(), [], 0
    for row in intakes:
        backlog[row["t"]] += row["backlog"]
    for moment in sorted(backlog):
        done += backlog[moment]
        if 0.1 <= done / backlog.total() <= 0.9:
            moments.append(moment)
    return moments[0], moments[-1]


def mean(some, name):
    return statistics.mean([row[name] for row in some] or [0])


def describe(intake, edge):
    events = max(sum(row["n"] for row in intake), 1)
    held = " ".join(f"{name} {mean(intake, name) / LINE_MS:.0%}" for name in ("empty", "flight", "window", "room"))
    stages = " ".join(f"{name} {sum(row[name] * row['n'] for row in intake) / events:.0f}" for name in ("queued", "checked", "stored", "fenced", "ordered"))
    return f"busy {mean(intake, 'cpu') / LINE_MS / intake[0]['cores']:.0%}; {held}; ms {stages}; latest consumer {mean(edge, 'worst'):.0f} ms"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--starve", type=int, default=0, metavar="NODES", help="so many nodes lose a third of their time")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as logs:
        code = simulate(args, logs)
        nodes = [(rows(path, "I"), rows(path, "E")) for path in sorted(glob.glob(logs + "/relay*.log"))]
    first, last = steady_span([row for intake, _ in nodes for row in intake])
    for number, traces in enumerate(nodes):
        print(number, describe(*([row for row in trace if first <= row["t"] <= last] for trace in traces)))
    return code


sys.exit(main())
