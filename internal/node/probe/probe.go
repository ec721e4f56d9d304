// Package probe times a node's links and disk, and measures its load, for the leader to compare with
// its peers'. For a node under test, the probes carry as many bytes as its work would.
package probe

import (
	"context"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	linkInterval = 100 * time.Millisecond
	diskInterval = 200 * time.Millisecond
	testInterval = 25 * time.Millisecond
	// A probe's result stands until the next one's, which begins well within this.
	recent = time.Second
)

// Config is what the probes need.
type Config struct {
	Self    model.Node
	Net     *rpc.Network
	Control *control.Client
	File    string // on the disk that holds the node's data
}

// Probes is safe for concurrent use.
type Probes struct {
	config  Config
	started time.Time
	disk    wait.Stopwatch

	mu    sync.Mutex
	links map[model.NodeID]*peerProbe
	cpu   machine.Meter
}

// New returns probes that answer their peers', and start with Run.
func New(config Config) *Probes {
	echo.Handle(config.Net, func(_ context.Context, request *padding) (*padding, error) { return request, nil })
	return &Probes{config: config, started: time.Now(), links: map[model.NodeID]*peerProbe{}}
}

// Run probes until ctx ends, and returns nil. A node with no peer to be compared with probes nothing.
func (p *Probes) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	if p.config.Self.Roles.Has(model.Store | model.Sequencer) {
		tasks.Go(func() { p.probeDisk(ctx) })
	}
	for {
		changed := p.config.Control.Changed()
		p.chooseLinks(ctx, &tasks)
		if _, err := wait.Receive(ctx, changed); err != nil {
			return nil
		}
	}
}

// Progress returns the figures that do not come from a role.
func (p *Probes) Progress() control.Progress {
	p.mu.Lock()
	defer p.mu.Unlock()
	progress := control.Progress{Uptime: time.Since(p.started), Disk: p.disk.Read(recent)}
	progress.CPU, _ = p.cpu.Busy()
	for id, l := range p.links {
		progress.Links = append(progress.Links, control.LinkDelay{Peer: id, Delay: l.delay()})
	}
	return progress
}

// next returns the pause and the size of a probe that is one of so many side by side. Under test it carries all
// that fell due while the last one took its time, so on a link or disk that cannot keep up each takes longer.
func (p *Probes) next(interval, last time.Duration, of int) (time.Duration, int) {
	beatReply, heard := p.config.Control.LastReply()
	if beatReply.TestRate == 0 || !heard {
		return interval, 0
	}
	return testInterval, int(beatReply.TestRate*min(max(last, testInterval), recent).Seconds()) / of
}
