package ingest

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/ingest/flow"
	"driftwood.example/driftwood/internal/role/ingest/stream"
	"driftwood.example/driftwood/internal/role/ingest/triage"
	"driftwood.example/driftwood/internal/system/agenda"
	"driftwood.example/driftwood/internal/system/wait"
)

// sleeper is a host with no connection and no event on its way. It has no reader, no goroutine between
// its dials, and no visit in the rounds. Every host begins as one. pipeline.changing guards it.
type sleeper struct {
	// These two may be read without the lock.
	at   atomic.Pointer[model.Host]
	past *past // nil if it has had no reader

	backoff         stream.Backoff
	since, nextDial time.Time
	problem         string

	line    *line
	ticket  agenda.Ticket
	endDial context.CancelFunc // set during one
	crawled bool               // during that

	reported, unreported bool // ever; and since its last change
}

// past is what a reader leaves to the next. Only its tracker is ever modified, by the dial.
type past struct {
	tracker          *stream.Tracker
	settled, claimed model.StreamPosition
	report           model.HostReport
	pace             stream.Pace
	use              model.DiskUse
}

func (z *sleeper) pastOrNew() *past {
	if z.past != nil {
		return z.past
	}
	at := z.at.Load()
	p := &past{tracker: stream.NewTracker(at, z.since), settled: at.Position, claimed: at.Claimed, use: at.DiskUse}
	p.pace.Lag = at.Lag
	return p
}

func (z *sleeper) progress() model.StreamProgress {
	p := z.pastOrNew()
	return model.StreamProgress{Epoch: p.settled.Epoch, Read: p.settled.Cursor, Settled: p.settled.Cursor, StreamPace: p.pace.StreamPace}
}

func (z *sleeper) report() (report model.HostReport) {
	if z.past != nil {
		report = z.past.report
	}
	if z.reported {
		report.Sent, report.RefusedFor, report.Throttle, report.Stored, report.Recent = model.Traffic{}, "", 0, 0, 0
	}
	at := z.at.Load()
	report.Host, report.Name, report.Since, report.Problem, report.NextDial = at.ID, at.Name, z.since, z.problem, z.nextDial
	return report
}

// sleeper returns nil for a host that has a reader, or is not the node's.
func (s *pipeline) sleeper(id model.HostID) *sleeper {
	found, _ := s.sleepers.Load(id)
	z, _ := found.(*sleeper)
	return z
}

func (s *pipeline) eachSleeper(yield func(*sleeper) bool) {
	s.sleepers.Range(func(_, z any) bool { return yield(z.(*sleeper)) })
}

// lineUp has the host dialled after a pause, unless there has been a request to crawl it.
func (s *pipeline) lineUp(z *sleeper, pause time.Duration) {
	if z.crawled {
		z.backoff.Forgive()
		z.crawled, pause = false, 0
	}
	p := s.paces[z.backoff.Prospect()]
	z.line = p.newcomers
	if z.backoff.Worked() {
		z.line = p.worked
	}
	z.ticket = z.line.Add(z, pause)
}

func (s *pipeline) noteChange(z *sleeper) {
	if !z.unreported {
		z.unreported, s.unreported = true, append(s.unreported, z)
	}
}

func (s *pipeline) noteFailure(z *sleeper, err error, pause time.Duration) {
	problem := triage.Describe(err)
	s.logProblem(z.at.Load().Name, problem, z.problem)
	z.problem, z.nextDial = problem, time.Now().Add(pause)
	s.noteChange(z)
}

// ifAsleep changes a sleeper, and reports whether it still was one of the node's.
func (s *pipeline) ifAsleep(z *sleeper, change func()) bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	asleep := s.sleeper(z.at.Load().ID) == z
	if asleep {
		change()
	}
	return asleep
}

