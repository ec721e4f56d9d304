package drive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/certs"
	"driftwood.example/driftwood/internal/sim/check"
	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/network"
	"driftwood.example/driftwood/internal/sim/scenario"
	"driftwood.example/driftwood/internal/sim/worker"
)

const (
	// hostsPerPart keeps a process under 20,000 open files. A host has a listener, a stream, and for a while that of a paused node.
	hostsPerPart = 5000
	partPort     = 4000
	// reachLimit is for a worker or a relay to answer at all, and backlogLimit for a part to write its backlog.
	reachLimit       = time.Minute
	backlogLimit     = 30 * time.Minute
	importPerAccount = 100 * time.Microsecond
	exitLimit        = 2 * time.Second
	shownNodes       = 5
)

func (r *run) setUp(ctx context.Context) error {
	data, err := os.MkdirTemp(r.Data, "driftsim-data-")
	if err != nil {
		return err
	}
	r.Data, r.HostsData = data, cmp.Or(r.HostsData, data)
	r.onExit(func() { os.RemoveAll(data) })
	for _, step := range []func(context.Context) error{r.startNetwork, r.reachParts, r.reachConsumers, r.restoreImport, r.startRelay, r.awaitImport, r.startConsumers, r.startApps, r.crawl} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) startNetwork(ctx context.Context) error {
	r.say("network: %d hosts, %d accounts, a backlog of %d commits", r.Scenario.Network.Hosts, r.Scenario.Network.Accounts, r.Scenario.Load.Backlog)
	if len(r.Parts) > 0 {
		return nil
	}
	if r.Scenario.Network.Hosts > hostsPerPart && r.Listen == "" {
		return r.startParts((r.Scenario.Network.Hosts + hostsPerPart - 1) / hostsPerPart)
	}
	part, err := worker.StartPart(ctx, r.Scenario, network.Options{Parts: strings.Fields(r.Listen), Dir: r.HostsData}, func() {})
	if err != nil {
		return err
	}
	r.onExit(func() { part.Close() })
	r.Parts = []string{part.Address()}
	return nil
}

// startParts runs each part as a process, on a loopback address of its own.
func (r *run) startParts(count int) error {
	subnet := fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256))
	for i := range count {
		r.Parts = append(r.Parts, fmt.Sprintf("%s%d:%d", subnet, i+1, partPort))
	}
	for i := range count {
		name := fmt.Sprint("part", i)
		args := slices.Concat(r.PartCommand[1:], []string{"--parts", strings.Join(r.Parts, ","), "--part", strconv.Itoa(i), "--data", r.HostsData, "--stay"})
		child, err := launch.StartChild("network "+name, exec.Command(r.PartCommand[0], args...), filepath.Join(r.Logs, name+".log"), r.abort)
		if err != nil {
			return err
		}
		r.onExit(child.Kill)
	}
	return nil
}

func (r *run) reachParts(ctx context.Context) error {
	for _, address := range r.Parts {
		r.parts = append(r.parts, &worker.PartClient{Client: worker.Client{Address: address, TLS: r.Scenario.Network.TLS}})
	}
	r.onExit(r.dismissWorkers)
	limit := reachLimit
	if r.Scenario.Load.Backlog > 0 {
		limit = backlogLimit
	}
	return forEach(r.parts, func(part *worker.PartClient) error {
		var status worker.PartStatus
		if err := r.retry(ctx, limit, func() (err error) { status, err = part.Status(ctx); return err }); err != nil {
			return fmt.Errorf("reach the network part at %s: %w", part.Address, err)
		}
		if status.Fingerprint != worker.Fingerprint(r.Scenario, slices.Index(r.parts, part), len(r.parts)) {
			// No other part is worth waiting for.
			r.abort(fmt.Errorf("the part at %s runs another network; give it the same scenario, --rate, --duration, --seed and --parts", part.Address))
		}
		return context.Cause(ctx)
	})
}

// reachConsumers shows a missing worker before the wait for the relay, which can be long.
func (r *run) reachConsumers(ctx context.Context) error {
	for _, address := range r.Consumers {
		r.consumers = append(r.consumers, &worker.ConsumersClient{Client: worker.Client{Address: address}})
	}
	return tell(ctx, r, r.consumers, func(pool *worker.ConsumersClient) error { _, err := pool.Time(ctx); return err })
}

func (r *run) workers() []*worker.Client {
	var clients []*worker.Client
	for _, part := range r.parts {
		clients = append(clients, &part.Client)
	}
	for _, pool := range r.consumers {
		clients = append(clients, &pool.Client)
	}
	return clients
}

// dismissWorkers leaves them for another coordinator if the load has not begun.
func (r *run) dismissWorkers() {
	if r.start.IsZero() {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), exitLimit)
	defer cancel()
	_ = forEach(r.workers(), func(c *worker.Client) error { return c.Exit(ctx) }) // a worker may exit before it answers
}

func (r *run) directoryURL() string { return certs.URL(r.Parts[0], r.Scenario.Network.TLS) }

