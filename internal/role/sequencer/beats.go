package sequencer

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/beat"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/wait"
)

// fullEntry is the claims at which an entry waits for no more. They take about 400 KB.
const fullEntry = 2048

// beats proposes the batches of all sessions together. It is safe for concurrent use.
type beats struct {
	o     *leadership
	first time.Time

	mu    sync.Mutex
	roll  beat.Roll
	tempo beat.Tempo
	open  *gathering
	last  time.Time // when an entry was proposed
	ride  *ride
}

// gathering is the batches of one entry.
type gathering struct {
	batches  []*model.Batch
	claims   int
	timer    *time.Timer
	proposed time.Time
	done     chan struct{}
	results  []state.Result
	err      error
}

// seat is a batch's place in a gathering.
type seat struct {
	*gathering
	index int
}

// add takes a batch that may be proposed. Batches apply in the order of the calls.
func (b *beats) add(batch *model.Batch) seat {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if batch.HasPiece() {
		b.roll.AddExtra(now)
	} else {
		b.roll.Add(batch.Node, batch.Steady, len(batch.Claims) == 0, now)
	}
	batch.Steady = false
	if b.open == nil {
		b.open = &gathering{done: make(chan struct{})}
	}
	g := b.open
	g.batches, g.claims = append(g.batches, batch), g.claims+len(batch.Claims)
	switch left := b.roll.Due().Sub(now); {
	case left <= 0 || g.claims >= fullEntry:
		b.propose()
	case g.timer != nil:
		g.timer.Reset(left)
	default:
		g.timer = time.AfterFunc(left, func() {
			b.mu.Lock()
			defer b.mu.Unlock()
			if b.open == g {
				b.propose()
			}
		})
	}
	return seat{g, len(g.batches) - 1}
}

func (b *beats) propose() {
	g := b.open
	b.open, g.proposed = nil, time.Now()
	if g.timer != nil {
		g.timer.Stop()
	}
	b.roll.Proposed(g.proposed)
	command := &state.Command{Batches: g.batches}
	if len(g.batches) == 1 {
		command = &state.Command{Batch: g.batches[0]}
	}
	entry := b.o.Propose(command)
	b.last = g.proposed
	b.depart(entry.Entry)
	b.o.metrics.beats.Inc()
	go func() {
		defer close(g.done)
		var result *state.Result
		if result, g.err = entry.Wait(b.o.Ctx); g.err != nil {
			return
		}
		g.results = result.Batches
		if command.Batch != nil {
			g.results = []state.Result{*result}
		}
	}()
}

// pace takes the events of a batch that has been applied, and when the newest was read. It returns the time between beats.
func (b *beats) pace(events int, read time.Time) time.Duration {
	crowded, polled := b.o.crowded(), b.o.identities.Gate.Polled()
	b.mu.Lock()
	defer b.mu.Unlock()
	b.tempo.Polled = polled
	b.roll.Interval = b.tempo.Count(events, time.Since(read), crowded, time.Now())
	b.o.identities.Gate.SetBeat(b.first, b.roll.Interval)
	return b.roll.Interval
}

func (b *beats) slowed() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.roll.Interval == 2*beat.Interval
}

func (o *leadership) crowded() bool {
	return beat.Crowded(o.State.Summary().View.Taking(model.Ingest), machine.Cores())
}

// receipt waits until the batch has been applied.
func (s seat) receipt(ctx context.Context) (model.Receipt, error) {
	if _, err := wait.Receive(ctx, s.done); err != nil {
		return model.Receipt{}, err
	}
	if s.err != nil {
		return model.Receipt{}, s.err
	}
	return s.results[s.index].Receipt, s.results[s.index].Err
}
