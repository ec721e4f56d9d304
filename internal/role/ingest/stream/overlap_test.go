package stream

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/atptest"
)

// habits are the ways in which a host differs from the reference one.
type habits struct {
	neverFuture, neverOutdated bool
	startsAtCursor             bool
	ignoresCursor              bool
	replaysNothing, takesOne   bool
	slowStart                  time.Duration
	// cutsAt is a seq that it cannot replay. It fails on the whole page that has it.
	cutsAt, page int64
	// sendsOnlyLive cuts every connection that has anything to replay, and cutsShare is the part of all that it cuts at once.
	sendsOnlyLive bool
	cutsShare     float64
	// goesBack loses the stream, or its end. If it also takesOne connection, it erases no three seqs in a row,
	// which would make it look like a host that replays nothing.
	goesBack bool
}

// written is an event, and what has become of it.
type written struct {
	event.Event
	taken, dropped bool
	// owed says that it was written on an open connection.
	owed bool
}

// play is one host and its readers. It moves a second at a time.
type play struct {
	t      *testing.T
	random *rand.Rand
	now    time.Time
	story  []string

	habits
	log          []*written
	seq, expired int64
	droppedEnd   int64
	wentBack     bool // at all
	undidDrop    bool

	storesMarks bool
	stored      model.Host
	tracker     *Tracker

	connected    bool
	begins       time.Time
	newest       int64 // when the connection opened
	after        int64 // the connection has sent all up to this seq
	notices      []*event.Event
	waitingSince time.Time
}

func (p *play) tell(format string, args ...any) {
	p.story = append(p.story, fmt.Sprintf("%4.0f s: ", p.now.Sub(start).Seconds())+fmt.Sprintf(format, args...))
}

func (p *play) check(holds bool, what string, w *written) {
	if !holds {
		require.FailNow(p.t, what, "seq %d of %+v, marks stored: %t\n%s", w.Seq, p.habits, p.storesMarks, strings.Join(p.story, "\n"))
	}
}

func (p *play) write() {
	p.seq, p.now = p.seq+1, p.now.Add(time.Millisecond)
	date := p.now
	if p.random.IntN(20) == 0 {
		date = date.Add(4 * time.Minute)
	}
	ev := event.Event{Kind: event.Commit, Seq: p.seq, DID: fmt.Sprint(p.random.Int()), Rev: atptest.RevAt(date), Time: date}
	p.log = append(p.log, &written{Event: ev, owed: p.connected})
	p.tell("writes %d", p.seq)
}

func (p *play) has(seq int64) bool {
	return slices.ContainsFunc(p.log, func(w *written) bool { return w.Seq == seq })
}

func (p *play) erase() {
	seq := p.seq - p.random.Int64N(5)
	holes := 0
	for near := seq - 2; near <= seq+2; near++ {
		if near > 0 && near <= p.seq && !p.has(near) {
			holes++
		}
	}
	if p.goesBack && (p.takesOne && (holes > 1 || seq <= 2) || seq == p.droppedEnd) {
		return
	}
	p.log = slices.DeleteFunc(p.log, func(w *written) bool { return w.Seq == seq })
	p.tell("erases %d", seq)
}

func (p *play) expire() {
	p.expired = max(p.expired, p.seq-p.random.Int64N(8))
	p.log = slices.DeleteFunc(p.log, func(w *written) bool { return w.Seq <= p.expired })
	p.tell("lets all up to %d expire", p.expired)
}

func (p *play) goBack() {
	p.hangUp()
	p.seq = max(0, p.seq-[]int64{1, 2, 4, 10, p.seq}[p.random.IntN(5)])
	p.log = slices.DeleteFunc(p.log, func(w *written) bool { return w.Seq > p.seq })
	p.expired, p.wentBack = min(p.expired, p.seq), true
	// Proof of another stream outranks a drop whose last event cannot be shown again.
	p.undidDrop = p.undidDrop || !p.storesMarks || !p.has(p.droppedEnd)
	p.tell("goes back to %d", p.seq)
}