func (r *run) startRelay(ctx context.Context) error {
	if r.RelayBinary == "" {
		return r.reachRelay(ctx)
	}
	r.say("relay: launching %d nodes, with logs in %s", len(r.Scenario.Relay.EachNode()), r.Logs)
	cluster, err := launch.Start(ctx, launch.Options{
		Binary: r.RelayBinary, FirstBinary: r.FirstBinary, Scenario: r.Scenario, Directory: r.directoryURL(), Data: r.Data, Logs: r.Logs,
		Password: r.Password, Died: r.abort, Reviving: func(s launch.Strike) {
			r.say("%s", s.What)
			r.noteStrike(s)
		},
	})
	if err != nil {
		return fmt.Errorf("launch the relay (logs in %s): %w", r.Logs, err)
	}
	r.onExit(cluster.Close)
	r.cluster, r.nodes = cluster, cluster.Members()
	for i, node := range r.nodes {
		if node.Edge {
			r.Edges = append(r.Edges, node.URL)
		}
		if i < shownNodes {
			r.say("dashboard: %s/admin/  user admin, password %s  (process %d)", node.URL, cluster.Password, node.Pid)
		}
	}
	r.say("directory: %s", r.directoryURL())
	r.Edges = append(r.Edges, cluster.Followers()...)
	return nil
}

func (r *run) reachRelay(ctx context.Context) error {
	r.say("relay: waiting for %s, which must use --plc-url %s", r.Edges[0], r.directoryURL())
	edges := len(r.Edges) - len(r.Scenario.Relay.Followers)
	if edges < 1 {
		return errors.New("the scenario has followers: list their URLs after those of the edges")
	}
	for i, url := range slices.Concat(r.Edges[:edges], r.OtherNodes) {
		node := admin.Node{URL: url, Password: r.Password}
		r.nodes = append(r.nodes, launch.Member{Node: node, Edge: i < edges, Measure: node.Usage})
	}
	return r.awaitHealth(ctx)
}

// awaitHealth allows for a relay that mirrors the directory, which is not healthy while it reads it.
func (r *run) awaitHealth(ctx context.Context) error {
	limit := reachLimit + time.Duration(r.Scenario.Network.Accounts)*importPerAccount
	return forEach(r.nodes, func(node launch.Member) error {
		return r.retry(ctx, limit, func() error { return node.Health(ctx) })
	})
}

func (r *run) startConsumers(ctx context.Context) error {
	if len(r.Consumers) == 0 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		r.consumers = []*worker.ConsumersClient{{Client: worker.Client{Address: listener.Addr().String()}}}
		go func() {
			if err := worker.ServeConsumers(ctx, listener, r.Edges); err != nil {
				r.abort(err)
			}
		}()
	}
	shared := r.consumers
	if slices.ContainsFunc(r.Scenario.Consumers, func(g scenario.ConsumerGroup) bool { return g.Apart }) {
		shared = shared[:max(1, len(shared)-max(1, r.Scenario.Machines.Apart))]
	}
	loads, apart := make([]int, len(r.consumers)), map[string][]consumer.Spec{}
	specs := consumer.Plan(r.Scenario)
	if err := r.addKeys(ctx, specs); err != nil {
		return err
	}
	for _, spec := range specs {
		i := slices.Index(loads, slices.Min(loads[:len(shared)]))
		if spec.Apart && len(r.Consumers) == 0 {
			apart[spec.Group] = append(apart[spec.Group], spec)
			continue
		} else if spec.Apart {
			first := min(len(shared), len(loads)-1)
			i = first + slices.Index(loads[first:], slices.Min(loads[first:]))
		}
		r.consumers[i].Specs, loads[i] = append(r.consumers[i].Specs, spec), loads[i]+spec.Weight()
	}
	if err := r.startApart(apart); err != nil {
		return err
	}
	// Clocks are compared now, while the machines are idle.
	if err := tell(ctx, r, r.workers(), func(c *worker.Client) error { return c.SyncClock(ctx) }); err != nil {
		return err
	}
	worst := slices.MaxFunc(r.workers(), func(a, b *worker.Client) int { return cmp.Compare(a.ClockError, b.ClockError) })
	r.say("clocks: known to within %v, at %s", check.Latency(worst.ClockError), worst)
	if err := tell(ctx, r, r.consumers, func(pool *worker.ConsumersClient) error { return pool.Open(ctx) }); err != nil {
		return err
	}
	return tell(ctx, r, r.consumers, func(pool *worker.ConsumersClient) error { return liveConsumersConnected(ctx, pool) })
}

func liveConsumersConnected(ctx context.Context, pool *worker.ConsumersClient) error {
	progress, err := pool.Progress(ctx)
	for i, status := range progress.Consumers {
		if pool.Specs[i].Live() && status.Connections == 0 {
			return fmt.Errorf("the consumer %s at %s cannot connect: %s", pool.Specs[i].Name, pool.Address, status.LastFailure)
		}
	}
	return err
}
