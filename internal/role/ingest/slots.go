package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// quietTurn is how long a host with no events stays connected while others wait for a socket.
	quietTurn = 30 * time.Second
	// Each second, at most one in so many connections gives way.
	turnover = 32
	// idleTurn is how long a host that has sent events must be quiet to give way to one that has never answered.
	idleTurn = time.Hour
	// newcomerPoll is how often the first host that has never answered looks for a free socket.
	newcomerPoll = 10 * time.Millisecond
)

var errTurnOver = errors.New(model.NoSocket)

// newcomers are the hosts that have never answered. They get a socket only while no other host waits for one.
type newcomers struct {
	first             *semaphore.Weighted
	waiting, dialling atomic.Int64
}

func (n *newcomers) take(ctx context.Context, sockets *files.Slots) error {
	n.waiting.Add(1)
	defer n.waiting.Add(-1)
	if err := n.first.Acquire(ctx, 1); err != nil {
		return err
	}
	defer n.first.Release(1)
	for !sockets.TryTake() {
		if !wait.Sleep(ctx, newcomerPoll) {
			return ctx.Err()
		}
	}
	return nil
}

// takeSocket calls waiting first, if it has to wait.
func (in *Ingest) takeSocket(ctx context.Context, worked bool, waiting func()) error {
	sockets := in.config.Sockets
	if err := ctx.Err(); err != nil || sockets.TryTake() {
		return err
	}
	if waiting(); worked {
		return sockets.Take(ctx)
	}
	return in.newcomers.take(ctx, sockets)
}

func (r *reader) takeSlot(ctx context.Context) (err error) {
	if !r.hasSlot {
		err = r.pipeline.takeSocket(ctx, r.backoff.Worked(), func() { r.fail(errTurnOver, 0) })
	}
	r.hasSlot = err == nil
	return err
}

func (r *reader) releaseSlot() {
	if r.hasSlot {
		r.hasSlot = false
		r.pipeline.config.Sockets.Release()
	}
}

// endTurns disconnects the hosts that have been quiet longest, if others wait for a socket.
// Newcomers' dials mostly fail and free their sockets again, so only a few sockets are cleared for them.
func (s *pipeline) endTurns(now time.Time) {
	most, forKnown := 1+s.config.Sockets.Size()/turnover, s.config.Sockets.Waiting()
	forNewcomers := max(0, min(int(s.newcomers.waiting.Load()), most-int(s.newcomers.dialling.Load())))
	wanted := min(forKnown+forNewcomers, most)
	if wanted == 0 {
		return
	}
	type quietHost struct {
		*host
		lastEvent time.Time
	}
	var quiet []quietHost
	silent := 0
	for h := range s.eachHost {
		var report model.HostReport
		h.status.change(func(r *model.HostReport) { report = *r })
		if report.Connected && report.LastEvent.IsZero() {
			silent++
		}
		if report.Connected && now.Sub(report.Since) > quietTurn && now.Sub(report.LastEvent) > quietTurn {
			quiet = append(quiet, quietHost{h, report.LastEvent})
		}
	}
	slices.SortFunc(quiet, func(a, b quietHost) int { return a.lastEvent.Compare(b.lastEvent) })
	for i, h := range quiet[:min(wanted, len(quiet))] {
		// One that has sent events keeps its socket while many others never have.
		if h.lastEvent.IsZero() || silent < wanted && (i < forKnown || now.Sub(h.lastEvent) > idleTurn) {
			h.status.close(errTurnOver)
		}
	}
}

func (s *status) close(why error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn != nil {
		s.cut = why
		s.conn.Close()
	}
}

// Warning says that hosts wait for a socket, or is empty.
func (in *Ingest) Warning() string {
	sockets := in.config.Sockets
	waiting := sockets.Waiting() + int(in.newcomers.waiting.Load())
	if waiting == 0 {
		return ""
	}
	return fmt.Sprintf("%d hosts wait for one of this node's %d sockets: raise its limit on open files, or --memory", waiting, sockets.Size())
}
