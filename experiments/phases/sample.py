#!/usr/bin/env python3
"""Prints one JSON line a second about this machine and, given the URL of a node's metrics, about that node."""
import json
import os
import sys
import time
import urllib.request

PREFIXES = ("driftwood_ingest_", "driftwood_edge_", "driftwood_work_", "driftwood_fence_", "driftwood_store_", "driftwood_sequencer_",
            "driftwood_directory_", "driftwood_cluster_bytes", "driftwood_cluster_extents", "driftwood_cluster_unrewritten",
            "driftwood_cluster_head", "driftwood_cluster_nodes", "driftwood_repair_sweeps", "process_cpu", "process_resident")


def rows(path):
    with open(path) as file:
        return [line.replace(":", " ").split() for line in file]


def machine():
    disks = [row for row in rows("/proc/diskstats") if os.path.exists(f"/sys/block/{row[2]}/device")]
    return {
        "at": time.time(),
        "cores": os.cpu_count(),
        "ticks": [int(count) for count in rows("/proc/stat")[0][1:9]],
        "links": {row[0]: [int(row[1]), int(row[9])] for row in rows("/proc/net/dev")[2:]},
        "disks": {row[2]: [512 * int(row[5]), 512 * int(row[9]), int(row[12])] for row in disks},
        "stalled": {kind: int(rows(f"/proc/pressure/{kind}")[0][-1].split("=")[1]) for kind in ("cpu", "io")},
    }


def metrics(url):
    try:
        lines = urllib.request.urlopen(url, timeout=0.8).read().decode().splitlines()
    except OSError:
        return {}
    pairs = (line.rsplit(" ", 1) for line in lines if line.startswith(PREFIXES))
    return {name.removeprefix("driftwood_"): float(value) for name, value in pairs}


while True:
    time.sleep(1 - time.time() % 1)
    sample = machine()
    if len(sys.argv) > 1:
        sample["metrics"] = metrics(sys.argv[1])
    print(json.dumps(sample, separators=(",", ":")), flush=True)
