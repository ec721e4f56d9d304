package ingest

import (
	"context"
	"sync"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/system/agenda"
	"driftwood.example/driftwood/internal/system/wait"
)

// These are dials a second: for a node, and the others for each core.
const trustedDials, unprovenDials, deadDials = 10_000, 1000, 50

// busyLoad is about an event a second. Such a host that moves during a takeover must not wait behind thousands of quiet ones.
const busyLoad = 40

// socketLine is how many sleepers of one line may wait for a socket. The rest stay in the line, with no goroutine.
const socketLine = 2048

// pace is the dials of one prospect. Only the first has reserved its moment, so a host that moves away leaves no wait behind.
type pace struct {
	first   chan struct{}
	limiter *rate.Limiter
	// Newcomers may wait long for a socket, so they have their own line.
	worked, newcomers *line
}

// line has sleepers by the time of their next dial.
type line = agenda.Agenda[*sleeper]

// newPaces spaces the dials of each prospect apart, so that no host waits for a worse one. Those that may well
// answer go about as fast as the cores make handshakes, and the dead take a few per cent however many they are.
func newPaces(cores int) [stream.Prospects]*pace {
	of := func(limit, burst int) *pace {
		return &pace{make(chan struct{}, 1), rate.NewLimiter(rate.Limit(limit), burst), agenda.New[*sleeper](), agenda.New[*sleeper]()}
	}
	unproven, dead := unprovenDials*cores, deadDials*cores
	return [...]*pace{
		stream.Trusted:  of(trustedDials, trustedDials/5),
		stream.Imported: of(unproven, dead), stream.Failing: of(unproven, dead), stream.Lapsed: of(dead, dead), stream.Dead: of(dead, dead),
	}
}

// await returns when it is the caller's turn, or ctx has ended. It reports whether skip came first.
func (p *pace) await(ctx context.Context, skip <-chan struct{}) (skipped bool) {
	select {
	case p.first <- struct{}{}:
		_ = p.limiter.Wait(ctx) // the dial fails too
		<-p.first
	case <-skip:
		return true
	case <-ctx.Done():
	}
	return false
}

// dialSleepers dials each in its turn, until ctx ends.
func (s *pipeline) dialSleepers(ctx context.Context) error {
	var lines sync.WaitGroup
	for _, p := range s.paces {
		lines.Go(func() { s.dialLine(ctx, p, p.worked) })
		lines.Go(func() { s.dialLine(ctx, p, p.newcomers) })
	}
	lines.Wait()
	return ctx.Err()
}

func (s *pipeline) dialLine(ctx context.Context, p *pace, l *line) {
	socketless := make(chan struct{}, socketLine)
	for l.Await(ctx) && wait.Send(ctx, socketless, struct{}{}) {
		p.await(ctx, nil)
		if z, due := l.Take(); due {
			s.readers.Go(func() { s.dialSleeper(ctx, z, func() { <-socketless }) })
		} else {
			<-socketless
		}
	}
}

// subscribe dials a host for which a socket has been taken.
func (s *pipeline) subscribe(ctx context.Context, name string, cursor int64, worked bool) (*outbound.Stream, error) {
	if !worked {
		s.newcomers.dialling.Add(1)
		defer s.newcomers.dialling.Add(-1)
	}
	s.metrics.dials.Inc()
	return s.config.Outbound.Subscribe(ctx, name, cursor)
}

func (s *pipeline) logProblem(host, problem, last string) {
	if problem != last && s.problems.Allow() {
		s.config.Log.Info("host is not connected", "host", host, "problem", problem)
	}
}
