package window

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 12, "how many seeds to run")
)

const (
	faultySteps, restSteps = 500, 4000
	accounts               = 12
	forever                = 1000 * time.Hour
)

// world is a cluster, and all that it was ever given.
type world struct {
	t       *testing.T
	random  *rand.Rand
	leader  *leader
	stores  []*store
	writers []*writer
	bucket  *memoryBucket // nil if segments stay on the stores
	reader  *assemble.Assembler

	retention time.Duration
	capacity  int64   // of each store; 0 for no limit
	load      float64 // the share of the steps that post

	faulty bool
	met    map[string]bool // the steps of tasks so far
	struck map[string]bool // each kind of fault, with the step that it met

	events   []segment.Event      // as first replayed, by seq - 1
	dids     []string             // of those events
	secrets  map[model.Seq][]byte // a hash that only that event holds
	redacted map[model.Seq]uint64 // by the number of the redaction
	claims   int
	exposed  []model.ExtentID // lost a copy with a disk
	lastNode model.NodeID
}

func TestTheWindowSurvivesFaultsAtEveryStep(t *testing.T) {
	struck := map[string]bool{}
	// Any change of the relay changes what a seed meets, so further seeds run until each fault has met each step.
	for seed := *first; seed < *first+*seeds || *seeds >= 12 && seed < *first+*seeds*4 && unmet(struck) != nil; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(t, seed, 4, 0)
			w.struck, w.retention, w.load = struck, 40*time.Second, 0.1
			w.suffer()
			w.retention, w.load = forever, 0
			w.await(w.unfinished)
		})
	}
	if *seeds >= 12 {
		require.Empty(t, unmet(struck))
	}
}

func unmet(struck map[string]bool) (pairs []string) {
	for _, step := range []string{"given a rewrite", "given a replacement", "given a search", "given an upload", "given a sweep", "writing", "uploaded", "reporting", "reported", "copying"} {
		for _, fault := range faults {
			if pair := fault + " while " + step; !struck[pair] {
				pairs = append(pairs, pair)
			}
		}
	}
	return pairs
}

// newWorld has a bucket if the seed is even.
func newWorld(t *testing.T, seed uint64, stores int, capacity int64) *world {
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), capacity: capacity, retention: forever,
		met: map[string]bool{}, struck: map[string]bool{}, secrets: map[model.Seq][]byte{}, redacted: map[model.Seq]uint64{},
	}
	if seed%2 == 0 {
		w.bucket = &memoryBucket{world: w, objects: map[string][]byte{}}
	}
	w.leader = newLeader(w)
	for range stores {
		w.stores = append(w.stores, w.newStore())
	}
	for i := range writers {
		w.writers = append(w.writers, &writer{world: w, index: i})
		w.writers[i].begin(nil)
	}
	w.reader = assemble.New(w.leader.client, w, w.archive())
	return w
}

func (w *world) suffer() {
	w.faulty = true
	for range faultySteps {
		w.step()
		w.check()
	}
	w.faulty = false
}

// await steps until there is no problem left.
func (w *world) await(problem func() string) {
	w.t.Helper()
	for i := 0; problem() != ""; i++ {
		require.Less(w.t, i, restSteps, problem())
		w.step()
	}
	w.check()
}

func (w *world) chance(p float64) bool { return w.faulty && w.random.Float64() < p }

// step does one thing. Within a task it is called again, for what goes on meanwhile.
func (w *world) step() {
	s := w.stores[w.random.IntN(len(w.stores))]
	switch {
	case w.random.Float64() < w.load:
		w.writers[w.random.IntN(writers)].post()
	case w.chance(0.015):
		w.redact()
	case w.chance(0.01):
		w.leader.replace()
	case w.chance(0.02) && w.bucket != nil:
		w.bucket.refusing = !w.bucket.refusing
	case w.random.IntN(8) == 0:
		w.tick()
	case s.down:
		s.start()
	case w.random.IntN(2) == 0:
		s.followPlan()
	default:
		s.work()
	}
}

// tick is a second.
func (w *world) tick() {
	for _, s := range w.stores {
		if !s.down {
			s.beat()
		}
	}
	w.leader.tick()
	for _, wr := range w.writers {
		wr.idle()
	}
}

func (w *world) redact() {
	culprit := did(w.random.IntN(accounts))
	w.leader.apply(state.Command{Redact: &model.Redaction{DIDs: []string{culprit}}})
	bounds := w.leader.Summary().Bounds
	for i, author := range w.dids {
		if seq := model.Seq(i + 1); author == culprit && w.redacted[seq] == 0 {
			w.redacted[seq] = bounds.Redactions.Made
		}
	}
	for len(w.dids) < int(bounds.Head) { // the takedown
		w.dids = append(w.dids, culprit)
	}
	w.learn()
}

