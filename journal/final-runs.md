# Old against new, on the final code

Old is a2066bc, and new is 73a679f, both under the new simulator. [Performance](../docs/performance.md) has the figures. The crowd on eight machines is from c501e4c, and [the other runs there](separate-machines.md#the-final-code) from 73a679f.

## Pauses, overload and catching up

The scenarios were unchanged: `loss-at-peak`, `overload`, `records-crowd`, `drain-crowd` and `forty-late`, the last only twice. No run lost an event or gave a wrong one. All six of `loss-at-peak` failed P4, and the others were clean.

| Goal | Outcome |
|---|---|
| 150 ms before any fault | Met in one run of three |
| A pause costs 1.5 s | Met |
| A kill costs 2 s, and 5 s for small hosts | Met in one run. In another, small hosts took 6.5 s. **The third never recovered**: the p99 was still 6 s at its end |
| Keep up with 15,000/s | Missed without AVX-512. With it, at 256650c, the worst p99s were 186, 218 and 338 ms, against 6,707, 3,238 and 230 |
| At 1.5 times its capacity, keep 90% | Not run. At about 1.25 times, small hosts stayed under 0.7 s |
| 600 µs a commit under the crowd | Missed, and 3% worse than before. [The roofline](roofline.md) says where it goes |
| 1 s through that crowd's loss, and 1.5 s for small hosts | Met, but for 1.6 s in one run |
| A drain twice as fast | Missed: 1.4 times |
| Laggards add 20 ms, and get 60,000 events/s | Missed. Six hours of records would take 45 to 81 minutes. The simulator's own cores are [part of that](roofline.md#so-was-the-spike-in-forty-late) |

In the run that did not recover, the virtual cores waited 111 s for the host's, against 3 to 37 s in the others. Two nodes of 2 cores have next to nothing to spare at the peak rate, so that may be all of it. It was not traced.

An earlier comparison had small hosts about half a second worse through the crowd's loss. That did not repeat.

## One machine

The host slowed during these runs: both releases lost a third in the last round of `make bench`, and then did `make bench-full` at half of what a2066bc had done on another day.
The new code was 4 to 11% slower in each pair of `make bench-full`. At c501e4c, on another machine, it had been level: 50,700, 51,400 and 45,600 against 48,300, 50,000 and 48,200.
The import took 1.7 times as long, and 1.4 times in that earlier comparison. Its rests for live events are not the cause, since none flowed. It was not traced.
