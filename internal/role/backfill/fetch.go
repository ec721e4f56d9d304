package backfill

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// hostFetches keeps one ready behind the two that a host's reader runs.
	hostFetches = 3
	// arrivalBytes is what a fetch holds until its rows are taken.
	arrivalBytes = 128 << 10
	// An account is left to the log once its host has failed hostTries times, or after linePatience, or a fetch has taken fetchTime.
	hostTries, fetchTime = 3, 15 * time.Minute
	// So is a host's whole line, once it has given nothing for linePatience, or is fetchTime behind one account in each accountTime.
	linePatience, accountTime = 30 * time.Second, 2 * time.Second
	// The last lines may be only so far behind, since every backfill waits for them.
	stragglerTime = time.Minute
)

// arrival is an account whose export has been verified, or that has failed.
type arrival struct {
	did, host  string
	redactions uint64
	part       *control.ImportPart // the first, or nil
	rest       *rpc.Pipe[control.ImportRequest, control.ImportPart]
	taken      chan struct{}
}

// fetcher has a line for each host, since hosts allow little and accounts arrive in long runs of one's. It is safe for concurrent use.
type fetcher struct {
	*Keeper
	patterns       model.Patterns
	arrived        chan *arrival
	room           *semaphore.Weighted
	tasks          sync.WaitGroup
	redactionsMade atomic.Uint64 // so many times, at least

	mu    sync.Mutex
	lines map[string]*line
	moved time.Time // when any last gave an export
}

type line struct {
	host    string
	waiting []wanted
	running int
	behind  time.Duration
	// credit is how long it may yet fail. Each export earns some, so that a large host may pause.
	credit time.Duration
	noted  time.Time // the last outcome, so that tries which fail side by side cost their time once
	// tries ends when the line is given up.
	tries  context.Context
	giveUp context.CancelFunc
}

// wanted is an account in a line. One that has failed goes to the end, so that no other waits through its pause.
type wanted struct {
	did      string
	failures int
	retry    time.Time
}

func (k *Keeper) newFetcher(patterns model.Patterns) *fetcher {
	return &fetcher{Keeper: k, patterns: patterns, arrived: make(chan *arrival), room: semaphore.NewWeighted(int64(k.FileBytes / arrivalBytes)), lines: map[string]*line{}}
}

// add leads to one arrival.
func (f *fetcher) add(ctx context.Context, account control.HostedDID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	l := f.lines[account.Host]
	if l == nil {
		l = &line{host: account.Host, credit: linePatience}
		l.tries, l.giveUp = context.WithCancel(ctx)
		f.lines[l.host] = l
	}
	l.waiting = append(l.waiting, wanted{did: account.DID})
	if l.running < hostFetches {
		l.running++
		f.tasks.Go(func() { f.serve(ctx, l) })
	}
}

func (f *fetcher) serve(ctx context.Context, l *line) {
	var pause time.Duration
	for w, more := f.next(l); more && wait.Sleep(ctx, max(pause, time.Until(w.retry))); w, more = f.next(l) {
		took, err := f.try(ctx, l, &arrival{did: w.did, host: l.host, redactions: f.redactionsMade.Load(), taken: make(chan struct{})})
		for _, left := range f.note(l, w, pause+took, err) {
			f.Log.Debug("an account was not imported", "did", left.did, "error", err)
			wait.Send(ctx, f.arrived, &arrival{did: left.did, taken: make(chan struct{})})
		}
		pause = failurePauses.Next(pause)
		if err == nil || errors.Is(err, control.ErrHostFailed) {
			pause = 0
		}
	}
}

func (f *fetcher) next(l *line) (w wanted, more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if more = len(l.waiting) > 0; more {
		w, l.waiting = l.waiting[0], l.waiting[1:]
	} else if l.running--; l.running == 0 {
		f.end(l)
	}
	return w, more
}

// end stops a line's tries that have no answer yet. The host's later accounts get a new line.
func (f *fetcher) end(l *line) {
	l.giveUp()
	if f.lines[l.host] == l {
		delete(f.lines, l.host)
	}
}

