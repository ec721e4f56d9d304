# Moving payloads between nodes

Every frame crosses the network two or three times on its way in, and again to the edges, under TLS, on machines with 2 cores.
Calls are gRPC with CBOR messages, which copied each payload once more on each side, into freshly cleared memory.

Figures are from `BenchmarkStream` in `internal/rpc`: one stream over loopback, on a shared virtual machine (Xeon, load average
5 to 9). CPU is that of **both ends together**.

## Attachments

A message can name byte slices that travel beside its CBOR (`rpc.Attached`). The sender hands them to gRPC as they are. The
receiver joins the frames once, into memory that it need not clear first. Pinned to 2 cores, one run each:

| Payload | In the CBOR | Attached |
|---|---|---|
| 32 KB | 452 MB/s, 4.0 CPU-s/GB | 808 MB/s, 2.3 CPU-s/GB |
| 512 KB | 551 MB/s, 3.3 | 827 MB/s, 2.2 |
| 4 MB | 550 MB/s, 3.4 | 924 MB/s, 2.0 |

Of what is left, a profile gave 33% to system calls, 25% to copies, 16% to AES-GCM and 7% to clearing memory.
A small call takes about 85 µs there and back.

## Buffers

Go's TLS makes one write for each 16 KB record, so the guess was that fewer system calls would be the next gain. A wrapper that
gathered each of gRPC's 128 KB writes under TLS, and read ahead, gained nothing, probably because it adds a copy.
CPU-s/GB for 512 KB payloads, alternating:

| | Pinned, default collector | Not pinned, 400 MB heap |
|---|---|---|
| gRPC's read buffer of 128 KB | 2.23, 2.55, 3.07 | 1.98, 2.00, 2.38 |
| and the wrapper | 2.45, 2.50, 4.01 | |
| the wrapper, no read buffer | 2.52, 2.36, 3.18 | 1.83, 2.36, 1.84 |
| **no wrapper, no read buffer** | | 1.82, 2.04, 1.76 |

The wrapper was dropped. So was gRPC's read buffer, since TLS already holds a whole record; that gain is within the noise, but it
is one copy fewer.

Not tried: reusing the receiver's payload buffers, which would need an owner for every message, and a plain TLS stream in place of
HTTP/2 for appends.
