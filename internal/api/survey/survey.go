// Package survey gathers what only each node knows: its consumers, its repairs,
// and its recent rate and latency.
package survey

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/role/edge"
	"driftwood.example/driftwood/internal/role/repair"
)

const answerTime = time.Second

var (
	askConsumers  = rpc.Method[int, wire.Gathered[wire.Consumer]]{Name: "survey.Consumers", Lane: rpc.Bulk}
	askRepairs    = rpc.Method[int, wire.Gathered[wire.Repair]]{Name: "survey.Repairs", Lane: rpc.Bulk}
	askRepair     = rpc.Method[account, []wire.Repair]{Name: "survey.Repair", Lane: rpc.Bulk}
	askTimeline   = rpc.Method[period, []span]{Name: "survey.History", Lane: rpc.Bulk}
	askDisconnect = rpc.Method[disconnection, int]{Name: "survey.Disconnect"}
)

type disconnection struct {
	Addresses netip.Prefix
	ID        uint64
}

type account struct {
	Host model.HostID
	DID  string
}

// Config describes a Survey. Edge and Repair are nil on a node without them.
type Config struct {
	Net     *rpc.Network
	Control *control.Client
	Gate    *access.Gate
	Edge    *edge.Edge
	Repair  *repair.Repairer
	Metrics prometheus.Gatherer
}

// Survey answers for this node, and asks the others. It is safe for concurrent use.
type Survey struct {
	config   Config
	timeline timeline
	led      atomic.Pointer[time.Time] // when a leader was last heard, or the node started
}

// New returns a Survey that answers other nodes at once.
func New(config Config) *Survey {
	s := &Survey{config: config}
	s.led.Store(new(time.Now()))
	askTimeline.Handle(config.Net, func(_ context.Context, p *period) (*[]span, error) { return new(s.timeline.spans(*p)), nil })
	askConsumers.Handle(config.Net, s.ownConsumers)
	askDisconnect.Handle(config.Net, func(_ context.Context, d *disconnection) (*int, error) {
		return new(config.Gate.Disconnect(d.Addresses, d.ID)), nil
	})
	if config.Repair != nil {
		askRepairs.Handle(config.Net, s.ownRepairs)
		askRepair.Handle(config.Net, s.ownRepair)
	}
	return s
}

// Consumers lists up to limit of the consumers whose address, key, client, node or form holds a text, those furthest behind first.
func (s *Survey) Consumers(ctx context.Context, search string, limit int) (list wire.Consumers) {
	parts, silent := askAll(ctx, s, working(model.AllRoles), askConsumers, math.MaxInt32)
	matching, search := []wire.Consumer{}, strings.ToLower(strings.TrimSpace(search))
	for _, part := range parts {
		for _, c := range part.Items {
			if !c.Refused {
				list.Connected++
			}
			if c.LagSeconds >= wire.BehindAfter {
				list.Behind++
			}
			if strings.Contains(strings.ToLower(c.Address+" "+c.Key+" "+c.UserAgent+" "+c.Node+" "+c.Form), search) {
				matching = append(matching, c)
			}
		}
	}
	list.Gathered = *first(matching, limit, furthestBehind)
	list.Silent = silent
	return list
}

// Disconnect closes the consumers at some addresses on every node, or one of them on one node.
func (s *Survey) Disconnect(ctx context.Context, addresses netip.Prefix, node string, id uint64) (done wire.Disconnected) {
	chosen := func(n model.Node) (wanted, up bool) {
		return node == "" || node == n.Addr, true
	}
	counts, silent := askAll(ctx, s, chosen, askDisconnect, disconnection{addresses, id})
	for _, count := range counts {
		done.Consumers += count
	}
	done.Silent = silent
	return done
}

// Silent names the members that do not answer this node now, whatever the last leader thought of them.
func (s *Survey) Silent(ctx context.Context) []string {
	_, silent := askAll(ctx, s, func(model.Node) (wanted, up bool) { return true, true }, askTimeline, period{From: math.MaxInt64, Step: 1})
	return silent
}

// Leaderless is how long this node has not heard from a leader, to within a sample.
func (s *Survey) Leaderless() time.Duration {
	if _, recent := s.config.Control.LastReply(); recent {
		return 0
	}
	return time.Since(*s.led.Load())
}

// Repairs lists up to limit repairs, those under way first.
func (s *Survey) Repairs(ctx context.Context, limit int) wire.Gathered[wire.Repair] {
	parts, silent := askAll(ctx, s, working(model.Ingest), askRepairs, limit)
	items, total := []wire.Repair{}, 0
	for _, part := range parts {
		items, total = append(items, part.Items...), total+part.Total
	}
	return wire.Gathered[wire.Repair]{Items: first(items, limit, soonestDue).Items, Total: total, Silent: silent}
}

// Repair describes an account's repair, or is nil if its host's reader reports none.
func (s *Survey) Repair(ctx context.Context, host model.Host, did string) *wire.Repair {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	if node, known := s.config.Control.View().Node(host.Node); known {
		if found, err := askRepair.Call(ctx, s.config.Net, node.Addr, &account{host.ID, did}); err == nil && len(*found) > 0 {
			return &(*found)[0]
		}
	}
	return nil
}

