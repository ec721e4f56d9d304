package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	handOverTimeout, handOverPoll = 3 * time.Second, 5 * time.Millisecond
	// settleTime lets batches in flight be sequenced, and writers leave this store.
	settleTime = 300 * time.Millisecond
)

// stage is a set of tasks that stop together. A task that fails stops the node.
type stage struct {
	ctx    context.Context
	cancel context.CancelFunc
	fail   context.CancelCauseFunc
	tasks  sync.WaitGroup
}

func newStage(fail context.CancelCauseFunc) *stage {
	ctx, cancel := context.WithCancel(context.Background())
	return &stage{ctx: ctx, cancel: cancel, fail: fail}
}

func (s *stage) start(task func(context.Context) error) {
	s.tasks.Go(func() {
		if err := task(s.ctx); err != nil && !errors.Is(err, context.Canceled) {
			s.fail(err)
		}
	})
}

func (s *stage) stop() {
	s.cancel()
	s.tasks.Wait()
}

// Run serves until ctx ends, then hands its work over and releases everything.
func (n *Node) Run(ctx context.Context) error {
	failed, fail := context.WithCancelCause(context.Background())
	defer fail(nil)
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	context.AfterFunc(failed, stop)

	// Stages stop in this order: each needs the ones after it.
	front, intake, core := newStage(fail), newStage(fail), newStage(fail)
	front.start(n.servePublic(n.api))
	front.start(n.serveOperators)
	core.start(n.serveMetrics(n.api.Monitoring()))
	n.Log.Info("listening", "addr", n.Addr(), "url", n.url(), "node", n.self.ID, "roles", n.Roles, "cluster_addr", n.self.Addr, "signatures", sig.Backend())
	if err := n.refuseOldCluster(ctx); err != nil {
		fail(err)
	} else if err := n.incarnate(ctx); err != nil {
		fail(err)
	} else if err := n.awaitCluster(ctx); err != nil {
		fail(err)
	} else if found, err := n.awaitEntrance(ctx); err != nil {
		fail(err)
	} else if ctx.Err() == nil {
		n.startRoles(front, intake, core, found)
	}

	<-ctx.Done()
	n.leaving.Store(true)
	if failed.Err() == nil {
		n.linger()
	}
	n.resting.Store(true)
	front.stop()
	if failed.Err() == nil {
		n.handOver()
	}
	intake.stop()
	core.stop()
	cause := context.Cause(failed)
	return errors.Join(cmp.Or(n.giveUpFork(cause), cause), n.close())
}

func (n *Node) startRoles(front, intake, core *stage, found bool) {
	if n.Roles.Has(model.Sequencer) {
		service, err := n.openSequencer(found)
		if err != nil {
			core.fail(err)
			return
		}
		core.start(service.Run)
		core.start(n.stampState)
		core.start(n.storePeers)
		core.start(n.watchForFork)
	}
	core.start(func(ctx context.Context) error { n.control.Run(ctx); return nil })
	core.start(n.probes.Run)
	core.start(n.watchPeers)
	core.start(n.watchLog)
	core.start(n.recordView)
	core.start(n.recordFingerprint)
	core.start(n.backfill.Run)
	front.start(n.api.Run)
	intake.start(n.gate.Run) // its last report follows the consumers' last bytes
	if n.archive != nil && n.Roles.ReadsWindow() {
		core.start(func(ctx context.Context) error { n.archive.Watch(ctx, n.store != nil); return nil })
	}
	if n.archive != nil && n.store != nil {
		core.start(func(ctx context.Context) error { n.archive.KeepLease(ctx); return nil })
		intake.start(n.saveBackups)
	}
	if n.store != nil {
		core.start(n.store.Run)
		core.start(n.rulings.Run)
		intake.start(n.rewriter.Run)
		intake.start(n.newKeeper().Run)
	} else if n.formerStore != nil {
		core.start(n.formerStore.Run)
	}
	if n.edge != nil {
		front.start(n.edge.Run)
	}
	if n.ingest != nil {
		intake.start(n.ingest.Run)
		intake.start(n.repair.Run)
		intake.start(func(ctx context.Context) error {
			return n.entries.Run(ctx, n.ingest, n.repair.FetchRecords, n.repair.AskOffline)
		})
	}
}

// handOver waits until the cluster has moved this node's hosts, writes and leadership elsewhere.
func (n *Node) handOver() {
	_, connected := n.control.LastReply()
	if !connected || !slices.ContainsFunc(n.control.View().Nodes, func(other model.Node) bool { return other.ID != n.self.ID && !other.Down }) {
		return
	}
	ctx, cancel := context.WithTimeout(context.Background(), handOverTimeout)
	defer cancel()
	for self, member := n.control.View().Node(n.self.ID); member && !self.Resting && wait.Sleep(ctx, handOverPoll); {
		self, member = n.control.View().Node(n.self.ID)
	}
	wait.Sleep(ctx, settleTime)
	if service := n.sequencer.Load(); service != nil {
		if err := service.HandOver(ctx); err != nil {
			n.Log.Warn("stopping as leader", "problem", err)
		}
	}
}
