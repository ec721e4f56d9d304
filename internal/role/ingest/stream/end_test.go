package stream

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/model"
)

// log is a host's stream, with the habits in which hosts differ.
type log struct {
	seqs    []int64
	expired int // so many of the first
	// A glance sees so many events, and the host writes so many during each.
	glance, writes int

	neverFuture, fromCursor, ignoresCursor, outdatesNewest bool
	// It answers nothing to one cursor in so many.
	mute int
}

func (l *log) head() int64 {
	if len(l.seqs) == 0 {
		return 0
	}
	return l.seqs[len(l.seqs)-1]
}

func (l *log) answer(cursor int64, random *rand.Rand) (frames []*event.Event) {
	before := l.head()
	for range l.writes {
		l.seqs = append(l.seqs, l.head()+1)
	}
	switch {
	case l.mute > 0 && random.IntN(l.mute) == 0:
		return nil
	case l.ignoresCursor:
		cursor = 0
	case cursor == model.Live:
		cursor = before
	case cursor > before && !l.neverFuture:
		return []*event.Event{future}
	case l.expired > 0 && (cursor < l.seqs[l.expired-1] || cursor == l.seqs[l.expired-1] && l.outdatesNewest):
		frames = append(frames, outdated)
	case l.fromCursor:
		cursor--
	}
	for _, seq := range l.seqs[l.expired:] {
		if seq > cursor && len(frames) < l.glance {
			frames = append(frames, old(seq))
		}
	}
	return frames
}

func TestTheEndOfABacklogIsFoundOrNotClaimed(t *testing.T) {
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		sometimes := func() bool { return random.IntN(5) == 0 }
		l := log{glance: 2 + random.IntN(20), neverFuture: sometimes(), fromCursor: sometimes(), ignoresCursor: sometimes(), outdatesNewest: sometimes()}
		seq, gap := random.Int64N(1<<random.IntN(53)), int64(1)<<(random.IntN(3)*10)
		for range random.IntN(1 << random.IntN(10)) {
			seq += 1 + random.Int64N(gap)
			l.seqs = append(l.seqs, seq)
		}
		l.expired = min(len(l.seqs), random.IntN(3)*random.IntN(1+len(l.seqs)))
		if sometimes() {
			l.writes = random.IntN(5)
		}
		if sometimes() {
			l.mute = 2 + random.IntN(10)
		}
		l.outdatesNewest = l.outdatesNewest && l.mute == 0 // together, they look like one more event that has expired
		if l.ignoresCursor {                               // one that hides its replay and then gives it as live is a host whose stream lies
			l.mute, l.expired = 0, 0
		}

		var end End
		first, dials := l.head(), 0
		for cursor, more := end.Next(); more; cursor, more = end.Next() {
			dials++
			require.Less(t, dials, 120, "seed %d", seed)
			for _, ev := range l.answer(cursor, random) {
				if !end.Frame(ev) {
					break
				}
			}
		}
		through, found := end.Found()
		if !found {
			require.True(t, l.mute > 0 || l.ignoresCursor || l.neverFuture && l.writes == 0, "seed %d", seed)
			continue
		}
		require.GreaterOrEqual(t, through.Cursor, first, "seed %d: part of the backlog is kept", seed)
		require.LessOrEqual(t, through.Cursor, l.head(), "seed %d: an event that is yet to come is dropped", seed)
	}
}

// Some hosts call the cursor of their newest event outdated, as if one more had expired.
func TestADialThatFailsShowsNoSeq(t *testing.T) {
	l := log{seqs: []int64{2}, expired: 1, outdatesNewest: true}
	var end End
	for cursor, more := end.Next(); more; cursor, more = end.Next() {
		if cursor == 3 {
			end.GiveUp()
			continue
		}
		for _, ev := range l.answer(cursor, nil) {
			end.Frame(ev)
		}
	}
	through, _ := end.Found()
	require.LessOrEqual(t, through.Cursor, l.head())
}

func TestOnlyANewCommitUnderAnOldSeqShowsRenumbering(t *testing.T) {
	made := func(seq int64, after int64) *event.Event {
		ev := old(seq)
		ev.Time = start.Add(time.Duration(after) * time.Second)
		ev.Rev = tid.TID(ev.Time.UnixMicro() << 10)
		return ev
	}
	tracker := NewTracker(&model.Host{Position: model.StreamPosition{Cursor: 10, Digest: model.DigestOf(made(10, 30))}}, start)
	shows := func(ev *event.Event) bool {
		scanning := *tracker
		scanning.Dial()
		scanning.Silent()
		require.Zero(t, scanning.Dial())
		return scanning.Frame(ev, start.Add(time.Hour)) == Redial
	}
	require.False(t, shows(made(9, 29)), "the host's clock may be fast")
	require.True(t, shows(made(9, 3600)))
	require.False(t, shows(made(9, 7200)), "its clock is wrong")
	wrongRev := made(9, 3600)
	wrongRev.Time = start
	require.False(t, shows(wrongRev))

	tracker.Dial()
	tracker.Frame(made(10, 30), start)
	require.Equal(t, Sure, tracker.Plan().Certainty)
	require.False(t, shows(made(9, 29)))
	require.True(t, shows(made(1, 31)))
}