// replay returns the events above a seq.
func (w *world) replay(after model.Seq) (events []segment.Event) {
	require.NoError(w.t, w.reader.Walk(w.t.Context(), &model.Segment{After: after, Last: w.leader.Summary().Bounds.Head}, model.SeqRange{}, func(ev segment.Event) error {
		ev.Before, ev.After = bytes.Clone(ev.Before), bytes.Clone(ev.After)
		events = append(events, ev)
		return nil
	}))
	return events
}

// learn takes the new events as a live consumer does.
func (w *world) learn() {
	for _, ev := range w.replay(model.Seq(len(w.events))) {
		require.True(w.t, bytes.Contains(ev.After, w.secrets[ev.Seq]))
		w.events = append(w.events, ev)
	}
	require.Len(w.t, w.events, len(w.dids))
}

// check replays the window, and looks for the bytes that are said to be erased.
func (w *world) check() {
	bounds := w.leader.Summary().Bounds
	events := w.replay(bounds.Trimmed)
	require.Len(w.t, events, int(bounds.Head-bounds.Trimmed))
	for i, ev := range events {
		want := w.events[int(bounds.Trimmed)+i]
		if w.redacted[want.Seq] > 0 {
			want.StoredEvent, _, _ = model.Payload(nil).Append(event.NewAccount(w.dids[want.Seq-1], false, "takendown"), time.UnixMicro(want.Wall)).Next()
		}
		if ev.Seq != want.Seq || ev.Wall != want.Wall || ev.Time != want.Time || !bytes.Equal(ev.Before, want.Before) || !bytes.Equal(ev.After, want.After) {
			require.Equal(w.t, want, ev)
		}
	}
	if len(events) > 0 {
		sought := events[w.random.IntN(len(events))]
		after, expired, err := w.reader.Seek(w.t.Context(), bounds, sought.Wall)
		require.NoError(w.t, err)
		require.Equal(w.t, [2]any{sought.Seq - 1, false}, [2]any{after, expired})
	}
	if bounds.Trimmed > 0 {
		w.checkExpiredCursors(bounds)
	}
}

// checkExpiredCursors tries the times around the last expired event. A consumer that has had an op resumes at its time, or at
// that plus one. So the event's time is refused unless it has one op, and none came a microsecond before.
func (w *world) checkExpiredCursors(bounds control.Bounds) {
	expired := func(micros int64) bool {
		after, expired, err := w.reader.Seek(w.t.Context(), bounds, micros)
		require.NoError(w.t, err)
		require.Equal(w.t, bounds.Trimmed, after)
		return expired
	}
	endOf := func(seq model.Seq) int64 {
		if w.secrets[seq] == nil { // the relay's own
			return w.events[seq-1].Wall + 1
		}
		return w.events[seq-1].Wall + event.MaxOps
	}
	last := w.events[bounds.Trimmed-1].Wall
	alone := endOf(bounds.Trimmed) == last+1 && (bounds.Trimmed == 1 || endOf(bounds.Trimmed-1) < last)
	require.True(w.t, expired(last-1))
	require.True(w.t, expired(last) || alone)
}

// checkErased is called at the moment at which the operator is told.
func (w *world) checkErased(redactions uint64) {
	var files [][]byte
	for _, s := range w.stores {
		files = append(files, s.files()...)
	}
	if w.bucket != nil {
		files = slices.AppendSeq(files, maps.Values(w.bucket.objects))
	}
	for seq, number := range w.redacted {
		held := func(file []byte) bool { return bytes.Contains(file, w.secrets[seq]) }
		require.False(w.t, number <= redactions && w.secrets[seq] != nil && slices.ContainsFunc(files, held), "seq %d is not erased", seq)
	}
}

// unfinished says what keeps the cluster from holding its segments and nothing else.
func (w *world) unfinished() string {
	summary := w.leader.Summary()
	bounds, files, wanted := summary.Bounds, 0, 0
	for _, s := range w.stores {
		files += len(s.files())
	}
	_, segments := w.leader.Segments(0, 1<<20)
	if w.bucket == nil {
		wanted = model.Copies * len(segments)
	}
	switch {
	case max(bounds.Rewritten, bounds.Trimmed) < bounds.Head || len(summary.Drafts) > 0:
		return fmt.Sprintf("rewritten up to %d of %d, with the drafts %+v", bounds.Rewritten, bounds.Head, summary.Drafts)
	case bounds.Redactions.Erased < bounds.Redactions.Made:
		return fmt.Sprintf("%d of %d redactions are erased", bounds.Redactions.Erased, bounds.Redactions.Made)
	case files != wanted:
		return fmt.Sprintf("the stores have %d files, and not %d", files, wanted)
	case w.bucket != nil && len(w.bucket.objects) != 2+len(segments): // with the marker and the probe
		return fmt.Sprintf("the bucket has %d objects for %d segments", len(w.bucket.objects), len(segments))
	}
	return ""
}
