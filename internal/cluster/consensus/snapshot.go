package consensus

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"driftwood.example/driftwood/internal/cluster/consensus/core"
	"driftwood.example/driftwood/internal/cluster/consensus/parcel"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/system/volume"
	"driftwood.example/driftwood/internal/system/wait"
)

// A leader packs a snapshot's files for a member, which fetches them from it, whoever leads by then (source.go, arrival.go).
// Any leader whose log has the snapshot's entry lets that go on, and in the end has it installed.
// So the core takes a snapshot from its present leader alone, and none from a past that was lost.

const (
	chunkBytes = 256 << 10
	// snapshotPause follows a failure, so that attempts do not spin.
	snapshotPause = 500 * time.Millisecond
	// snapshotPatience is how long a connection may make no progress.
	snapshotPatience = time.Minute
	// A transfer that is slower than turnRate, in bytes a second, leaves room for another.
	turnRate = 16 << 20
)

// inquiry is a leader's call to a member that needs a snapshot.
type inquiry struct {
	// Head has an entry of the leader's log. If that is the entry of the member's snapshot, it may install that.
	Head core.Transfer
	// Source is where that snapshot's source is now.
	Source Member
	// Fetch, if set, replaces that snapshot.
	Fetch *parcel.Manifest `cbor:",omitempty"`
}

// progress is the answer.
type progress struct {
	Done bool
	// Base and Source are those of a snapshot that is worth going on with, or zero.
	Base   core.Base
	Source model.NodeID
}

var (
	inquiryCall = rpc.Method[inquiry, progress]{Name: "consensus.SnapshotInquiry", Lane: rpc.Bulk}
	errUnwanted = errors.New("the snapshot is of no use just now")
)

// snapshots is the state of the transfers that a node watches over as the leader.
type snapshots struct {
	sending map[model.NodeID]context.CancelFunc // only the loop touches it
	senders sync.WaitGroup
	turn    chan struct{} // full while a transfer has the link to itself
}

// wait ends every transfer.
func (s *snapshots) wait() {
	s.cancel()
	s.senders.Wait()
}

func (s *snapshots) cancel() {
	for _, cancel := range s.sending {
		cancel()
	}
}

// sendSnapshots starts transfers.
func (n *Node) sendSnapshots(members []Member) {
	s, term := &n.snapshots, n.Status().Term
	for _, to := range members {
		if s.sending[to.ID] != nil {
			continue // its end is reported to raft, which then asks again
		}
		ctx, cancel := context.WithCancel(context.Background())
		s.sending[to.ID] = cancel
		s.senders.Go(func() {
			defer cancel()
			err := n.sendSnapshot(ctx, to)
			if volume.IsFull(err) {
				err = n.streamSnapshot(ctx, to)
			}
			if err != nil && ctx.Err() == nil {
				n.log.Warn("could not send a snapshot", "to", to, "error", err)
				wait.Sleep(ctx, snapshotPause)
			}
			n.events.Put(func() {
				delete(s.sending, to.ID)
				n.core.SnapshotSent(to.ID, err == nil && n.Status().Term == term)
			})
		})
	}
}

func (n *Node) sendSnapshot(ctx context.Context, to Member) error {
	endTurn, err := n.awaitTurn(ctx, to)
	if err != nil {
		return err
	}
	defer endTurn()
	head, err := n.describe(ctx, to, n.replica.machine.Applied())
	for next := (&inquiry{Head: head}); err == nil; {
		var answer *progress
		brief, cancel := context.WithTimeout(ctx, snapshotPatience)
		answer, err = inquiryCall.Call(brief, n.net, to.Addr, next)
		cancel()
		if err != nil || answer.Done {
			break
		}
		next, err = n.followUp(ctx, to, answer)
	}
	return err
}

// awaitTurn lets one learner fetch at a time, since each takes up to half of the link. A turn lapses, or a slow one would keep all others waiting.
func (n *Node) awaitTurn(ctx context.Context, to Member) (end func(), err error) {
	if slices.ContainsFunc(n.Status().Voters, func(m Member) bool { return m.ID == to.ID }) {
		return func() {}, nil // the quorum may be waiting for it
	}
	n.restoring.RLock()
	length := time.Duration(n.replica.machine.Bytes()/turnRate) * time.Second
	n.restoring.RUnlock()
	for ; err == nil; _, err = n.describe(ctx, to, n.replica.machine.Applied()) {
		select {
		case n.snapshots.turn <- struct{}{}:
			turn, end := context.WithTimeout(ctx, length)
			context.AfterFunc(turn, func() { <-n.snapshots.turn })
			return end, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(snapshotPause):
		}
	}
	return nil, err
}

func (n *Node) followUp(ctx context.Context, to Member, answer *progress) (*inquiry, error) {
	head, err := n.describe(ctx, to, answer.Base.Index)
	if err == nil && head.Base.Same(answer.Base) {
		source, err := ask(ctx, n, func() (Member, error) { return n.core.Locate(answer.Source), nil })
		return &inquiry{Head: head, Source: source}, err
	}
	// A former leader must not replace the files that the next one lets the member fetch.
	if _, err := n.describe(ctx, to, n.replica.machine.Applied()); err != nil {
		return nil, err
	}
	manifest, err := n.pack(ctx, to)
	if err != nil {
		return nil, err
	}
	n.log.Info("sending a snapshot", "to", to, "index", manifest.Base.Index, "bytes", parcel.Bytes(manifest.Files))
	head, err = n.describe(ctx, to, manifest.Base.Index)
	return &inquiry{Head: head, Fetch: manifest}, err
}

func (n *Node) describe(ctx context.Context, to Member, index uint64) (core.Transfer, error) {
	return ask(ctx, n, func() (core.Transfer, error) {
		if head, ok := n.core.Describe(to, index); ok {
			return head, nil
		}
		return core.Transfer{}, errUnwanted
	})
}
