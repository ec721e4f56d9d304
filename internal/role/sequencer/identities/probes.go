package identities

import (
	"context"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/directory"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/successor"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// lastChance lets a leader that has only stalled read the directory's answer in its socket.
	lastChance = fence.OutageAfter / 8
	// nobody is a DID that tests lookups: to be told that it is unknown is an answer.
	nobody = "did:plc:aaaaaaaaaaaaaaaaaaaaaaaa"
)

// outletInterval keeps the probes a small part of what the public directory allows.
const outletInterval, probeTimeout = 15 * time.Second, 2 * time.Second

// checkOutlets finds out whether a voter outside the leader's zone reaches the directory. The loss of any other zone leaves the leader.
func (ids *Leader) checkOutlets() error {
	view := ids.State.Summary().View
	others := slices.DeleteFunc(slices.Clone(view.Nodes), func(n model.Node) bool {
		return !n.Voter || n.Down || n.Zone == "" || n.Zone == ids.Self.Zone
	})
	reaches := func(n model.Node) bool {
		ctx, cancel := context.WithTimeout(ids.Ctx, probeTimeout)
		defer cancel()
		// A lookup is far less scarce than a poll, and shows as much if one server has both.
		if !ids.Directory.HasFeedServers() {
			return ids.answersLookups(ctx, n)
		}
		return ids.answersPolls(ctx, n) && (!ids.looksAllUp() || ids.answersLookups(ctx, n))
	}
	// Each has a second try, since the first may have gone to a new connection.
	ids.soleOutlet.Store(len(others) > 0 && !ids.FlowInOutage && !slices.ContainsFunc(slices.Concat(others, others), reaches))
	return nil
}

// answersPolls has another voter poll the directory, within the leader's budget.
func (ids *Leader) answersPolls(ctx context.Context, n model.Node) bool {
	ids.Directory.ChargeProbe()
	_, err := probeDirectory.Call(ctx, ids.Net, n.Addr, &control.None{})
	return err == nil
}

// answersLookups does the same for a lookup.
func (ids *Leader) answersLookups(ctx context.Context, n model.Node) bool {
	ids.Directory.ChargeLookup()
	_, err := probeLookups.Call(ctx, ids.Net, n.Addr, &control.None{})
	return err == nil
}

// SoleOutlet reports that no voter outside the leader's zone reaches the directory.
func (ids *Leader) SoleOutlet() bool { return ids.soleOutlet.Load() }

// Needs are what a leader gives way for, if another voter has them.
func (ids *Leader) Needs() []successor.Need {
	return []successor.Need{{
		// A directory that is merely slow or busy would be so for the next leader too.
		Why: "another voter reaches the directory", Every: leading.WatchInterval, Again: 5 * time.Second,
		Lacks: func() bool { return read(ids.Gate, (*fence.Fence).CutOff) },
		Has: func(ctx context.Context, n model.Node) bool {
			return ids.answersPolls(ctx, n) && wait.Sleep(ctx, lastChance)
		},
	}, {
		Why: "another voter gets answers to its lookups", Every: 2 * time.Second, Lasts: 3 * time.Second,
		Lacks: ids.lookupsFail,
		Has:   ids.answersLookups,
	}}
}

// lookupsFail also keeps the problem for health to show.
func (ids *Leader) lookupsFail() bool {
	var err error
	if ids.Directory.LookupsFail() {
		_, err = ids.Directory.Resolve(ids.Ctx, nobody)
	}
	if err == nil {
		ids.lookupProblem.Store(nil)
		return false
	}
	ids.lookupProblem.Store(new("lookups fail: " + err.Error()))
	return outbound.RetryAfter(err) == 0 // a pause that the directory asks for is not to be dodged
}

var (
	// probeDirectory succeeds if a voter gets a prompt answer from the change feed.
	probeDirectory = rpc.Method[control.None, control.None]{Name: "sequencer.ProbeDirectory"}
	// probeLookups succeeds if a voter's lookup is answered.
	probeLookups = rpc.Method[control.None, control.None]{Name: "sequencer.ProbeLookups"}
)

// HandleProbes has this node try the directory for a leader that may give way to it.
func HandleProbes(net *rpc.Network, client *directory.Client) {
	probeDirectory.Handle(net, func(ctx context.Context, none *control.None) (*control.None, error) {
		ctx, cancel := context.WithTimeout(ctx, fence.CutOffAfter)
		defer cancel()
		return none, client.Probe(ctx)
	})
	probeLookups.Handle(net, func(ctx context.Context, none *control.None) (*control.None, error) {
		_, err := client.Resolve(ctx, nobody)
		return none, err
	})
}
