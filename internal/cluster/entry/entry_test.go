package entry

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

const did = "did:plc:entry"

// tree is a repository's records, or a consumer's, as CIDs by path.
type tree map[string]string

// version is a repository at one commit.
type version struct {
	Commit
	records map[string][]byte
	isSync  bool
}

func (v *version) tree() tree {
	t := tree{}
	for path, record := range v.records {
		t[path] = cid.Sum(record).String()
	}
	return t
}

// submitted is a commit or a piece on its way to the sequencer.
type submitted struct {
	commit *version
	piece  *model.Piece
	stored []byte
	sender *sender // nil for a repeat, whose receipt nobody reads
}

type sender struct {
	*Copy
	export *version
	unread []string
	begun  bool
	// flight counts its pieces on their way, of which so many are void.
	flight, void int
}

// world is one account: its host, a relay whose other parts are as simple as they can be, and a consumer.
type world struct {
	*testing.T
	*rand.Rand
	rev     tid.TID
	history []*version // the host's; the last is its head
	stream  []*version
	sender  *sender
	line    []submitted

	head     *version // in the feed
	active   bool
	parked   []*version
	seq      model.Seq
	debt     Debt
	consumer tree

	counts map[string]int
}

func (w *world) hosted() *version { return w.history[len(w.history)-1] }

func (w *world) sign(records map[string][]byte, changes []event.Change) *version {
	w.rev++
	v := &version{records: records, Commit: Commit{Changes: changes, Signed: fmt.Append(nil, w.rev)}}
	v.Head = model.Head{Rev: w.rev, Commit: cid.Sum(v.Signed), Root: cid.Sum(fmt.Append(nil, v.tree()))}
	if len(w.history) > 0 {
		v.PrevData = w.hosted().Head.Root
	}
	w.history = append(w.history, v)
	return v
}

// write draws from few paths and values, so that trees come back.
func (w *world) write(paths int) {
	records, changes := maps.Clone(w.hosted().records), []event.Change(nil)
	for _, n := range w.Perm(paths)[:1+w.IntN(2)] {
		path := fmt.Sprintf("a.b.c/%02d", n)
		change := event.Change{Row: event.Row{Path: path}, Creates: records[path] == nil}
		if delete(records, path); change.Creates || w.IntN(2) == 0 {
			change.Record = []byte{byte(w.IntN(2))}
			records[path], change.Link = change.Record, cid.Sum(change.Record).Link()
		}
		changes = append(changes, change)
	}
	w.stream = append(w.stream, w.sign(records, changes))
}

// signAgain is a host's #sync, after a new key, or after it has gone back to a backup.
func (w *world) signAgain(from *version) {
	v := w.sign(from.records, nil)
	v.isSync, v.PrevData = true, v.Head.Root
	w.stream = append(w.stream, v)
}

func (w *world) submit(v *version, seen bool) {
	if w.sender != nil && seen {
		w.sender.Pass(v.Commit)
	}
	w.line = append(w.line, submitted{commit: v})
}

func (w *world) tell(kind event.Kind, head *version, active bool) {
	w.seq++
	w.debt.Hear(Told{Seq: w.seq, Sync: kind == event.Sync, Was: w.head.Head, Head: head.Head, WasActive: w.active, Active: active}, 0)
	w.head, w.active = head, active
	if !active {
		clear(w.consumer) // as for a deletion
	}
}

func (w *world) judgeCommit(v *version) {
	switch {
	case v.Head.Rev <= w.head.Head.Rev || !w.active:
	case v.isSync:
		w.tell(event.Sync, v, true)
	case v.PrevData != w.head.Head.Root:
		w.parked = append(w.parked, v)
	default:
		w.head = v
		for _, change := range v.Changes {
			if delete(w.consumer, change.Path); change.Link != nil {
				w.consumer[change.Path] = change.Link.String()
			}
		}
	}
}

func (w *world) judge() {
	next := w.line[0]
	w.line = w.line[1:]
	if next.commit != nil {
		w.judgeCommit(next.commit)
		return
	}
	if w.debt.Take(next.piece, w.head.Head, 0) {
		w.apply(next.stored)
	}
	if s := w.sender; s != nil && s == next.sender {
		if s.flight--; s.void > 0 {
			s.void--
			return
		}
		step := s.Settle(model.Debtor{Debt: w.debt.Debt, Head: w.head.Head})
		w.counts[fmt.Sprint("step ", step)]++
		switch step {
		case Refetch, Done:
			w.sender = nil
		case AwaitFeed:
			s.void = s.flight
		case GoOn:
		}
	}
}

