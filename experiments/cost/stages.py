"""Turns a recording of perf into microseconds by stage. The first pattern that matches a stack takes it."""
import collections
import re
import subprocess

STAGES = [(name, re.compile(pattern)) for name, pattern in [
    ("collector", r"gcBgMarkWorker|bgscavenge|scavengerState|bgsweep|runtime.morestack|gcAssistAlloc"),
    ("scheduler", r"^(runtime.mcall|runtime.mstart)|runtime.mcall;runtime.(park_m|goexit0|gosched|gopreempt|exitsyscall)|runtime.sysmon"),
    ("dials", r"[hH]andshake|role/repair|net/http\.|directory\.|identities\)\.resolve|makeRounds|dialSleeper|outbound.\(\*Client\)"),
    ("verify", r"triage.Verify|checkSignatures"),
    ("readers", r"ingest.\(\*reader\)|readQuietHosts|system/idle|readAheadConn"),
    ("loop", r"ingest.\(\*loop\).run"),
    ("deflate", r"flate\."),
    ("segments", r"store/rewrite|segment\.|serveBulkRead|unlessHung|[mM]endCopies|scrub|serveCopy|Place"),
    ("zstd", r"zstd\."),
    ("JSON", r"renderRecords|render\.Make"),
    ("kept", r"\(\*Cache\)\.Keep"),
    ("pack", r"ingest.\(\*submitter\).pack"),
    ("consumers", r"edge/socket\.|edge/stream\.|edge/match\."),
    ("sending", r"mux\.\(\*(Conn\)\.(readFrames|put|flush|read|write)|Call\))|SendMsg|RecvMsg|converse|rpc\.\(\*carrier\)"),
    ("extents", r"serveAppends|store/disk\."),
    ("assembly", r"edge/assemble|extent\.\(\*Reader\)|edge/tree|edge/feed|edge/cache|edge/block"),
    ("apply", r"state\.\(\*Machine\)\.Apply"),
    ("rows", r"InParallel|pebble|accounts/table"),
    ("Raft", r"consensus"),
    ("leader", r"role/sequencer"),
    ("rest", r""),
]]


def short(address, symbol):
    symbol = symbol.replace("driftwood.example/driftwood/internal/", "").replace("github.com/", "").replace(".abi0", "").replace(";", ",")
    return ("k:" if address.startswith("ffff") else "") + (symbol if symbol.startswith("[") else re.sub(r"\[.*\]", "", symbol))


def fold(recording):
    """Returns the nanoseconds of each stack, and also writes them beside the recording, for flame graphs."""
    script = subprocess.Popen(["perf", "script", "-i", recording, "-F", "ip,sym,period"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, errors="replace")
    stacks, stack, period = collections.Counter(), [], 0
    for line in script.stdout:
        if line.startswith("\t"):
            address, _, symbol = line.strip().partition(" ")
            stack.append(short(address, symbol))
        elif line.strip():
            period = int(line.split()[0])
        elif stack:
            stacks[";".join(reversed(stack))] += period
            stack = []
    with open(recording + ".folded", "w") as folded:
        folded.writelines(f"{stack} {time}\n" for stack, time in stacks.items())
    return stacks


def summary(stacks, units):
    times = collections.Counter()
    for stack, time in stacks.items():
        times[next(name for name, pattern in STAGES if pattern.search(stack))] += time / 1e3 / units
    return " ".join(f"{name}={times[name]:.0f}" for name, _ in STAGES) + f" all={times.total():.0f}"
