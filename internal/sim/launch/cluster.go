// Package launch runs a relay as real processes on loopback, and makes them fail. It knows the relay only by its command line and its HTTP API.
package launch

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	mathrand "math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/scenario"
)

const (
	// startLimit allows for a relay that first imports the whole directory.
	startLimit = 10 * time.Minute
	initLimit  = 30 * time.Second
	// Nodes take ports below those that the system hands out, so that a port stays free while its node is down.
	firstPort, lastPort = 20000, 32000
)

// Options say what to launch.
type Options struct {
	Binary string
	// FirstBinary, if set, is what each node runs until it is first restarted.
	FirstBinary string
	Scenario    *scenario.Scenario
	// Directory is the URL of the simulated directory.
	Directory string
	// Data and Logs are folders that exist.
	Data, Logs string
	// Password is the admin password. Empty means a random one.
	Password string
	// Died is called when a node ends by itself.
	Died func(error)
	// Reviving is called in its place once the relay has started, if the scenario has such a node started again.
	Reviving func(Strike)
}

// Cluster is a running relay of one node or more.
type Cluster struct {
	Password string
	// Pinned says that nodes got the cores that they asked for.
	Pinned bool

	nodes     []*node
	followers []*node
	links     links
	listeners []net.Listener
	redacts   bool
	memory    string // the nodes' --runtime-dir, if they have one of their own
	tlsFlags  []string
	bucket    *bucket // nil unless the scenario has one
	// lastErased is the id that the last node to lose its disk had, until it is seen to be no voter.
	lastErased atomic.Pointer[string]
	// zoneTurn lets one zone be struck at a time, and guards lastZone.
	zoneTurn   sync.Mutex
	lastZone   string
	commandsMu sync.Mutex
	commands   []Strike
	spared     chan struct{}
	spareOnce  sync.Once
	running    atomic.Bool // from the end of Start until Close
}

// Start launches the nodes, and returns when all are serving.
func Start(ctx context.Context, opts Options) (*Cluster, error) {
	c := &Cluster{Password: cmp.Or(opts.Password, rand.Text()), spared: make(chan struct{}), redacts: len(opts.Scenario.Redactions) > 0}
	if err := c.start(ctx, opts); err != nil {
		c.Close()
		return nil, err
	}
	c.running.Store(true)
	return c, nil
}

// onDeath gives what is done when a node ends, and no fault is the cause.
func (c *Cluster) onDeath(ctx context.Context, n *node, opts Options) func(error) {
	return func(cause error) {
		pause, now := opts.Scenario.Relay.ReviveAfter, time.Now()
		if pause == 0 || !c.running.Load() {
			opts.Died(cause)
			return
		}
		how, _, _ := strings.Cut(cause.Error(), ";")
		opts.Reviving(Strike{What: fmt.Sprintf("%s, and starts again in %s", how, pause), From: now, To: now.Add(pause)})
		go func() {
			c.comes(ctx, now.Add(pause)) // or at once, when the run comes to its verdict
			n.busy.Lock()
			defer n.busy.Unlock()
			if !c.running.Load() {
				return
			}
			if err := n.start(); err != nil {
				opts.Died(err)
			}
		}()
	}
}

func (c *Cluster) start(ctx context.Context, opts Options) error {
	if err := c.layOut(opts); err != nil {
		return err
	}
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "DRIFTWOOD_") })
	env = append(env, "DRIFTWOOD_ADMIN_PASSWORD="+c.Password, "DRIFTWOOD_CLUSTER_SECRET="+rand.Text())
	if dir, err := os.MkdirTemp("/dev/shm", "driftsim-"); err == nil { // so that no run leaves files there
		c.memory, env = dir, append(env, "DRIFTWOOD_RUNTIME_DIR="+dir)
	}
	if opts.Scenario.Network.TLS {
		files, err := certs.Write(opts.Data, "localhost")
		if err != nil {
			return err
		}
		env, c.tlsFlags = append(env, files.Env()), files.Flags()
	}
	if opts.Scenario.Relay.Bucket {
		var err error
		if c.bucket, err = startBucket(); err != nil {
			return err
		}
		env = append(env, c.bucket.env()...)
	}
	var rest []int
	rest, c.Pinned = shareCPUs(slices.Concat(c.nodes, c.followers), opts.Scenario.Relay.Cores(), allowedCPUs())
	if c.Pinned {
		if err := pinSelf(rest); err != nil {
			return err
		}
	}
	for _, n := range c.nodes {
		n.command, n.died = c.commandOf(n, opts), c.onDeath(ctx, n, opts)
		n.env = slices.Concat(env, assignments(opts.Scenario.Relay.Env), assignments(n.group.Env))
		n.command[0] = cmp.Or(opts.FirstBinary, opts.Binary)
		if opts.Scenario.Relay.LateLabels {
			n.command = slices.DeleteFunc(n.command, func(arg string) bool { return arg == zoneFlag(n) })
		}
		if err := n.start(); err != nil {
			return err
		}
		n.command = c.commandOf(n, opts)
	}
	if len(c.nodes) > 1 {
		if err := c.create(ctx, opts.Binary, env); err != nil {
			return err
		}
	}
	if err := c.awaitHealth(ctx, startLimit); err != nil {
		return err
	}
	return c.startFollowers(ctx, opts, env)
}