// dialSleeper gives the host a reader if it answers. It calls served once it waits for a socket no longer.
func (s *pipeline) dialSleeper(ctx context.Context, z *sleeper, served func()) {
	assigned, stop := context.WithCancel(ctx)
	var worked bool
	if !s.ifAsleep(z, func() { z.endDial, worked = stop, z.backoff.Worked() }) {
		stop()
	}
	err := s.takeSocket(assigned, worked, func() { s.ifAsleep(z, func() { s.noteFailure(z, errTurnOver, 0) }) })
	served()
	if err != nil {
		stop()
		return
	}
	from, dialling := z.pastOrNew(), assigned
	if z.at.Load().Load >= busyLoad {
		dialling = outbound.Urgently(assigned)
	}
	conn, err := s.subscribe(dialling, z.at.Load().Name, from.tracker.Dial(), worked)
	if err == nil {
		if s.ifAsleep(z, func() { s.wake(z, from, &reader{running: ctx, assigned: assigned, dialled: conn, hasSlot: true}, stop) }) {
			return
		}
		conn.Close()
	}
	stop()
	s.config.Sockets.Release()
	from.tracker.Failed(failureOf(err))
	s.ifAsleep(z, func() {
		pause := z.backoff.Next(stream.Attempt{RetryAfter: outbound.RetryAfter(err)}, rand.Float64())
		z.endDial = nil
		if ctx.Err() == nil {
			s.noteFailure(z, err, pause)
			s.lineUp(z, pause)
		}
	})
}

// wake puts a reader in the sleeper's place.
func (s *pipeline) wake(z *sleeper, from *past, r *reader, stop context.CancelFunc) {
	at := z.at.Load()
	r.host, r.backoff = newHost(s, at, from, stop), z.backoff
	r.status.report = z.report()
	r.dropped = at.Dropped
	r.startAt(from.tracker, from.settled, from.claimed, at.SetAside)
	s.hosts.Store(at.ID, r.host)
	s.visits.plan(r.host, 0)
	s.sleepers.Delete(at.ID)
	s.config.Watcher.Watch(*at)
	s.readers.Add(1)
	go r.run()
}

// fallAsleep puts a sleeper in the reader's place, unless some event of the host's is unfinished.
func (r *reader) fallAsleep(pause time.Duration) bool {
	if !r.isFinished() {
		return false
	}
	s, now := r.pipeline, time.Now()
	s.changing.Lock()
	defer s.changing.Unlock()
	if r.reading.Err() != nil {
		return false
	}
	left := &past{tracker: r.tracker, settled: r.passed, claimed: r.claimed, report: r.status.nextReport(now), pace: r.status.pace}
	r.locked(func(q *flow.Queue) { _, left.use = q.Report(&r.lane, now) })
	left.report.Stored, left.report.Recent = left.use.Bytes, left.use.Recent
	z := &sleeper{past: left, backoff: r.backoff, since: left.report.Since, nextDial: left.report.NextDial, problem: left.report.Problem, crawled: len(r.crawled) > 0}
	s.layDown(z, *r.at, pause)
	s.hosts.Delete(r.id)
	r.stop()
	return true
}

// layDown adds a sleeper.
func (s *pipeline) layDown(z *sleeper, at model.Host, pause time.Duration) {
	s.describe(z, at)
	s.sleepers.Store(at.ID, z)
	s.noteChange(z)
	s.lineUp(z, pause)
}

// describe takes what the sequencer says of a sleeper. Where its stream goes on was settled when it fell asleep, with nothing set aside.
func (s *pipeline) describe(z *sleeper, at model.Host) {
	last := z.at.Load()
	at.SetAside = nil
	if last != nil {
		at.Position = last.Position
	}
	z.at.Store(&at)
	s.config.Watcher.Rest(&at)
	if last != nil && last.Crawls != at.Crawls {
		z.crawled = true
		if z.line.Remove(z.ticket) {
			s.lineUp(z, 0)
		}
	}
}

// isFinished reports that all that has been read has its receipt, and that nothing is set aside.
func (r *reader) isFinished() (finished bool) {
	r.locked(func(*flow.Queue) { finished = r.lane.IsIdle() })
	if !finished || !r.status.restsAt(r.passed) {
		return false
	}
	source, answer := r.source, make(chan bool, 1)
	wait.Send(r.reading, r.pipeline.loop.actions, func(time.Time) { answer <- source.IsIdle() })
	finished, _ = wait.Receive(r.reading, answer)
	return finished
}