// apply is the consumer's side of the protocol.
func (w *world) apply(stored []byte) {
	piece, err := event.ParsePiece(stored)
	require.NoError(w, err)
	require.True(w, w.active)
	require.Equal(w, w.head.Head.Rev, piece.Rev)
	if piece.Part == event.Opening {
		require.Equal(w, w.head.Signed, piece.Commit)
		clear(w.consumer)
	}
	truth := w.head.tree()
	for _, row := range piece.Rows {
		require.Equal(w, truth[row.Path], row.Link.String(), "a piece undoes a commit, or runs ahead of one")
		require.NotContains(w, w.consumer, row.Path, "a record is created twice")
		w.consumer[row.Path] = row.Link.String()
	}
	w.counts[fmt.Sprint("part ", piece.Part)]++
}

// send takes the sender one step further.
func (w *world) send() {
	switch s := w.sender; {
	case s == nil && w.debt.Owed():
		w.sender = &sender{Copy: NewCopy(did, w.Uint64()|1)}
	case s == nil || s.void > 0 || !s.MayCut():
	case s.export == nil:
		s.export = w.hosted()
		s.unread = slices.Sorted(maps.Keys(s.export.records))
	case !s.begun:
		s.begun = true
		s.Begin(s.export.Head, s.export.Signed)
	case s.Hungry():
		var rows []event.Row
		for ; len(s.unread) > 0 && (len(rows) == 0 || w.IntN(2) == 0); s.unread = s.unread[1:] {
			record := s.export.records[s.unread[0]]
			rows = append(rows, event.Row{Path: s.unread[0], Link: cid.Sum(record).Link(), Record: record})
		}
		s.Supply(rows, len(s.unread) == 0)
	default:
		piece, stored := s.Cut()
		require.Len(w, stored.Rows, int(piece.Rows))
		s.flight, w.line = s.flight+1, append(w.line, submitted{piece: piece, stored: stored.Append(nil), sender: s})
	}
}

func (w *world) fail() {
	switch w.IntN(10) {
	case 0, 1: // a gap
		w.stream = w.stream[min(len(w.stream), 1+w.IntN(2)):]
	case 2:
		w.Shuffle(len(w.stream), func(i, j int) { w.stream[i], w.stream[j] = w.stream[j], w.stream[i] })
	case 3: // a replay, or another node's reading
		w.submit(w.history[max(0, len(w.history)-1-w.IntN(4))], w.IntN(2) == 0)
	case 4:
		w.signAgain(w.history[max(0, len(w.history)-1-w.IntN(2)*w.IntN(6))])
	case 5: // a resync
		if w.active && w.hosted().Head.Rev > w.head.Head.Rev {
			w.tell(event.Sync, w.hosted(), true)
		}
	case 6:
		w.tell(event.Account, w.head, !w.active || w.IntN(3) > 0)
	case 7:
		w.sender = nil
	default: // a session ends, and its batches go again whether or not they were applied
		again := slices.Clone(w.line)
		for range w.IntN(len(w.line) + 1) {
			w.line[0].sender = nil
			w.judge()
		}
		w.line = again
	}
}

func (w *world) step(writes bool, paths int) {
	switch draw := w.IntN(16); {
	case draw == 0 && writes:
		w.write(paths)
	case draw < 3 && len(w.stream) > 0:
		w.submit(w.stream[0], true)
		w.stream = w.stream[1:]
	case draw == 3 && len(w.parked) > 0:
		v := w.parked[0]
		w.parked = w.parked[1:]
		w.judgeCommit(v)
	case draw < 9 && len(w.line) > 0:
		w.judge()
	default:
		w.send()
	}
	if w.active && !w.debt.Owed() {
		require.Equal(w, w.head.tree(), w.consumer, "nothing is owed")
	}
}

func TestAConsumerEndsWithTheHostsRecords(t *testing.T) {
	counts := map[string]int{}
	for seed := range uint64(400) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := &world{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), active: true, consumer: tree{}, counts: counts}
			w.head = w.sign(map[string][]byte{}, nil)
			paths, calm := 2+w.IntN(3)*w.IntN(8), 4<<w.IntN(5)
			for range 1500 {
				if w.step(true, paths); w.IntN(calm) == 0 {
					w.fail()
				}
			}
			w.tell(event.Account, w.head, true)
			w.signAgain(w.hosted())
			for steps := 0; len(w.stream)+len(w.line) > 0 || w.debt.Owed(); steps++ {
				require.Less(t, steps, 5000, "the debt is never paid")
				w.step(false, paths)
			}
			require.Equal(t, w.hosted().tree(), w.consumer)
		})
	}
	assert.Len(t, counts, 7, "some step or part never occurred: %v", counts)
}

