package ingest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

const (
	// quietTurn is how long a host with no events stays connected while others wait for a socket.
	quietTurn = 30 * time.Second
	// Each second, at most one in so many connections gives way.
	turnover = 32
)

var errTurnOver = errors.New("this node has too few sockets for its hosts, so the quiet ones take turns")

func (r *reader) takeSlot(ctx context.Context) error {
	if sockets := r.session.config.Sockets; !r.hasSlot && !sockets.TryTake() {
		r.fail(errTurnOver.Error(), 0)
		if err := sockets.Take(ctx); err != nil {
			return err
		}
	}
	r.hasSlot = true
	return nil
}

func (r *reader) releaseSlot() {
	if r.hasSlot {
		r.hasSlot = false
		r.session.config.Sockets.Release()
	}
}

// endTurns disconnects the hosts that have been quiet longest, if others wait for a socket.
func (s *session) endTurns(now time.Time) {
	wanted := min(s.config.Sockets.Waiting(), 1+s.config.Sockets.Size()/turnover)
	if wanted == 0 {
		return
	}
	type quietHost struct {
		*host
		lastEvent time.Time
	}
	var quiet []quietHost
	silent := 0
	for _, h := range s.hosts.all() {
		report := h.status.current()
		if report.Connected && report.LastEvent.IsZero() {
			silent++
		}
		if report.Connected && now.Sub(report.Since) > quietTurn && now.Sub(report.LastEvent) > quietTurn {
			quiet = append(quiet, quietHost{h, report.LastEvent})
		}
	}
	slices.SortFunc(quiet, func(a, b quietHost) int { return a.lastEvent.Compare(b.lastEvent) })
	for _, h := range quiet[:min(wanted, len(quiet))] {
		// One that has sent events keeps its socket while many others never have.
		if h.lastEvent.IsZero() || silent < wanted {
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
	if sockets.Waiting() == 0 {
		return ""
	}
	return fmt.Sprintf("%d hosts wait for one of this node's %d sockets: raise its limit on open files, or --memory", sockets.Waiting(), sockets.Size())
}
