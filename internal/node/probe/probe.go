// Package probe times a node's links, disk and cores, for the leader to compare with its peers'.
package probe

import (
	"context"
	"path/filepath"
	"runtime"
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
	coreInterval = 50 * time.Millisecond
)

// Config is what the probes need.
type Config struct {
	Self    model.Node
	Net     *rpc.Network
	Control *control.Client
	File    string // on the disk that holds the node's data
	// Mount is a folder that may be a disk of its own.
	Mount string
}

// Probes is safe for concurrent use.
type Probes struct {
	config        Config
	started       time.Time
	disk, mounted stopwatch

	mu     sync.Mutex // taken before a stopwatch's
	links  map[model.NodeID]*peerProbe
	leader model.NodeID
	stalls stalls
}

// New returns probes that answer their peers', and start with Run.
func New(config Config) *Probes {
	echo.Handle(config.Net, func(_ context.Context, request *padding) (*padding, error) { return request, nil })
	return &Probes{config: config, started: time.Now(), stalls: stalls{woke: time.Now()}, links: map[model.NodeID]*peerProbe{}}
}

// Run probes until ctx ends, and returns nil. A node with no peer to be compared with probes nothing.
func (p *Probes) Run(ctx context.Context) error {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { p.probeCores(ctx) })
	if p.config.Self.Roles.Has(model.Store | model.Sequencer) {
		tasks.Go(func() { p.probeDisk(ctx, p.config.File, &p.disk) })
	}
	if OnOtherDisks(p.config.Mount, filepath.Dir(p.config.File)) {
		tasks.Go(func() { p.probeDisk(ctx, filepath.Join(p.config.Mount, ".probe"), &p.mounted) })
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
	progress := control.Progress{Uptime: time.Since(p.started), Disk: max(p.disk.read(), p.mounted.read()), Stall: p.stalls.read(time.Now()), Lost: p.stalls.lost, Leader: p.leader, Cores: machine.Cores()}
	for id, l := range p.links {
		delay := l.delay()
		progress.Links = append(progress.Links, control.LinkDelay{Peer: id, Delay: delay})
		if best := time.Duration(l.best.Load()); best > 0 {
			progress.Distances = append(progress.Distances, control.LinkDelay{Peer: id, Delay: best})
		}
		if quiet := l.quiet(p.config.Net.Reads(l.addr, echo.Lane)); delay > linkInterval && quiet < delay/2 {
			progress.Queued = append(progress.Queued, id)
		}
	}
	return progress
}

// probeCores times a turn through the scheduler's queue. A stall fades, but outlasts the probes that it held up.
func (p *Probes) probeCores(ctx context.Context) {
	for interval := coreInterval; wait.Tick(ctx, interval); {
		runtime.Gosched()
		interval = p.config.Control.View().Vigil(coreInterval)
		p.mu.Lock()
		p.stalls.noteTurn(time.Now())
		p.stalls.woke = p.stalls.woke.Add(interval - coreInterval) // a longer rest is no stall
		p.mu.Unlock()
	}
}