func TestAnEntryEndsBesideAnAccountThatWritesBetweenAnyTwoPieces(t *testing.T) {
	w := &world{T: t, Rand: rand.New(rand.NewPCG(1, 0)), active: true, consumer: tree{}, counts: map[string]int{}}
	w.head = w.sign(map[string][]byte{}, nil)
	for range 200 {
		w.write(90)
	}
	w.stream = nil
	w.tell(event.Sync, w.hosted(), true)
	for steps := 0; w.debt.Owed(); steps++ {
		require.Less(t, steps, 500)
		w.write(90)
		w.submit(w.stream[steps], true)
		for w.send(); len(w.line) > 0; {
			w.judge()
		}
	}
	assert.Equal(t, w.hosted().tree(), w.consumer)
	assert.Equal(t, 1, w.counts[fmt.Sprint("part ", event.Opening)])
}

func TestWhatCallsForRecords(t *testing.T) {
	at := func(rev tid.TID, root string) model.Head { return model.Head{Rev: rev, Root: cid.Sum([]byte(root))} }
	first := at(1, "a")
	for name, c := range map[string]struct {
		told Told
		owed bool
	}{
		"a new key":               {Told{Sync: true, Was: first, Head: at(2, "a"), WasActive: true, Active: true}, false},
		"another tree":            {Told{Sync: true, Was: first, Head: at(2, "b"), WasActive: true, Active: true}, true},
		"a first #sync":           {Told{Sync: true, Head: first, WasActive: true, Active: true}, true},
		"consumers lack a commit": {Told{Sync: true, Lacking: true, Was: first, Head: first, WasActive: true, Active: true}, true},
		"a return":                {Told{Was: first, Head: first, Active: true}, true},
		"a return with no head":   {Told{Active: true}, true},
		"active again and again":  {Told{Was: first, Head: first, WasActive: true, Active: true}, false},
		"a deactivation":          {Told{Was: first, Head: first, WasActive: true}, false},
	} {
		var d Debt
		c.told.Seq = 1
		d.Hear(c.told, 0)
		assert.Equal(t, c.owed, d.Owed(), name)
	}
}

func TestConsumersHearOnceOfEachStandstill(t *testing.T) {
	head := model.Head{Rev: 1}
	sync := Told{Seq: 1, Sync: true, Lacking: true, Head: head, WasActive: true, Active: true}
	var d Debt
	d.Hear(sync, 0)
	d.Hear(sync, Patience-1)
	assert.False(t, d.Review(Patience-1))
	assert.True(t, d.Review(Patience), "a new cause does not put the notice off")
	assert.False(t, d.Review(time.Minute))
	assert.Equal(t, 2*time.Minute, d.NextReview(time.Minute))
	require.True(t, d.Take(&model.Piece{Entry: 1, Basis: head}, head, time.Minute))
	require.False(t, d.Take(&model.Piece{Entry: 1, Basis: head}, head, time.Minute), "it comes twice")
	assert.False(t, d.Review(time.Minute+Patience-1))
	assert.True(t, d.Review(d.NextReview(time.Minute)))
	assert.True(t, d.Owed())
}

func TestACopyHoldsNothingForCreatesAfterItsSync(t *testing.T) {
	c, head := NewCopy(did, 1), model.Head{Rev: 1}
	c.Begin(head, nil)
	c.Cut()
	require.Equal(t, GoOn, c.Settle(model.Debtor{Debt: model.Debt{Cause: 1, Entry: 1, Next: 1}, Head: head}))
	for i := range 10_000 {
		head.Rev++
		c.Pass(Commit{Head: head, Changes: []event.Change{{Row: event.Row{Path: fmt.Sprint(i), Link: cid.CID{}.Link(), Record: make([]byte, 1000)}, Creates: true}}})
	}
	assert.Zero(t, c.Size())
}

func TestTheRateIsBounded(t *testing.T) {
	rate := func(free int64, senders int) float64 { return 1e6 / Pause(1e6, free, senders).Seconds() }
	assert.InEpsilon(t, mostRate/3, rate(0, 3), 0.01)
	assert.InEpsilon(t, 1e5, rate(6e6, 1), 0.01, "the stores are nearly full")
	assert.Less(t, rate(0, 1)/messageBytes*model.OpSpacing, 2e5, "the rows of a second take a fifth of its microseconds at most")
}
