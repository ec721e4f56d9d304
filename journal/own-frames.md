# Own frames in place of gRPC

## The problem

With [one beat](one-beat.md), calls between nodes were the largest cost left on the way from ingest to a block. These are µs a commit in profiles of the crowd of 300 at 6,000/s, on a busy machine:

| | gRPC itself | Copies | The kernel | AES | CBOR |
|---|---:|---:|---:|---:|---:|
| Three nodes | 54 | 12 | 27 | 14 | 8 |
| Nine | 93 | 18 | 38 | 22 | 11 |

The guess that the frame's 22 copies mattered was wrong. The cost is for each message: headers, contexts, and a hand-off to the connection's writer. [transport.md](transport.md) had timed only large messages.

## Options

| Option | Outcome |
|---|---|
| A TLS connection for each stream, and a pool for calls | No hand-off at all. Not built: a cancelled call would cost a handshake, and probes would no longer wait where events do |
| A library that multiplexes streams | Not tried. Those known to us have the same writing goroutine |
| Frames of our own on the same three lanes (`rpc/mux`) | Chosen |

The sender encrypts and writes in one system call. Only if the kernel does not take it all does a goroutine finish the write, so a caller can always give up. The reader fills each message's own memory, and attachments point into it.
A frame has at most 127 KiB, so calls take turns, and each call has a window of 16 MiB. The TLS handshake names the format. A node of version 5 does not know the name, and gets gRPC. Delete `rpc/grpc.go`, and accept connections without it, once no upgrade starts from that version.

## Figures

Alternately, on four busy cores.

| | gRPC | Frames |
|---|---|---|
| A small call, there and back | 180, 190 µs | 70, 66 µs |
| Its allocations | 150, of 10 KB | 33, of 1.8 KB |
| CPU-s/GB at 32 KB | 3.2, 3.5 | 3.3, 3.4 |
| At 512 KB | 2.9, 2.7 | 2.7, 2.7 |
| At 4 MB | 2.8, 2.3 | 1.8, 1.6 |
| Three nodes at 3,000 commits/s, CPU a commit | 718, 756, 769 µs | 589, 729, 694 µs |

The run of 589 does not count: it made a tenth of the syncs, with a p50 of 486 ms, so its batches were larger. The others gained 4 and 10%, which is within that machine's noise.
One stream of messages of 32 or 512 KB, back to back, is 12 to 21% slower, since one goroutine now encodes and encrypts. That is still 700 MB/s or more.