func (c *Cluster) layOut(opts Options) error {
	c.links.zoned = len(opts.Scenario.Relay.Zones()) > 0
	proxied := c.links.zoned || slices.ContainsFunc(opts.Scenario.PossibleFaults(), scenario.FaultKind.Cuts)
	port := firstPort + mathrand.IntN(lastPort-firstPort)
	for i, group := range opts.Scenario.Relay.EachNode() {
		public, err := freeAddress(&port)
		cluster, clusterErr := freeAddress(&port)
		if err := errors.Join(err, clusterErr); err != nil {
			return err
		}
		name := fmt.Sprint("relay", i)
		n := &node{
			Node: admin.Node{URL: certs.URL(public, opts.Scenario.Network.TLS), Password: c.Password}, name: name, group: group, public: public,
			listen: cluster, advertise: cluster, cpus: group.CPUs,
			data: filepath.Join(opts.Data, name), log: filepath.Join(opts.Logs, name+".log"),
		}
		if slices.Contains(opts.Scenario.PossibleFaults(), scenario.SlowDisk) {
			n.disk = new(disk)
		}
		c.nodes = append(c.nodes, n)
		if proxied {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			c.listeners, n.advertise = append(c.listeners, listener), listener.Addr().String()
		}
	}
	c.links.nodes = c.nodes
	for i, listener := range c.listeners {
		go c.links.serve(listener, c.nodes[i])
	}
	return c.layOutFollowers(opts, &port)
}

// freeAddress returns a loopback address on the first free port after *port, and moves *port there.
func freeAddress(port *int) (string, error) {
	for range lastPort - firstPort {
		*port = firstPort + (*port+1-firstPort)%(lastPort-firstPort)
		address := fmt.Sprint("127.0.0.1:", *port)
		if listener, err := net.Listen("tcp", address); err == nil {
			return address, listener.Close()
		}
	}
	return "", fmt.Errorf("no port from %d to %d is free", firstPort, lastPort)
}

func (c *Cluster) commandOf(n *node, opts Options) []string {
	relay := opts.Scenario.Relay
	command := []string{
		opts.Binary, "serve", "--data", n.data, "--listen", n.public,
		"--plc-url", opts.Directory, "--retention", relay.Retention.String(), "--allow-private-hosts",
	}
	if len(c.nodes) > 1 {
		var join []string
		for _, sequencer := range c.withRole("sequencer") {
			join = append(join, sequencer.advertise)
		}
		command = append(command, "--cluster-listen", n.listen, "--advertise", n.advertise, "--join", strings.Join(join, ","))
	}
	if len(n.group.Roles) > 0 {
		command = append(command, "--roles", strings.Join(n.group.Roles, ","))
	}
	if n.group.Zone != "" {
		command = append(command, zoneFlag(n))
	}
	return slices.Concat(command, c.tlsFlags, relay.Flags, n.group.Flags)
}

func assignments(env map[string]string) []string {
	var list []string
	for name, value := range env {
		list = append(list, name+"="+value)
	}
	return list
}

func (c *Cluster) create(ctx context.Context, binary string, env []string) error {
	return pace.Retry(ctx, initLimit, func() error {
		cmd := exec.CommandContext(ctx, binary, "cluster", "init", "--url", c.withRole("sequencer")[0].URL)
		cmd.Env = env
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("cluster init: %w: %s", err, output)
		}
		return nil
	})
}

func (c *Cluster) awaitHealth(ctx context.Context, limit time.Duration) error {
	defer c.forgetReplaced(ctx)
	return eachNode(c.nodes, func(n *node) error {
		operate := c.operator(ctx, n)
		return pace.Retry(ctx, limit, func() error { return operate(n.Health(ctx)) })
	})
}

func eachNode(nodes []*node, do func(*node) error) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error { return do(n) })
	}
	return group.Wait()
}

func (c *Cluster) withRole(role string) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return !n.group.Has(role) })
}

// Member is a node as the rest of the simulator sees it.
type Member struct {
	admin.Node
	Edge bool
	Pid  int // of its present process, or 0 if others run it
	// Measure returns what its process has used.
	Measure func(context.Context) (admin.Usage, error)
}

// Members returns the nodes in order.
func (c *Cluster) Members() []Member {
	var members []Member
	for _, n := range c.nodes {
		members = append(members, Member{Node: n.Node, Edge: n.group.Has("edge"), Pid: n.pid(), Measure: func(context.Context) (admin.Usage, error) { return n.usage() }})
	}
	return members
}

// Close kills the nodes. No fault may be under way.
func (c *Cluster) Close() {
	c.running.Store(false)
	for _, n := range slices.Concat(c.followers, c.nodes) {
		n.busy.Lock()
		n.kill()
		n.busy.Unlock()
	}
	for _, listener := range c.listeners {
		listener.Close()
	}
	if c.bucket != nil {
		c.bucket.Close()
	}
	os.RemoveAll(c.memory)
}
