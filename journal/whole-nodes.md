# Whole nodes on virtual time

**The problem.** `test/dst` ran 35% of the relay's statements, and none of the goroutines of the sequencer, ingest, repair or the edge, where the bugs were. So 242 tests ran real processes on the real clock. None of them could cut a machine's power, and they staged partitions with proxies and `/proc`.

## Where to put the seam

| Option | Outcome |
|---|---|
| A network, a disk and a clock in `node.Config` | A trial ran three nodes under `testing/synctest` after changing 27 lines. It needed a second path in the edge's `writev`, and skipped epoll and raw reads. A goroutine cannot be killed or paused from outside, so a crash would have run deferred calls, and a wrong clock meant replacing every `time.Now`. Each test's own servers and clients would have had to be rewritten too. Not built |
| Real sockets inside the bubble | Virtual time may go on only when nothing is in flight, and the kernel does not say so. Not tried |
| **System calls, through an overlay of the standard library** | Chosen. The mutex waits needed an overlay anyway |

Each goroutine inherits a *process* from the one that started it. `syscall.Syscall`, the poller, `time.Now`, the environment and `os.Exit` ask that process, which is `test/kernel`. A paused or killed process's goroutines stop at the end of their next wait, so nothing deferred runs. TCP and epoll are answered from memory, so the relay has real `*net.TCPConn`s and no path for tests. Files are real, with an undo log of what is not synced.

The relay itself lost only its mutable globals: the slots for sockets, the turns of dials and of passwords, the read-ahead slots, the epoll watcher and the commands' HTTP client. The command line moved to `internal/cli`, so that tests can call it. **Still shared** by the nodes of one test are the sizes of `memory.Shares` and `files.Shares`, and the gate of `system/work`.

Each test runs in a copy of the test program, wholly inside one bubble. So `t.Run`, `t.Parallel`, `httptest` and `os.CopyFS` work as they are, and the staged tests moved without being rewritten.

**Cost.** A script edits 15 files of the standard library, and stops if an edit no longer applies, so a new Go may need work. A killed node's memory is never freed. It has not been tried with the race detector or on arm64.

## What went wrong

- Most repair tests failed at first, since no host's stream woke. `os.NewFile` asks the runtime's own `fcntl`, which bypasses `syscall`, so the epoll was taken for a blocking file.
- `exec.Command` hung: Go probes for pidfds with a `vfork`, whose child came into the simulated kernel.
- A test that polled `cluster status` for a minute took 16 s, of which 70% was the token's PBKDF2. The overlay remembers it, and the test took 3.5 s.
- Two tests of damage flipped a byte of an extent that was about to be deleted, since the status trails the disk. They now look at the files too.
- A reset left all sent bytes readable, where TCP drops what the peer had yet to send. That would have disarmed the test of a slow consumer that pings.
- The test of a crowd that pauses sets `GOGC=off`, which a simulated node cannot have. It stays on real processes.
- Random runs failed for two reasons that were the scenario's: polls without `--plc-unlimited` passed the directory's limit, and the checker expects a redacted account's commits although the relay was down until the redaction.

## Long durations

The plan was one table that scales them. It is not built. They are spread over about 55 lines, and their ratios carry meaning, so a scaled relay would be another relay. Instead:

- An idle lone node runs at about 150 times the real clock, so an hour takes under half a minute. Three nodes under a light load run at about 8 times. Both were measured on a busy machine.
- `harness.Leap` pauses the nodes with their clocks running. A month takes seconds, and sweeps and retries come due.
- The guess that a leap would also expire events was wrong: the log's time counts only while a leader runs. Expiry is tested with a lower `--retention`. A patience that counts only waking time must be waited out.

## Coverage

At adb2390f, `make coverage` gave **85.2% of 24,215 statements**, with the operator's commands and without `atproto` (72.1%). That includes `test/dst`, and no real process. The least were code that no test had yet, the rules of older versions (47%) and the public API (44%).

## Planted bugs

`experiments/planted/plant.sh` puts ten bugs back into adb2390f, one at a time. Eight are from this journal's bug entries, and two are the rules of [consensus](consensus.md#what-the-simulation-found) about syncs. Each ran seeds 1 to 5 of `TestThreeNodes`, and seeds 1 to 5 or 1 to 30 of `TestALoneNode`.

| Bug | Lone node | Three nodes | A staged simulation finds it | Else a unit test |
|---|---|---|---|---|
| The log is not synced | **5 of 5** | **4 of 5** | | |
| L10, a late host's stream is believed to have caught up | **4 of 30** | 0 of 5 | Yes | |
| K119, a stray commit after a return | 0 of 30 | 0 of 5 | Yes | |
| G25, both moves are read at once | 0 of 30 | 0 of 5 | Yes | |
| W2, every voter vouches | 0 of 5 | 0 of 5 | Yes | |
| M35, an event passes the redactions' gate | 0 of 30 | 0 of 5 | No, nor on real processes | Yes |
| A1, a change is announced twice | 0 of 30 | 0 of 5 | | Yes |
| K121, a dead connection to a deaf host | 0 of 30 | 0 of 5 | | Yes |
| N18, a deposed leader vouches for a loss | 0 of 5 | 0 of 5 | | Yes |
| The log's folder is not synced | 0 of 30 | 0 of 5 | | Yes |

**Random seeds find two of ten.** That agrees with how these bugs were first found, by reading and staging. The likely reasons: W2 needs a loss of data, which no story may cause; M35 and K121 break nothing that the checker looks at; and the simulated disk saves names in order, as a journalling file system does, so any later sync of a folder hides a missing one.

This was the second round. In the first, each trouble lasted 2 s and sweeps were an hour apart, and five seeds found only the log's sync. Drawing both was added with L10 in mind, so its result is not an independent one.
The first round also had W1 (`CanInflate` always true) and W4 (any store that is down counts as not having a record). They were replaced, since their own staged tests passed with them, on real processes as well. Either another check now covers each, or those tests no longer guard them.
For W4 it was the second: its test restarts the only sequencer, and after a jump another rule waits for every store. `TestTheEventsOfAStoreThatIsDownAreNotCalledLost` makes no jump, and fails with W4 in either form.

The random runs have found no bug in the unplanted relay so far.
