#!/usr/bin/env python3
"""Runs a scenario, and prints what the relay's processes cost during stretches of its load. See README.md."""
import argparse
import collections
import glob
import os
import re
import subprocess
import sys
import tempfile
import threading
import time

sys.dont_write_bytecode = True
import stages

VERDICT = re.compile(r"capacity:|latency:|relay cpu:|checker: F|violation:|invalid run|driftsim:")


def read(path):
    try:
        with open(path) as file:
            return file.read()
    except OSError:  # the thread or the process has ended
        return ""


def children(pid):
    return [int(path.split("/")[2]) for path in glob.glob("/proc/[0-9]*/status") if f"\nPPid:\t{pid}\n" in read(path)]


def nodes_of(simulator):
    return sorted(pid for pid in children(simulator) if "\0serve\0" in read(f"/proc/{pid}/cmdline"))


def counts(nodes):
    total = collections.Counter()
    for pid in nodes:
        stat = read(f"/proc/{pid}/stat").rsplit(")", 1)[1].split()
        total["cpu"] += (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")
        total["faults"] += int(stat[7])
        total.update({name: int(count) for name, count in (line.split(":") for line in read(f"/proc/{pid}/io").splitlines())})
        for status in glob.glob(f"/proc/{pid}/task/*/status"):
            total["switches"] += sum(map(int, re.findall(r"ctxt_switches:\s+(\d+)", read(status))))
    return total


def share_cores(simulator, kept):
    cores = sorted(os.sched_getaffinity(0))
    for pid, some in [(simulator, cores[:kept])] + [(node, cores[kept:]) for node in nodes_of(simulator)]:
        subprocess.run(["taskset", "-acp", ",".join(map(str, some)), str(pid)], stdout=subprocess.DEVNULL, check=False)


def measure(args, simulator, began):
    for stretch in args.stretch:
        start, end, rate = map(float, stretch.split(":"))
        time.sleep(max(0, began + start - time.time()))
        nodes = nodes_of(simulator)
        before, since = counts(nodes), time.time()
        recording = f"{args.profile}.{start:.0f}"
        if args.profile:
            subprocess.run(["perf", "record", "-qg", "-F", "1999", "-o", recording, "-p", ",".join(map(str, nodes)), "--", "sleep", str(end - start)], check=False)
        else:
            time.sleep(end - start)
        used, seconds = counts(nodes) - before, time.time() - since
        units, unit = (rate * seconds, "commit") if rate else (seconds, "second")
        print(f"{args.name} {start:.0f}-{end:.0f} s: {used['cpu'] / seconds:.3f} cores; a {unit}: {1e6 * used['cpu'] / units:.0f} us, {used['switches'] / units:.2f} switches, "
              f"{used['syscr'] / units:.2f} reads, {used['syscw'] / units:.2f} writes, {used['wchar'] / units / 1e3:.0f} KB, {used['faults'] / units:.2f} faults", flush=True)
        if args.profile:
            args.recordings.append((recording, rate * (end - start) or end - start))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario")
    parser.add_argument("--simulator", default="bin/driftsim")
    parser.add_argument("--relay-bin", default="bin/driftwood")
    parser.add_argument("--stretch", action="append", default=[], metavar="FROM:TO:RATE", help="seconds of the load, and its commits a second or 0")
    parser.add_argument("--from-line", default="starting the load", help="the simulator's line from which those seconds count")
    parser.add_argument("--simulator-cores", type=int, help="give the simulator so many cores, and the nodes the others together")
    parser.add_argument("--profile", metavar="FILE", help="record each stretch with perf, and print its stages")
    parser.add_argument("--log", default=os.devnull, help="where all of the simulator's output goes")
    args, others = parser.parse_known_args()
    args.name, args.recordings = os.path.basename(args.scenario).removesuffix(".yaml"), []
    with tempfile.TemporaryDirectory() as logs, open(args.log, "w", buffering=1) as log:
        run = subprocess.Popen([args.simulator, "run", args.scenario, "--relay-bin", args.relay_bin, "--logs", logs, *others], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        for line in run.stdout:
            log.write(line)
            if line.startswith("asking the relay to crawl") and args.simulator_cores:
                share_cores(run.pid, args.simulator_cores)
            if line.startswith(args.from_line):
                threading.Thread(target=measure, args=(args, run.pid, time.time())).start()
            if VERDICT.match(line):
                print(args.name, " ".join(line.split())[:130], flush=True)
        run.wait()
    for recording, units in args.recordings:
        print(args.name, stages.summary(stages.fold(recording), units))
    print(args.name, "exit", run.returncode)
    return run.returncode


sys.exit(main())
