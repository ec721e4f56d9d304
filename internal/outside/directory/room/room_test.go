package room

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const gap = 7 * time.Second

// world is a directory whose operations have the seqs 1 to ops, and a reader of it.
type world struct {
	*rand.Rand
	Room
	now     time.Time
	ops, at int64
	// A page has up to length entries, since lowered.
	length  int64
	lowered time.Time
	// The stream has shown all operations, unless it has stalled at streamed.
	stalled  bool
	streamed int64
	probes   []func() // on their way
	longest  int64    // of the pages that probes have had
	shrunk   time.Time
}

func (w *world) change(shrinks bool) {
	w.now = w.now.Add(time.Duration(w.Int64N(int64(1500 * time.Millisecond))))
	if w.IntN(200) == 0 {
		w.now = w.now.Add(time.Duration(w.Int64N(int64(Wariness))))
	}
	w.ops += w.Int64N(1 << w.IntN(8))
	if w.IntN(50) == 0 {
		w.stalled = !w.stalled
	}
	if !w.stalled {
		w.streamed = w.ops
	}
	switch length := 2 + w.Int64N(2<<w.IntN(10)); {
	case w.IntN(30) != 0:
	case length > w.length:
		w.length = length
	case shrinks:
		w.length, w.lowered = length, w.now
	}
}

// probe may be lost, and may be answered late and out of turn.
func (w *world) probe() {
	if count := int64(w.Probe(w.Float64()*20, w.now)); count > 0 && w.IntN(5) == 0 {
		w.probes = append(w.probes, w.Lost)
	} else if count > 0 {
		old := Old{Entries: int(min(count, w.length)), Short: w.length < count, Asked: w.now}
		w.probes = append(w.probes, func() {
			if w.longest = max(w.longest, int64(old.Entries)); w.Served(old) {
				w.shrunk = old.Asked
			}
		})
	}
	if len(w.probes) > 0 && w.IntN(3) > 0 {
		i := w.IntN(len(w.probes))
		w.probes[i]()
		w.probes = append(w.probes[:i], w.probes[i+1:]...)
	}
}

func (w *world) poll() Page {
	entries, whole := min(1+w.ops-w.at, w.length), w.IntN(20) > 0
	if !whole {
		entries = 1 + w.Int64N(entries)
	}
	w.at += entries - 1
	return Page{Entries: int(entries), Whole: whole, Last: w.at, Streamed: w.streamed, Asked: w.now}
}

func TestAPageIsWronglyTrustedOnlyJustAfterPagesShrankUnseenByTheStream(t *testing.T) {
	var trusted, wrong, shown int
	for seed := range uint64(400) {
		shrinks := seed%2 == 0
		w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), Room: Room{Gap: gap}, now: time.Unix(1e9, 0), ops: 5000, at: 5000, length: 2}
		for range 2000 {
			w.change(shrinks)
			w.probe()
			page := w.poll()
			verdict := w.Judge(page)
			if verdict == Broken {
				w.shrunk = w.now
			}
			if verdict != Ends {
				continue
			}
			trusted++
			if !page.Whole || w.longest < Least || w.now.Sub(w.shrunk) < Wariness {
				t.Fatalf("seed %d: %+v is trusted by %+v", seed, page, w.Room)
			}
			if w.at == w.ops {
				continue
			}
			wrong++
			if w.now.Sub(w.lowered) >= w.Life() || w.streamed > w.at {
				t.Fatalf("seed %d: %+v is trusted, %v after pages shrank", seed, page, w.now.Sub(w.lowered))
			}
		}
		if !w.shrunk.IsZero() {
			shown++
			require.True(t, shrinks, "seed %d", seed)
		}
	}
	require.Greater(t, trusted, 50_000)
	require.Positive(t, wrong, "the model reaches the assumption")
	require.Greater(t, shown, 100)
}

func TestProbesAreFewUnlessTheFeedHasOutgrownTheLast(t *testing.T) {
	r, now := Room{Gap: gap}, time.Unix(1e9, 0)
	require.Equal(t, Least, r.Probe(3, now))
	require.Zero(t, r.Probe(300, now), "one is on its way")
	r.Served(Old{Entries: Least, Asked: now})
	require.Zero(t, r.Probe(20, now.Add(gap-1)))
	now = now.Add(time.Second)
	require.Equal(t, 740, r.Probe(300, now))
	require.False(t, r.Served(Old{Entries: 200, Short: true, Asked: now}), "it has shown no more before")
	require.Zero(t, r.Probe(300, now.Add(gap-1)))

	r = Room{Gap: gap}
	r.Probe(3, now)
	r.Served(Old{Entries: 10, Short: true, Asked: now})
	require.Zero(t, r.Probe(3, now.Add(idleProbes*gap-1)))
	require.Positive(t, r.Probe(3, now.Add(idleProbes*gap)))
}

func TestAnEarlierReadersClockCannotMakeARoomWaryForLong(t *testing.T) {
	r, now := Room{Gap: gap}, time.Unix(1e9, 0)
	r.Inherit(now.AddDate(1, 0, 0), now)
	require.True(t, r.Wary(now.Add(Wariness-1)))
	require.False(t, r.Wary(now.Add(Wariness)))
}

// The directory's clock is anywhere, a date is wrong now and then, and there is no stream.
func TestDatesShowACutThatNoProbeDoesAndNothingElse(t *testing.T) {
	const poll, roundTrip, length = 735 * time.Millisecond, 100 * time.Millisecond, 5
	for seed := range uint64(200) {
		random, r, now := rand.New(rand.NewPCG(seed, 0)), Room{Gap: gap}, time.Unix(1e9, 0)
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		ahead, cutsFrom := upTo(2*time.Hour)-time.Hour, 100+random.IntN(100)
		var unread []time.Time
		var wrong int
		for i, verdict := 0, Ends; verdict != Broken; i++ {
			r.Served(Old{Entries: Least, Asked: now})
			made := make([]time.Time, random.IntN(8))
			for j := range made { // each was published up to 100 ms after its date
				made[j] = now.Add(ahead + roundTrip/2 - upTo(poll) - upTo(100*time.Millisecond))
			}
			if i >= cutsFrom && i%3 == 0 {
				made = append(made, slices.Repeat([]time.Time{now.Add(ahead - upTo(poll))}, 12)...)
			}
			slices.SortFunc(made, time.Time.Compare)
			if unread = append(unread, made...); i%50 == 0 && len(made) > 1 {
				unread[len(unread)-1] = now.Add(24 * time.Hour)
			}
			news := unread
			if i >= cutsFrom {
				news = unread[:min(len(unread), length-1)]
			}
			unread = unread[len(news):]
			page := Page{Entries: 1 + len(news), Whole: true, Asked: now, Took: roundTrip}
			if len(news) > 0 {
				page.Oldest, page.Newest = news[0], news[len(news)-1]
			}
			if verdict = r.Judge(page); verdict == Ends && len(unread) > 0 {
				wrong++
			}
			require.False(t, verdict == Broken && wrong == 0, "seed %d", seed)
			require.Less(t, wrong, 6, "seed %d", seed)
			now = now.Add(poll)
		}
	}
}