// leaveStragglers gives all lines up if each is too far behind, once no more accounts will come. None has given anything for so long.
func (f *fetcher) leaveStragglers(idle time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, l := range f.lines {
		if l.behind+idle <= stragglerTime {
			return
		}
	}
	for _, l := range f.lines {
		f.Log.Warn("the import goes on without a slow host, whose records will follow through the feed", "host", l.host, "accounts", len(l.waiting)+l.running)
		f.end(l)
	}
}

// note takes the outcome of a try, and returns the accounts that are given up. A host that asks for a pause gets it while any other is read.
func (f *fetcher) note(l *line, w wanted, took time.Duration, err error) (left []wanted) {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	wasted := min(took, now.Sub(l.noted))
	l.noted, l.behind = now, max(0, l.behind+took/hostFetches-accountTime)
	failed := errors.Is(err, control.ErrHostFailed)
	if failed {
		w.failures++
		w.retry = now.Add(idlePause << w.failures)
	}
	switch {
	case err == nil:
		l.credit, f.moved = min(max(l.credit+accountTime, linePatience), fetchTime), now
	case l.tries.Err() != nil:
		left, l.waiting = append(l.waiting, w), nil
		return left
	case w.failures == hostTries || failed && took >= linePatience || took >= fetchTime:
		l.credit, left = l.credit-wasted, []wanted{w}
	default:
		l.credit, l.waiting = l.credit-wasted, append(l.waiting, w)
	}
	mayPause := errors.Is(err, control.ErrHostPaused) && now.Sub(f.moved) <= linePatience
	if l.tries.Err() == nil && (l.behind > fetchTime || l.credit <= 0 && !mayPause) {
		left, l.waiting = append(left, l.waiting...), nil
		f.Log.Warn("the import goes on without a host, whose records will follow through the feed",
			"host", l.host, "accounts", len(left)+l.running-1, "problem", err)
		f.end(l)
	}
	return left
}

// try returns once the arrival has been taken.
func (f *fetcher) try(ctx context.Context, l *line, a *arrival) (took time.Duration, err error) {
	if err := f.room.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer f.room.Release(1)
	began := time.Now()
	fetching, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	keep := context.AfterFunc(l.tries, cancel)
	err = f.ask(fetching, a, f.patterns)
	keep()
	took = time.Since(began)
	if err == nil && wait.Send(ctx, f.arrived, a) {
		_, _ = wait.Receive(ctx, a.taken)
	}
	return took, err
}

// ask has an account fetched by the node that reads its host, which alone knows that host's limits. The rest can be read until ctx ends.
func (k *Keeper) ask(ctx context.Context, a *arrival, patterns model.Patterns) error {
	reader, err := control.Call(ctx, k.Control, control.FindReader, &a.did)
	if err != nil {
		return err
	}
	node, member := k.Control.View().Node(reader.Node)
	if !member {
		return errors.New("no node reads its host")
	}
	ctx, cancel := context.WithCancel(ctx)
	go k.cancelWhenDown(ctx, node.ID, cancel)
	if a.rest, err = control.FetchImport.Open(ctx, k.Net, node.Addr); err == nil {
		err = a.rest.Send(&control.ImportRequest{Host: reader.Host, DID: a.did, Patterns: patterns, Pulls: true})
	}
	if err == nil {
		a.part, err = a.rest.Recv()
	}
	if err != nil {
		a.part = nil
		cancel()
	}
	return err
}

// each visits the records as creates, until visit returns false, and reports whether those were all.
func (a *arrival) each(micros int64, visit func(*jetstream.Row) bool) (whole bool) {
	row := jetstream.Row{Micros: micros, Kind: jetstream.CreateRow, DID: []byte(a.did)}
	for part, err := a.part, error(nil); part != nil && err == nil; part, err = a.rest.Recv() {
		row.Rev = []byte(part.Rev.String())
		for path, record := range part.Records.All {
			row.Collection, row.Rkey, _ = bytes.Cut(path, []byte("/"))
			row.Payload = record
			if !visit(&row) {
				return false
			}
		}
		if part.Last {
			return true
		} else if part.Waits && a.rest.Send(&control.ImportRequest{}) != nil {
			return false
		}
	}
	return false
}
