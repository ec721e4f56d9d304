package entries

import (
	"context"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

// A job holds two files for as long as its entry takes, which can be hours.
const firstJobs, furtherJobs, hostJobs = 192, 64, 8

// places bound a node's jobs. Most go one to a host, so that a few hosts with long entries keep no other waiting.
type places struct {
	first   *semaphore.Weighted
	further chan struct{}
	waiting atomic.Int64 // hosts, for a first place
}

func newPlaces() *places {
	return &places{first: semaphore.NewWeighted(firstJobs), further: make(chan struct{}, furtherJobs)}
}

func (p *places) wanted() bool { return p.waiting.Load() > 0 }

// hostPlaces is one host's way to them.
type hostPlaces struct {
	node     *places
	all      *semaphore.Weighted
	hasFirst chan struct{}
}

func (p *places) forHost() *hostPlaces {
	return &hostPlaces{node: p, all: semaphore.NewWeighted(hostJobs), hasFirst: make(chan struct{}, 1)}
}

func (h *hostPlaces) take(ctx context.Context) (leave func(), err error) {
	if err := h.all.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	leaveNode, err := h.takeOfNode(ctx)
	if err != nil {
		h.all.Release(1)
		return nil, err
	}
	return func() { leaveNode(); h.all.Release(1) }, nil
}

func (h *hostPlaces) takeOfNode(ctx context.Context) (leave func(), err error) {
	select {
	case h.node.further <- struct{}{}:
		return func() { <-h.node.further }, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	case h.hasFirst <- struct{}{}:
	}
	if !h.node.first.TryAcquire(1) {
		h.node.waiting.Add(1)
		defer h.node.waiting.Add(-1)
		if err := h.node.first.Acquire(ctx, 1); err != nil {
			<-h.hasFirst
			return nil, err
		}
	}
	return func() { h.node.first.Release(1); <-h.hasFirst }, nil
}
