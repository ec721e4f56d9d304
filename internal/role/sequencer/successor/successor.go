// Package successor decides when a leader gives way, and to whom. There is one rule: a leader that lacks something
// hands over to a voter that has it. What every voter lacks, such as a directory that is down, moves nothing.
//
// Only a leader whose own log or state stalls is left to package consensus, which must not depend on either.
package successor

import (
	"context"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	askTimeout = 2 * time.Second
	// gatherTime is how long after the first voter's yes others may still say so.
	gatherTime = 10 * time.Millisecond
)

// Need is something that a leader's work waits for.
type Need struct {
	Why string // for the log
	// Lacks is called each Every, and again after the voters have answered, so that what has only just returned moves nothing.
	Lacks func() bool
	// Has asks a voter, once the lack has gone on for Lasts, and then no sooner than Again.
	Has                 func(context.Context, model.Node) bool
	Every, Lasts, Again time.Duration
}

// Leader is the node that may give way.
type Leader struct {
	ID       model.NodeID
	View     func() *model.View
	Roll     func() liveness.Roll
	HandOver func(ctx context.Context, why string, among ...model.NodeID) error
}

// Watch applies the rule to a need until ctx ends.
func (l Leader) Watch(ctx context.Context, need Need) {
	for content := time.Now(); wait.Tick(ctx, l.View().Vigil(need.Every)); {
		if !need.Lacks() {
			content = time.Now()
		} else if time.Since(content) >= need.Lasts {
			l.giveWay(ctx, need)
			wait.Sleep(ctx, need.Again)
		}
	}
}

func (l Leader) giveWay(ctx context.Context, need Need) {
	heirs := l.ask(ctx, need)
	if len(heirs) == 0 || !need.Lacks() {
		return
	}
	view, roll := l.View(), l.Roll()
	self, _ := view.Node(l.ID)
	// One that is late itself, or soon will be, would only hand over again.
	heirs = prefer(view, heirs, func(n *model.Node) bool {
		return n.Takes(model.Sequencer) && roll.Sound(n.ID) && !roll.Shares.Weak(n.ID)
	})
	heirs = prefer(view, heirs, func(n *model.Node) bool { return n.Degraded == "" && roll.Silence(n.ID) < liveness.DownAfter/2 })
	heirs = prefer(view, heirs, func(n *model.Node) bool { return !roll.Shares.Weak(n.ID) })
	heirs = prefer(view, heirs, func(n *model.Node) bool { return !n.SharesZone(&self) })
	ctx, cancel := context.WithTimeout(ctx, liveness.DownAfter)
	defer cancel()
	_ = l.HandOver(ctx, need.Why, heirs...) // the next look tries again
}

// ask returns the other voters that are first to have what is needed.
func (l Leader) ask(ctx context.Context, need Need) (heirs []model.NodeID) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	var calls sync.WaitGroup
	var mu sync.Mutex
	for _, n := range l.View().Nodes {
		if !n.Voter || n.ID == l.ID {
			continue
		}
		calls.Go(func() {
			if need.Has(ctx, n) {
				time.AfterFunc(gatherTime, cancel)
				mu.Lock()
				defer mu.Unlock()
				heirs = append(heirs, n.ID)
			}
		})
	}
	calls.Wait()
	return heirs
}

// prefer returns those that match, or all if none does.
func prefer(view *model.View, ids []model.NodeID, match func(*model.Node) bool) []model.NodeID {
	better := slices.DeleteFunc(slices.Clone(ids), func(id model.NodeID) bool { n, _ := view.Node(id); return !match(&n) })
	if len(better) == 0 {
		return ids
	}
	return better
}