// Mismatches asks every ingest node, since any host may speak for an account.
func (s *Survey) Mismatches(ctx context.Context, query control.MismatchQuery) (all control.Mismatches) {
	parts, _ := askAll(ctx, s, working(model.Ingest), control.AskMismatches, query) // the host's report stands in for a silent one
	for _, part := range parts {
		all.Add(part)
	}
	return all
}

// Activity describes the last window of time, up to MaxWindow.
func (s *Survey) Activity(ctx context.Context, window time.Duration) wire.Activity {
	p := periodEnding(time.Now(), window)
	parts, silent := askAll(ctx, s, working(model.AllRoles), askTimeline, p)
	activity := merge(parts)
	activity.StepSeconds, activity.Silent, activity.CountedSince = p.Step, silent, p.lastStart(parts, time.Now())
	return activity
}

// choice tells whether a node's answer is wanted, and whether it is worth a call.
type choice func(model.Node) (wanted, up bool)

func working(roles model.Roles) choice {
	return func(n model.Node) (wanted, up bool) { return n.Roles.Has(roles), !n.Down }
}

// askAll calls the chosen nodes side by side.
func askAll[Q, A any](ctx context.Context, s *Survey, choose choice, method rpc.Method[Q, A], request Q) (answers []A, silent []string) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	nodes := s.config.Control.View().Nodes
	replies := make([]*A, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		if wanted, up := choose(node); wanted && up {
			calls.Go(func() { replies[i], _ = method.Call(ctx, s.config.Net, node.Addr, &request) }) // nil is silence
		}
	}
	calls.Wait()
	silent = []string{}
	for i, reply := range replies {
		if reply != nil {
			answers = append(answers, *reply)
		} else if wanted, _ := choose(nodes[i]); wanted {
			silent = append(silent, nodes[i].Addr)
		}
	}
	return answers, silent
}

func first[T any](items []T, limit int, order func(a, b T) int) *wire.Gathered[T] {
	slices.SortStableFunc(items, order)
	return &wire.Gathered[T]{Items: items[:min(len(items), limit)], Total: len(items)}
}

// furthestBehind counts whole seconds, so that live consumers keep their places. Those that are refused come first.
func furthestBehind(a, b wire.Consumer) int {
	if a.Refused != b.Refused {
		return map[bool]int{true: -1, false: 1}[a.Refused]
	}
	return cmp.Or(cmp.Compare(int64(b.LagSeconds), int64(a.LagSeconds)), a.ConnectedAt.Compare(b.ConnectedAt))
}

func soonestDue(a, b wire.Repair) int {
	return cmp.Or(a.NextTry.Compare(b.NextTry), cmp.Compare(a.DID, b.DID))
}

func (s *Survey) ownConsumers(_ context.Context, limit *int) (*wire.Gathered[wire.Consumer], error) {
	var consumers []wire.Consumer
	for _, p := range s.config.Gate.Passes() {
		if p.Use != access.Feed {
			consumers = append(consumers, wire.Consumer{
				ID: p.ID, Address: p.Address.String(), Key: p.Key, UserAgent: validText(p.UserAgent), ConnectedAt: p.Since.UTC(),
				Node: s.config.Net.Addr(), Bytes: p.Bytes(), Form: string(p.Use),
			})
		}
	}
	if s.config.Edge == nil {
		return first(consumers, *limit, furthestBehind), nil
	}
	for _, c := range s.config.Edge.Consumers() {
		consumers = append(consumers, wire.Consumer{
			ID: c.ID, Address: c.Address.String(), Key: c.Key, UserAgent: validText(c.UserAgent), Events: c.Events, ConnectedAt: c.Since.UTC(),
			Node: s.config.Net.Addr(), Shard: c.Shard, Cursor: c.Cursor, Bytes: c.Bytes, LagEvents: c.LagEvents, LagSeconds: c.LagTime.Seconds(),
			Form: c.Form, WantedDIDs: c.WantedDIDs, WantedCollections: c.WantedCollections, WantedSubjects: c.WantedSubjects,
			Problem: c.Problem, Refused: c.Refused,
		})
	}
	return first(consumers, *limit, furthestBehind), nil
}

func (s *Survey) ownRepairs(_ context.Context, limit *int) (*wire.Gathered[wire.Repair], error) {
	return first(wire.List(s.config.Repair.Jobs(), describeJob), *limit, soonestDue), nil
}

func (s *Survey) ownRepair(_ context.Context, a *account) (*[]wire.Repair, error) {
	if job, found := s.config.Repair.Job(a.Host, a.DID); found {
		return &[]wire.Repair{describeJob(job)}, nil
	}
	return &[]wire.Repair{}, nil
}

func describeJob(job repair.Job) wire.Repair {
	return wire.Repair{
		DID: job.DID, Host: job.Host, Stage: string(job.Stage), Fetched: job.Fetched,
		Attempts: job.Attempts, LastError: validText(job.LastError), NextTry: job.NextTry.UTC(),
	}
}

// validText shortens outside text and makes it UTF-8.
func validText(text string) string { return string([]rune(fmt.Sprintf("%.300s", text))) }