// drop is the operator's, and the sequencer's part in it.
func (p *play) drop() {
	if p.replaysNothing || p.ignoresCursor || !p.has(p.seq) {
		return
	}
	for _, w := range p.log {
		w.dropped = w.dropped || !w.taken
	}
	end := MarkOf(&p.log[len(p.log)-1].Event)
	h := &p.stored
	h.Position = model.StreamPosition{Epoch: p.tracker.Position().Epoch + 1, Cursor: end.Seq, Digest: end.Digest}
	h.Dropped, h.Landmarks.Newest = h.Position.Epoch, p.now.Add(verify.MaxRevAhead).UnixMicro()
	if p.storesMarks {
		h.Landmarks.Marks = model.Marks{Floor: model.Floor{Recorded: true, End: end, Oldest: MarkOf(&p.log[0].Event)}}
	}
	p.droppedEnd = p.seq
	p.tell("has its backlog dropped through %d", p.seq)
	p.newReader()
}

func (p *play) newReader() {
	p.tracker, p.connected = NewTracker(&p.stored, p.now), false
	p.tell("gets a new reader at %+v", p.stored.Position)
}

// store is a batch's progress, which may cover many events.
func (p *play) store() {
	to := p.tracker.Position()
	if p.storesMarks {
		p.stored.Landmarks.Marks.Follow(p.stored.Position, to)
	}
	p.stored.Position = to
}

func (p *play) hangUp() {
	if p.connected {
		p.connected = false
		p.tracker.Ended(p.now)
	}
}

func (p *play) open(cursor int64) {
	p.tell("is dialled at %d, with the reader at %d", cursor, p.tracker.Position().Cursor)
	p.tracker.Opened(time.Hour, p.now)
	p.connected, p.after, p.notices = true, cursor, nil
	p.newest = p.seq
	p.begins, p.waitingSince = p.now.Add(p.slowStart), p.now
	switch {
	case p.replaysNothing:
		p.after = p.seq
	case p.ignoresCursor:
		p.after = 0
	case cursor > p.seq && !p.neverFuture:
		p.notices = append(p.notices, future)
	case cursor > p.seq && p.random.IntN(2) == 0: // it sends its live events, whatever their seqs
		p.after = p.seq
	case cursor < p.expired && !p.neverOutdated:
		p.notices = append(p.notices, outdated)
	case p.startsAtCursor:
		p.after--
	}
}

// take holds the first sight of an event against the truth.
func (p *play) take(w *written) {
	p.check(!w.dropped || p.undidDrop, "a dropped event is taken", w)
	for _, earlier := range p.log {
		if earlier.Seq < w.Seq && !w.taken && !w.dropped && !p.replaysNothing {
			p.check(earlier.taken || earlier.dropped || p.cannotReplay(earlier), "an event is overtaken", earlier)
		}
	}
	w.taken = true
	p.stored.Landmarks.Newest = max(p.stored.Landmarks.Newest, w.Time.UnixMicro())
}

func (p *play) cannotReplay(w *written) bool { return p.cutsAt-p.page < w.Seq && w.Seq <= p.cutsAt }

// oldest is the host's answer to cursor 0 on a second connection.
func (p *play) oldest() *event.Event {
	if p.replaysNothing || p.takesOne {
		return nil
	}
	return &p.log[0].Event
}

func (p *play) deliver() {
	for _, notice := range p.notices {
		if p.tracker.Frame(notice, p.now) == Redial {
			p.hangUp()
		}
	}
	p.notices = nil
	if p.now.Equal(p.begins) && p.cutsShare > 0 && p.random.Float64() < p.cutsShare {
		p.hangUp()
	}
	for _, w := range p.log {
		if !p.connected || w.Seq <= p.after {
			continue
		}
		if w.Seq <= p.newest && (p.sendsOnlyLive || p.cannotReplay(w)) {
			p.hangUp()
			return
		}
		p.after = w.Seq
		action := p.tracker.Frame(&w.Event, p.now)
		if action == Ask {
			action = p.tracker.Asked(&w.Event, p.oldest(), p.now)
		}
		switch action {
		case Take:
			p.take(w)
		case Redial:
			p.hangUp()
		case Skip, Ask:
		}
		if !p.tracker.Resuming() {
			p.waitingSince = p.now
		}
	}
}

func (p *play) read(seconds int) {
	for range seconds {
		p.now = p.now.Add(time.Second)
		if !p.connected {
			p.open(p.tracker.Dial())
		}
		if !p.now.Before(p.begins) {
			p.deliver()
		}
		switch plan, silence := p.tracker.Plan(), p.now.Sub(p.waitingSince); {
		case !p.connected:
		case plan.Certainty == Unanswered && silence >= plan.Patience:
			p.tracker.Silent()
			p.connected = false
		case plan.Certainty == Provisional && silence >= ProvisionalSilence && !p.now.Before(p.begins.Add(ProvisionalSilence)):
			p.tracker.Adopt(plan.Cursor)
			p.open(plan.Cursor)
		}
		if p.random.IntN(3) == 0 {
			p.store()
		}
	}
}

