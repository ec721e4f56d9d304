package assemble

import (
	"context"
	"fmt"
	"slices"
	"sort"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// So many answers of so many records are kept for so long, and so many asked for at once.
	timeAnswers, timeRecords, timeMemory, timeCalls = 256, 256, 10 * time.Second, 32
	// timedBlocks take about 6 KB each, and span half a minute at full load.
	timedBlocks = 512
)

// times is what searches by time have lately read, so that a crowd which returns together reads it once. The time of a seq never changes.
type times struct {
	calls *semaphore.Weighted

	mu      sync.RWMutex
	answers []timeAnswer // the newest last

	reading singleflight.Group
	blocks  *lru.Cache[string, []dated]
}

type timeAnswer struct {
	model.SeqRange
	reply control.OrderReply
	at    time.Time
}

type dated struct {
	seq  model.Seq
	wall int64
}

func newTimes() *times {
	blocks, _ := lru.New[string, []dated](timedBlocks) // fails only for a size below 1
	return &times{calls: semaphore.NewWeighted(timeCalls), blocks: blocks}
}

// dating returns the segment or the one record that continues from after. Its bounds and stores may be out of date.
func (a *Assembler) dating(ctx context.Context, after model.Seq) (reply control.OrderReply, err error) {
	reply, known := a.times.find(after)
	if !known {
		reply, err = a.askDating(ctx, after)
	}
	rest := reply.Records[sort.Search(len(reply.Records), func(i int) bool { return reply.Records[i].Last() > after }):]
	reply.Records = rest[:min(len(rest), 1)]
	return reply, err
}

func (a *Assembler) askDating(ctx context.Context, after model.Seq) (control.OrderReply, error) {
	if err := a.times.calls.Acquire(ctx, 1); err != nil {
		return control.OrderReply{}, err
	}
	defer a.times.calls.Release(1)
	if meanwhile, known := a.times.find(after); known {
		return meanwhile, nil
	}
	reply, err := a.order(ctx, control.OrderRequest{After: after, Limit: timeRecords})
	if n := len(reply.Records); err == nil && n > 0 {
		a.times.add(model.SeqRange{After: min(after, reply.Records[0].First-1), Last: reply.Records[n-1].Last()}, reply)
	} else if s := reply.Segment; err == nil && s != nil && s.FileLast == 0 { // an orphan's run may be another's further down
		a.times.add(model.SeqRange{After: s.After, Last: s.Last}, reply)
	}
	return *reply, err
}

func (t *times) find(after model.Seq) (control.OrderReply, bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for i := len(t.answers) - 1; i >= 0; i-- {
		if answer := &t.answers[i]; answer.After <= after && after < answer.Last {
			return answer.reply, time.Since(answer.at) < timeMemory
		}
	}
	return control.OrderReply{}, false
}

func (t *times) add(seqs model.SeqRange, reply *control.OrderReply) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.answers = slices.DeleteFunc(t.answers, func(old timeAnswer) bool { return time.Since(old.at) >= timeMemory })
	t.answers = append(t.answers[len(t.answers)/timeAnswers:], timeAnswer{seqs, *reply, time.Now()})
}

// timesIn returns the times of the events in a segment's block.
func (a *Assembler) timesIn(ctx context.Context, plan Plan) ([]dated, error) {
	name := fmt.Sprint(plan.Segment.ID, plan.After, plan.Last)
	if events, known := a.times.blocks.Get(name); known {
		return events, nil
	}
	read, err := wait.Receive(ctx, a.times.reading.DoChan(name, func() (any, error) {
		ctx, cancel := context.WithTimeout(ctx, buildTimeout)
		defer cancel()
		var events []dated
		each, err := a.fetchBlock(ctx, plan, model.Selection{Detail: model.WithoutProofs})
		if err == nil {
			work.Do(work.Replay, func() {
				err = each(func(ev segment.Event) error { events = append(events, dated{ev.Seq, ev.Wall}); return nil })
			})
		}
		if err == nil {
			a.times.blocks.Add(name, events)
		}
		return events, err
	}))
	if err != nil {
		return nil, err
	}
	return read.Val.([]dated), read.Err
}

func (t *times) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.answers = nil
}
