package node

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
)

// listTimeout is ample for the objects of a week.
const listTimeout = 30 * time.Second

const unlistedReason = "this node was restored, and waits to read the highest seq from the archive: see the log for why it cannot " +
	"or, if the bucket is lost for good, run driftwood cluster skip-recovery --yes here"

// highestCall has a node look in its archive, for a restored one of that cluster which has no --archive itself.
var highestCall = rpc.Method[uint64, model.Seq]{Name: "node.HighestArchived", Lane: rpc.Bulk}

func (n *Node) answerHighest(ctx context.Context, cluster *uint64) (*model.Seq, error) {
	if n.archive == nil || *cluster != n.cluster() {
		return nil, errors.New("it has no --archive, or has not joined yet")
	}
	seen, err := n.archive.HighestSeq(ctx)
	return &seen, err
}

// archiveAt is this node's address if it has an archive, and else "".
func (n *Node) archiveAt() string {
	if n.archive == nil {
		return ""
	}
	return n.self.Addr
}

// noteArchiveAt takes what a peer's archiveAt gave.
func (e *entrance) noteArchiveAt(addr string) {
	e.Lock()
	defer e.Unlock()
	if addr != "" {
		e.archives[addr] = true
	}
}

// highestArchived is highestSeen for the bucket.
func (n *Node) highestArchived(ctx context.Context) (model.Seq, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	if n.archive != nil {
		return n.archive.HighestSeq(ctx)
	}
	e := &n.entrance
	e.Lock()
	peers := slices.Sorted(maps.Keys(e.archives))
	e.Unlock()
	if len(peers) == 0 && e.archived && !n.Roles.ReadsWindow() {
		return 0, errors.New("no node with --archive has been heard from: start a store")
	}
	var failed error
	for _, addr := range peers {
		seen, err := highestCall.Call(ctx, n.net, addr, new(n.cluster()))
		if err == nil {
			return *seen, nil
		}
		failed = errors.Join(failed, fmt.Errorf("%s: %w", addr, err))
	}
	return 0, failed
}