func newPlay(t *testing.T, seed uint64) *play {
	random := rand.New(rand.NewPCG(seed, 0))
	one := func(in int) bool { return random.IntN(in) == 0 }
	p := &play{t: t, random: random, now: start, storesMarks: !one(4)}
	p.habits = habits{neverFuture: one(2), neverOutdated: one(2), startsAtCursor: one(4), ignoresCursor: one(10), replaysNothing: one(8)}
	p.goesBack, p.takesOne = !p.replaysNothing && one(2), one(3)
	if !p.replaysNothing && one(4) {
		p.slowStart = time.Duration(random.IntN(80)) * time.Second
	}
	p.tell("seed %d", seed)
	p.newReader()
	return p
}

func (p *play) step() {
	switch n := p.random.IntN(20); {
	case n < 7:
		for range 1 + p.random.IntN(6) {
			p.write()
		}
		if p.replaysNothing && p.connected {
			p.deliver()
		}
	case n < 12:
		p.read([]int{1, 3, 20, 100}[p.random.IntN(4)])
	case n < 14:
		p.erase()
	case n < 15 && !p.goesBack:
		p.expire()
	case n < 16:
		p.hangUp()
	case n < 17:
		p.newReader()
	case n < 18 && !p.wentBack:
		p.drop()
	case p.goesBack:
		p.goBack()
	}
}

func TestAStreamIsResumedWithNoEventMissedOrOvertaken(t *testing.T) {
	for seed := range uint64(5000) {
		p := newPlay(t, seed)
		for range 40 {
			p.step()
		}
		p.read(400)
		p.write()
		p.read(400)
		for _, w := range p.log {
			p.check(w.taken || w.dropped || p.replaysNothing && !w.owed, "an event is never taken", w)
		}
	}
}

func TestAHostThatIsOnlySlowOrSilentKeepsItsCursor(t *testing.T) {
	for name, c := range map[string]struct {
		habits
		gap   int64 // between its oldest event and the rest
		dials int
	}{
		"sound":           {dials: 1},
		"slow":            {habits: habits{slowStart: 45 * time.Second}, dials: 2},
		"slow and large":  {habits: habits{slowStart: 80 * time.Second}, gap: 10 * farSeqs, dials: 3},
		"replays nothing": {habits: habits{replaysNothing: true}, dials: 2},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlay(t, 0)
			p.habits = habits{}
			p.write()
			p.seq += c.gap
			for range 10 {
				p.write()
			}
			p.read(1)
			p.store()
			p.habits = c.habits
			p.newReader()
			p.story = nil
			p.read(1000)
			require.Len(t, p.story, c.dials)
			p.write()
			p.read(1)
			require.Equal(t, MarkOf(&p.log[11].Event), p.tracker.Position().Mark())
			require.Zero(t, p.tracker.Position().Epoch)
		})
	}
}

func TestAnErasedOverlapLeadsNoFurtherBackThanADroppedBacklog(t *testing.T) {
	floor := model.Floor{Recorded: true, End: MarkOf(old(5))}
	at := model.StreamPosition{Epoch: 1, Cursor: 10, Digest: model.DigestOf(old(10))}
	tracker := NewTracker(&model.Host{Position: at, Dropped: 1, Landmarks: model.Landmarks{Marks: model.Marks{Floor: floor}}}, start)
	tracker.Dial()
	require.Equal(t, Skip, tracker.Frame(old(8), start))
	require.Equal(t, Redial, tracker.Frame(old(11), start))
	require.Equal(t, floor.End, tracker.Position().Mark())
}

func TestAResumedStreamCostsFewEvents(t *testing.T) {
	for _, batch := range []int64{1, 10, 10_000} {
		var host model.Host
		for range 5 {
			to := model.StreamPosition{Cursor: cmp.Or(host.Position.Cursor, 100) + batch, Digest: 1}
			host.Landmarks.Marks.Follow(host.Position, to)
			host.Position = to
		}
		again := host.Position.Cursor - NewTracker(&host, start).Dial()
		require.Equal(t, map[int64]int64{1: 3, 10: 21, 10_000: 3}[batch], again)
	}
}
