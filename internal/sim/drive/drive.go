// Package drive coordinates one run: it sets up the network, the relay and the consumers, runs the load, and has the record judged.
package drive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/report"
	"driftwood.example/driftwood/internal/sim/scenario"
	"driftwood.example/driftwood/internal/sim/worker"
)

// Options say where the parts of a run are.
type Options struct {
	Scenario *scenario.Scenario
	// RelayBinary is launched, unless Edges names a relay that already runs.
	RelayBinary string
	// FirstBinary, if set, is what each node runs until it is first restarted.
	FirstBinary string
	// Edges are the URLs that consumers read, with those of the scenario's followers last.
	// OtherNodes are only measured. Password is that relay's admin password.
	Edges, OtherNodes []string
	Password          string
	// Parts and Consumers hold NAME:PORT of workers that already run. Without them, that work is done on this machine.
	Parts, Consumers []string
	// Listen is NAME:PORT for the one part that runs in this process. Empty means free ports.
	Listen string
	// PartCommand starts a network part with this scenario, when the hosts are too many for one process.
	PartCommand []string
	// Data is where temporary folders go, and Logs is a folder that exists.
	Data, Logs string
	// HostsData, if set, takes the hosts' replay window in place of Data.
	HostsData string
	// Imported, if set, is a folder that keeps a lone relay's data as it was after its import of the directory.
	Imported string
	// Restored says that the relay starts from such data.
	Restored bool
	// Progress takes lines about the run while it goes on.
	Progress io.Writer
	// EndEarly, when closed, ends the load. The run is then judged as usual.
	EndEarly <-chan struct{}
	// Meddle, if set, inflicts faults on a relay that others run. It is called once the hosts are announced, and the verdict waits for it.
	Meddle func(context.Context) []launch.Strike
}

// run is the state of one run.
type run struct {
	Options
	abort    context.CancelCauseFunc
	cleanUps []func()
	findings check.Findings

	parts      []*worker.PartClient
	consumers  []*worker.ConsumersClient
	apps       []*consumer.App
	dismissals []func() // of their crowds
	cluster    *launch.Cluster
	nodes      []launch.Member
	meter      *meter

	delivered      atomic.Int64 // frames
	outOfRoom      atomic.Bool
	offeredHosts   int
	crawled, start time.Time
	loadEnded      time.Time
	censuses       []check.Census
	redactions     map[string]consumer.Span
	hostReports    map[string]check.HostReport
	// These readings are taken at the edges of the backlog's drain and of the load.
	beforeCrawl, beforeLoad, afterLoad reading

	mu      sync.Mutex
	strikes []launch.Strike
	// lost holds the addresses of the workers that the run goes on without.
	lost map[string]bool
	// waiting counts the calls that are being retried, and saidWaiting is when that was last shown.
	waiting     int
	saidWaiting time.Time
}

// Run carries out a scenario. An error means that there is no verdict; a relay that breaks its promises gives a report.
func Run(ctx context.Context, opts Options) (*report.Report, error) {
	if opts.RelayBinary == "" && opts.Scenario.HasFaults() {
		return nil, errors.New("the scenario has faults, which need a relay that driftsim launches; pass --relay-bin, or --no-faults")
	}
	ctx, abort := context.WithCancelCause(ctx)
	r := &run{Options: opts, abort: abort, hostReports: map[string]check.HostReport{}, lost: map[string]bool{}, redactions: map[string]consumer.Span{}}
	defer func() {
		abort(nil)
		for _, cleanUp := range slices.Backward(r.cleanUps) {
			cleanUp()
		}
	}()
	result, err := r.run(ctx)
	if cause := context.Cause(ctx); cause != nil {
		return nil, cause
	}
	return result, err
}

func (r *run) run(ctx context.Context) (*report.Report, error) {
	if err := r.setUp(ctx); err != nil {
		return nil, err
	}
	meddled := make(chan []launch.Strike, 1)
	if r.Meddle == nil {
		close(meddled)
	} else {
		go func() { meddled <- r.Meddle(ctx) }()
	}
	if err := r.load(ctx); err != nil {
		return nil, err
	}
	r.strikes = append(r.strikes, <-meddled...)
	return r.judge(ctx)
}

func (r *run) onExit(cleanUp func()) { r.cleanUps = append(r.cleanUps, cleanUp) }

func (r *run) say(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fmt.Fprintf(r.Progress, format+"\n", args...)
}
