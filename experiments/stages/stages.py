"""Says where the slowest deliveries spent their time. Usage: stages.py FOLDER [WORST_MOMENTS]"""
import bisect, collections, glob, os, random, re, sys

NAMES = "read queue close pack store send fence roll commit order block write".split()
folder, moments = sys.argv[1], int((sys.argv + [5])[2])
batches, led, ends, blocks, writes = {}, {}, {}, {}, {}
spans = collections.defaultdict(list)
for path in glob.glob(folder + "/*.stamps"):
    for line in open(path):
        if line[-1] != "\n":
            break
        f = line.replace("[", "").replace("]", "").split()
        now, kind = int(f[0]), f[1]
        if kind == "T":
            node = os.path.basename(f[2])
            for m in re.finditer(r"gc \d+ @([\d.]+)s \d+%: ([\d.]+)\+([\d.]+)\+([\d.]+) ms", open(glob.glob(f"{folder}/{node}*log")[0]).read()):
                start = now + float(m[1]) * 1e6
                spans["gc", node].append((start, start + 1e3 * sum(map(float, m.groups()[1:]))))
            continue
        v = list(map(int, f[2:]))
        if kind == "B":
            batches[v[0], v[1]] = node, v[4:], [v[2], v[3], now]
        elif kind == "L":
            led[v[0], v[1]] = node, v[2:] + [now]
        elif kind == "S":
            ends.setdefault(v[2], (v[0], v[1]))
        elif kind == "E":
            blocks.setdefault(node, []).append((v[0], v[1], now))
        elif kind == "W":
            writes.setdefault(node, []).append((now, *v))
        elif kind == "R":
            spans["rw", node].append((v[0], now))
heads, rows = sorted(ends), []
share = 60000 / sum(w[3] for ws in writes.values() for w in ws)
for edge, ws in writes.items():
    for now, after, last, events in ws:
        for _ in range(int(events * share + random.random())):
            seq = random.randint(min(after + 1, last), last)
            try:
                key = ends[heads[bisect.bisect_left(heads, seq)]]
                (ingest, items, stored), (leader, ordered) = batches[key], led[key]
                block, i = blocks[edge][bisect.bisect_left(blocks[edge], (seq,))], random.randrange(0, len(items), 3)
            except (KeyError, IndexError, ValueError):
                continue
            rows.append((items[i:i + 3] + stored + ordered + [*block[1:], now], ingest, leader, edge))
rows.sort()
begin = next(a[0][0] for a, b in zip(rows, rows[300:]) if a[0][-1] - a[0][0] < 3e5 and b[0][-1] - b[0][0] < 3e5) + 2e6
rows = sorted((r for r in rows if r[0][0] > begin), key=lambda r: r[0][-1] - r[0][0])
took = lambda r: (r[0][-1] - r[0][0]) / 1e3
means = lambda rs: " ".join("%.0f" % (sum(r[0][i + 1] - r[0][i] for r in rs) / len(rs) / 1e3) for i in range(len(NAMES)))

def during(rs):
    parts = ("in", 1, 0, 5), ("ld", 2, 0, 9), ("ed", 3, 9, 12)
    met = lambda kind, role, a, b: 100 * sum(any(s < r[0][b] and e > r[0][a] for s, e in spans[kind, r[role]]) for r in rs) // len(rs)
    return " ".join(kind + " " + "/".join(str(met(kind, *p[1:])) for p in parts) for kind in ("gc", "rw"))

n = len(rows)
print("p50/90/99/99.9", *("%.0f" % took(rows[int(n * q)]) for q in (.5, .9, .99, .999)), "leader", rows[0][2])
print(*NAMES, "| % during, at ingest/leader/edge")
print("all:", means(rows), "|", during(rows[::20]))
print("90-98:", means(rows[n * 90 // 100:n * 98 // 100]), "|", during(rows[n * 90 // 100:n * 98 // 100:3]))
tail = rows[n * 98 // 100:]
print("98+:", means(tail), "|", during(tail))
by_moment = collections.defaultdict(list)
for r in tail:
    by_moment[int((r[0][0] - begin) / 5e5)].append(r)
for at, rs in sorted(by_moment.items(), key=lambda m: -sum(map(took, m[1])))[:moments]:
    who = lambda role: "".join(sorted({r[role][-1] for r in rs}))
    print("%.1fs n%d in%s ed%s:" % (at / 2, len(rs), who(1), who(3)), means(rs), "|", during(rs))
for (kind, node), ss in sorted(spans.items()):
    if ss := [e - s for s, e in ss if s > begin]:
        print("%s%s %dx%.0f" % (kind, node[-1], len(ss), sum(ss) / len(ss) / 1e3), end=" ")
print()
