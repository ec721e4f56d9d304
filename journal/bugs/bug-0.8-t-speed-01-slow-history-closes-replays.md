# Slow history closes every replay (t-speed/01, part 2)

**Found by** a model-run check of this round's work on speed (t-speed).

**How it showed.** History came at 1.6 MB/s, and forty consumers replayed from spread cursors. None got an event for 32 s, and they were closed 61 times with 1011. It was latent in 0.8, where history did not yield.

**Cause.** An edge let up to 96 MB be on their way, whatever the speed. The pieces shared the connections, so all ran out of their 10 s together, lost what had come, and were asked for again.

**Fix.** The room for pieces from the stores follows their speed, so that one takes about 5 s (`edge/cache/room.go`). A read that times out while the store's answers are still coming cuts it to an eighth, and twice costs the consumer no patience. A silent store does not, or its readers would hold up the others. While pieces wait for a room that has shrunk, nobody reads ahead. What a consumer has just missed goes first, and is not held to it.

**Cost.** A sudden fall in speed still loses one round of 10 s. With 500 KB/s from each of three stores, replays then got 14 to 31 MB in 45 s, since two pieces on one connection are already too slow. Below about 200 KB/s in all, consumers are still closed. A bucket's room is fixed, as before.

**Not built.** To time a read out only when nothing comes would keep the bytes, but all forty would wait a minute for their first piece.

**Tests.** `TestReplaysGoOnWhileHistoryComesSlowly` (regress/zones) had 39 closes, and has none. `room_test.go` has the rule. The check's script at 100 Mbit/s gave no close and 80,611 events in 62 s, with whatever had landed for part 1.
