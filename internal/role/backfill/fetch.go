package backfill

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/wait"
	"golang.org/x/sync/semaphore"
)

const (
	// hostFetches keeps one ready behind the two that a host's reader runs.
	hostFetches = 3
	// arrivalBytes is what a fetch holds until its rows are taken.
	arrivalBytes = 128 << 10
	// An account is left to the log once its host has failed hostTries times, no node has asked that for readerTime, or it has taken fetchTime.
	hostTries, readerTime, fetchTime = 3, 30 * time.Second, 15 * time.Minute
	// So is a host's whole line, once it is fetchTime behind one account in each accountTime. After
	// hostFailures in a row, each failure takes as many accounts with it as have failed.
	accountTime, hostFailures = 2 * time.Second, 8
)

// arrival is an account whose export has been verified, or that has failed.
type arrival struct {
	did        string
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
}

type line struct {
	host              string
	waiting           []string
	running, failures int
	behind            time.Duration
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
		l = &line{host: account.Host}
		f.lines[l.host] = l
	}
	if l.waiting = append(l.waiting, account.DID); l.running < hostFetches {
		l.running++
		f.tasks.Go(func() { f.serve(ctx, l) })
	}
}

func (f *fetcher) serve(ctx context.Context, l *line) {
	for did, more := f.next(l); more && ctx.Err() == nil; did, more = f.next(l) {
		fetched, took := f.fetch(ctx, did)
		for _, did := range f.note(l, fetched, took) {
			wait.Send(ctx, f.arrived, &arrival{did: did, taken: make(chan struct{})})
		}
	}
}

func (f *fetcher) next(l *line) (did string, more bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if more = len(l.waiting) > 0; more {
		did, l.waiting = l.waiting[0], l.waiting[1:]
	} else if l.running--; l.running == 0 {
		delete(f.lines, l.host)
	}
	return did, more
}

// note returns the accounts that are given up.
func (f *fetcher) note(l *line, fetched bool, took time.Duration) (left []string) {
	f.mu.Lock()
	defer f.mu.Unlock()
	count := 0
	switch l.behind, l.failures = max(0, l.behind+took/hostFetches-accountTime), l.failures+1; {
	case l.behind > fetchTime:
		count = len(l.waiting)
	case fetched:
		l.failures = 0
	case l.failures >= hostFailures:
		count = min(l.failures, len(l.waiting))
	}
	left, l.waiting, l.failures = l.waiting[:count], l.waiting[count:], l.failures+count
	return left
}

// fetch returns once the arrival has been taken. It holds no room during a pause.
func (f *fetcher) fetch(ctx context.Context, did string) (fetched bool, took time.Duration) {
	a := &arrival{did: did, redactions: f.redactionsMade.Load(), taken: make(chan struct{})}
	failures, unasked := 0, time.Duration(0)
	for pause := time.Duration(0); failures < hostTries && unasked < readerTime && took < fetchTime && wait.Sleep(ctx, pause); pause = failurePauses.Next(max(pause, idlePause)) {
		spent, err := f.try(ctx, a)
		if took += pause + spent; err == nil {
			return true, took
		} else if errors.Is(err, control.ErrHostFailed) {
			failures++
		} else {
			unasked += pause
		}
		f.Log.Debug("an account was not imported", "did", did, "error", err)
	}
	wait.Send(ctx, f.arrived, a)
	return false, took
}

func (f *fetcher) try(ctx context.Context, a *arrival) (took time.Duration, err error) {
	if err := f.room.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer f.room.Release(1)
	began := time.Now()
	fetching, cancel := context.WithTimeout(ctx, fetchTime)
	defer cancel()
	err = f.ask(fetching, a, f.patterns)
	if took = time.Since(began); err == nil && wait.Send(ctx, f.arrived, a) {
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
		err = a.rest.Send(&control.ImportRequest{Host: reader.Host, DID: a.did, Patterns: patterns})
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
			if row.Payload = record; !visit(&row) {
				return false
			}
		}
		if part.Last {
			return true
		}
	}
	return false
}
