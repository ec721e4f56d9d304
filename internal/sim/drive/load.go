package drive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/record"
	"driftwood.example/driftwood/internal/sim/worker"
)

const (
	lookEvery = 200 * time.Millisecond
	// lead is the time that the workers get to hear of the start. Among many, one is more likely to hear late.
	lead          = 500 * time.Millisecond
	leadPerWorker = 4 * time.Millisecond
	// absentPatience is how long the load waits for one more host or its backlog, since some hosts are meant to be away.
	absentPatience = 3 * time.Second
)

// look is the state of a run at one moment.
type look struct {
	at   time.Time
	sent record.Stats
	done bool
	// frames and commits are those of the witnesses, and bytes those of all consumers.
	frames, commits, bytes int64
	recent                 []int64
	specs                  []consumer.Spec
	statuses               []consumer.Status
}

// look asks every worker.
func (r *run) look(ctx context.Context) (look, error) {
	l := look{at: time.Now(), done: true}
	parts, err := ask(ctx, r, r.parts, func(part *worker.PartClient) (worker.PartStatus, error) { return part.Status(ctx) })
	if err != nil {
		return l, err
	}
	for i, part := range parts {
		l.sent.Add(part.Stats)
		l.done = l.done && (part.Done || r.isLost(r.parts[i]))
		if part.Failure != "" {
			r.abort(fmt.Errorf("the network part at %s failed: %s", r.parts[i], part.Failure))
		}
	}
	r.censuses = append(r.censuses, check.Census{At: time.Now().UnixMicro(), Connected: l.sent.Connected, Connections: l.sent.Connections})
	pools, err := ask(ctx, r, r.consumers, func(pool *worker.ConsumersClient) (consumer.Progress, error) { return pool.Progress(ctx) })
	for p, pool := range pools {
		l.recent = append(l.recent, pool.Recent...)
		for i, status := range pool.Consumers {
			spec := r.consumers[p].Specs[i]
			l.specs, l.statuses, l.bytes = append(l.specs, spec), append(l.statuses, status), l.bytes+status.Bytes
			if spec.Witness {
				l.frames, l.commits = l.frames+status.Frames, l.commits+status.Commits
			}
		}
	}
	slices.Sort(l.recent)
	return l, err
}

// await looks at the run until finished says so, or until progress has stood still for as long as patience.
func (r *run) await(ctx context.Context, patience time.Duration, progress func(look) int64, finished func(look) bool) error {
	for best, moved := int64(-1), time.Now(); time.Since(moved) < patience; {
		l, err := r.look(ctx)
		if err != nil || finished(l) {
			return err
		}
		if now := progress(l); now > best {
			best, moved = now, time.Now()
		}
		if err := pace.Sleep(ctx, lookEvery); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) takeReading(ctx context.Context) (reading, error) {
	l, err := r.look(ctx)
	now := reading{cpu: r.meter.read(ctx), commits: l.commits, bytes: l.bytes}
	if r.cluster != nil {
		now.crossed = r.cluster.Crossed()
	}
	return now, err
}

// warmUp waits for the hosts to be connected and the backlog to be delivered.
func (r *run) warmUp(ctx context.Context) (err error) {
	if err := r.awaitBacklog(ctx); err != nil {
		return err
	}
	// A relay that was up before its directory passes for healthy until its import begins.
	if r.cluster == nil && forEach(r.nodes, func(node launch.Member) error { return node.Health(ctx) }) != nil {
		if err := r.awaitHealth(ctx); err != nil {
			return err
		}
		if err := r.awaitBacklog(ctx); err != nil {
			return err
		}
	}
	r.beforeLoad, err = r.takeReading(ctx)
	return err
}

func (r *run) awaitBacklog(ctx context.Context) error {
	hosts, backlog := int64(r.offeredHosts), int64(r.Scenario.Load.Backlog)
	if err := r.await(ctx, absentPatience, func(l look) int64 { return l.sent.Connected }, func(l look) bool { return l.sent.Connected >= hosts }); err != nil {
		return err
	}
	if backlog > 0 {
		r.say("draining the backlog")
	}
	patience, commits := r.Scenario.Expect.Settle, func(l look) int64 { return l.commits }
	if err := r.await(ctx, patience, commits, func(l look) bool { return l.commits >= min(backlog, 1) }); err != nil {
		return err
	}
	if len(r.Scenario.Misbehaviour) > 0 {
		patience = absentPatience
	}
	if err := r.await(ctx, patience, commits, func(l look) bool { return l.commits >= min(backlog, l.sent.Commits) }); err != nil {
		return err
	}
	return r.await(ctx, patience, func(l look) int64 { return l.bytes }, look.level)
}

// level reports whether every live consumer with no filter has got as far as the witness of its shard, if there is one.
func (l look) level() bool {
	heads := map[frame.Shard]int64{}
	for i, spec := range l.specs {
		if spec.Witness {
			heads[spec.Shard] = l.statuses[i].Last
		}
	}
	for i, spec := range l.specs {
		if spec.Live() && !spec.Filtered() && l.statuses[i].Last < heads[spec.Shard] {
			return false
		}
	}
	return true
}

// load runs the load and the faults to their end.
func (r *run) load(ctx context.Context) error {
	strangers, err := r.gatherStrangers(ctx)
	if err != nil {
		return err
	}
	if err := r.warmUp(ctx); err != nil {
		return err
	}
	r.start = time.Now().Add(lead + time.Duration(len(r.workers()))*leadPerWorker)
	r.say("starting the load")
	if err := tell(ctx, r, r.workers(), func(c *worker.Client) error { return c.Begin(ctx, r.start) }); err != nil {
		return err
	}
	go r.passOnCrawls(ctx)
	defer r.startStrangers(ctx, strangers)()
	striking, stopStriking := context.WithCancel(ctx)
	defer stopStriking()
	var faults errgroup.Group
	faults.Go(func() error { return r.runFaults(striking) })
	redacting, stopRedacting := context.WithCancel(striking)
	defer stopRedacting()
	faults.Go(func() error { return r.redact(redacting) })
	err = r.watch(ctx)
	r.loadEnded = time.Now()
	if err == nil {
		r.afterLoad, err = r.takeReading(ctx)
	}
	if err != nil {
		stopStriking()
	} else if r.endedEarly() {
		if stopRedacting(); r.cluster != nil {
			r.cluster.Spare()
		}
	}
	return errors.Join(err, faults.Wait())
}

func (r *run) noteStrike(s launch.Strike) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.strikes = append(r.strikes, s)
}

