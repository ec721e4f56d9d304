package ingest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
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
	// If hosts have waited for busyTurn and no turn has ended, the least busy ones give way.
	busyTurn = 3 * quietTurn
	// So many newcomers may stand in the line of the other hosts.
	newcomersInLine = 32
	// newcomerPoll is how often the first host that has never answered looks for a free socket.
	newcomerPoll = 10 * time.Millisecond
)

var errTurnOver = errors.New(model.NoSocket)

// newcomers are the hosts that have never answered. They get a socket only while no other host waits for one, or in line behind those once they have waited for a turn.
type newcomers struct {
	first                     *semaphore.Weighted
	waiting, inLine, dialling atomic.Int64
	delivered                 atomic.Bool // a host has sent its first event since the last round
}

func (n *newcomers) take(ctx context.Context, sockets *files.Slots) error {
	if taken, err := n.poll(ctx, sockets); taken || err != nil {
		return err
	}
	defer n.inLine.Add(-1)
	return sockets.Take(ctx)
}

// poll ends with a socket, or with a place among those in line.
func (n *newcomers) poll(ctx context.Context, sockets *files.Slots) (taken bool, _ error) {
	began := time.Now()
	n.waiting.Add(1)
	defer n.waiting.Add(-1)
	if err := n.first.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer n.first.Release(1)
	for !sockets.TryTake() {
		if inLine := n.inLine.Load(); time.Since(began) >= quietTurn && inLine < newcomersInLine && int64(sockets.Waiting()) > 2*inLine {
			n.inLine.Add(1)
			return false, nil
		}
		if !wait.Sleep(ctx, newcomerPoll) {
			return false, ctx.Err()
		}
	}
	return true, nil
}

// takeSocket calls waiting first, if it has to wait.
func (in *Ingest) takeSocket(ctx context.Context, worked bool, waiting func()) error {
	sockets := in.config.Sockets
	if err := ctx.Err(); err != nil || sockets.TryTake() {
		return err
	}
	waiting()
	if worked {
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

// standstill times a line for sockets in which no turn ends.
type standstill struct {
	sync.Mutex
	since time.Time
	owed  int // turns that are to end because of it
	// Newcomers may be dead names, so few turns end for them at first. Until then, each one that delivers has more end.
	openUntil time.Time
}

// endTurns disconnects the hosts that have been quiet longest, if others wait for a socket.
// Newcomers' dials mostly fail and free their sockets again, so only a few sockets are cleared for them.
func (s *pipeline) endTurns(now time.Time) {
	still := &s.standstill
	still.Lock()
	defer still.Unlock()
	most, forKnown := 1+s.config.Sockets.Size()/turnover, s.config.Sockets.Waiting()
	forNewcomers := max(0, min(int(s.newcomers.waiting.Load()), most-int(s.newcomers.dialling.Load())))
	wanted := min(forKnown+forNewcomers, most)
	delivered := s.newcomers.delivered.Swap(false)
	if wanted == 0 {
		still.since, still.owed = time.Time{}, 0
		return
	}
	moreMayDeliver := delivered && now.Before(still.openUntil)
	if still.since = cmp.Or(still.since, now); now.Sub(still.since) >= busyTurn || moreMayDeliver {
		still.owed, still.openUntil = min(forKnown+forNewcomers, (s.config.Sockets.Size()+1)/2), now.Add(quietTurn)
	}
	served, silent := s.leastBusyFirst(now)
	for i, h := range served[:min(wanted, len(served))] {
		// One that has sent events keeps its socket while many others never have.
		quiet := now.Sub(h.lastEvent)
		if still.owed > 0 || h.lastEvent.IsZero() || silent < wanted && (i < forKnown && quiet > quietTurn || quiet > idleTurn) {
			h.status.close(errTurnOver)
			still.since, still.owed = now, max(still.owed-1, 0)
		}
	}
}

type servedHost struct {
	*host
	lastEvent time.Time
}

// leastBusyFirst returns the hosts that have had a socket for quietTurn, and counts all that have one and have sent no event.
func (s *pipeline) leastBusyFirst(now time.Time) (served []servedHost, silent int) {
	for h := range s.eachHost {
		var report model.HostReport
		h.status.change(func(r *model.HostReport) { report = *r })
		if report.Connected && report.LastEvent.IsZero() {
			silent++
		}
		if report.Connected && now.Sub(report.Since) > quietTurn {
			served = append(served, servedHost{h, report.LastEvent})
		}
	}
	slices.SortFunc(served, func(a, b servedHost) int { return a.lastEvent.Compare(b.lastEvent) })
	return served, silent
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
