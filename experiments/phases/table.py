#!/usr/bin/env python3
"""table.py FROM TO SAMPLES.jsonl.gz... says how each machine spent the time between two Unix times. LINK names its interface."""
import gzip
import json
import os
import sys

LINK = os.environ.get("LINK", "eth0")


def total(sample, prefix):
    return sum(value for name, value in sample.get("metrics", {}).items() if name.startswith(prefix))


def describe(samples):
    first, last = samples[0], samples[-1]
    seconds = last["at"] - first["at"]
    ticks = [b - a for a, b in zip(first["ticks"], last["ticks"])]
    idle, io, withheld = (ticks[i] / sum(ticks) for i in (3, 4, 7))
    rise = lambda prefix: total(last, prefix) - total(first, prefix)
    mean_ms = lambda name: 1000 * rise(name + "_sum") / max(rise(name + "_count"), 1)
    level = lambda prefix: sum(total(sample, prefix) for sample in samples) / len(samples)
    link = [(b - a) / seconds / 1e6 for a, b in zip(first["links"][LINK], last["links"][LINK])]
    disk = [sum(last["disks"][name][i] - first["disks"][name][i] for name in last["disks"]) / seconds for i in range(3)]
    return {
        "busy%": 100 * (1 - idle - io - withheld), "relay%": 100 * rise("process_cpu") / seconds / last["cores"],
        "withheld%": 100 * withheld, "iowait%": 100 * io, "idle%": 100 * idle,
        "in MB/s": link[0], "out MB/s": link[1], "read MB/s": disk[0] / 1e6, "write MB/s": disk[1] / 1e6, "disk%": disk[2] / 10,
        "commits/s": rise('ingest_events_total{kind="commit"') / seconds, "hosts MB/s": rise("ingest_bytes_total") / seconds / 1e6,
        "budget MB/s": level("ingest_budget") / 1e6, "window MB": level("ingest_window") / 1e6,
        "to seq ms": mean_ms("ingest_latency_seconds"), "fence ms": mean_ms("fence_wait_seconds"), "sync ms": mean_ms("store_sync_seconds"),
        "feed lag ms": 1000 * level("edge_feed_lag"), "consumers": level('edge_consumers{state="live"'),
        "sent MB/s": rise("edge_sent_bytes_total") / seconds / 1e6,
    }


start, end = float(sys.argv[1]), float(sys.argv[2])
rows = []
for path in sys.argv[3:]:
    samples = [sample for sample in map(json.loads, gzip.open(path)) if start <= sample["at"] <= end and sample.get("metrics", True)]
    rows.append(describe(samples))
for column in rows[0]:
    values = [row[column] for row in rows]
    print(f"{column:12}", *(f"{value:6.0f}" for value in values), f"| mean {sum(values) / len(values):6.0f}")