func (r *run) runFaults(ctx context.Context) error {
	if r.cluster == nil {
		return nil
	}
	began := func(s launch.Strike) { r.say("%5.1fs  fault: %s", s.From.Sub(r.start).Seconds(), s.What) }
	err := r.cluster.RunFaults(ctx, r.Scenario, r.start, began, r.noteStrike)
	if errors.Is(err, launch.ErrNoRecovery) {
		r.findings.Add(check.Recovery, "%v", err)
		return nil
	}
	if errors.Is(err, syscall.ENOSPC) { // what has been recorded still gets its verdict
		r.findings.Add(check.InvalidRun, "%v", err)
		r.outOfRoom.Store(true)
		return nil
	}
	if err != nil && ctx.Err() == nil {
		r.abort(err)
	}
	return err
}

func (r *run) endedEarly() bool {
	select {
	case <-r.EndEarly:
		return true
	default:
		return r.outOfRoom.Load()
	}
}

// watch prints a line each second until the load has ended.
func (r *run) watch(ctx context.Context) error {
	before := look{at: r.start, commits: r.beforeLoad.commits, sent: record.Stats{Commits: r.beforeLoad.commits}}
	for !before.done {
		if err := pace.Until(ctx, before.at.Add(time.Second)); err != nil {
			return err
		}
		if r.endedEarly() {
			if err := tell(ctx, r, r.parts, func(part *worker.PartClient) error { return part.StopLoad(ctx) }); err != nil {
				return err
			}
		}
		now, err := r.look(ctx)
		if err != nil {
			return err
		}
		seconds := now.at.Sub(before.at).Seconds()
		r.say("%5.0fs  sent %6.0f/s  delivered %6.0f commits/s  p50 %9v  p99 %9v  hosts %d", now.at.Sub(r.start).Seconds(),
			float64(now.sent.Commits-before.sent.Commits)/seconds, float64(now.commits-before.commits)/seconds,
			now.latency(50), now.latency(99), now.sent.Connected)
		before = now
		r.delivered.Store(now.frames)
		r.askHostStatus(ctx)
	}
	return nil
}

func (l look) latency(percentile int) string {
	if len(l.recent) == 0 {
		return "-"
	}
	return check.Latency(time.Duration(l.recent[len(l.recent)*percentile/100]) * time.Microsecond).String()
}
