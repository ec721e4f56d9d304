package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/archive"
)

const stampTimeout = 10 * time.Second

// stampCall asks whether a node finds a store's stamp at its --archive. It needs Version6.
var stampCall = rpc.Method[archive.Stamp, bool]{Name: "node.HasStamp", Lane: rpc.Bulk}

func (n *Node) answerStamp(ctx context.Context, stamp *archive.Stamp) (*bool, error) {
	reply, _ := n.control.LastReply()
	if access := n.archive.Access(); !access.Pending && (access.ID == 0 || reply.Archive.Judge(access) != nil) {
		return nil, errors.New(access.Fault())
	}
	has, err := n.archive.HasStamp(ctx, *stamp)
	return &has, err
}

// samePlace keeps a store from changing a copy of the prefix, or one that another node does not read.
// A node that cannot look holds up nothing, but as many stores as sync a batch must find the stamp.
func (n *Node) samePlace(ctx context.Context, renew bool) error {
	view := n.control.View()
	peers := slices.DeleteFunc(slices.Clone(view.Nodes), func(peer model.Node) bool {
		return peer.ID == n.self.ID || peer.Down || !peer.Roles.ReadsWindow()
	})
	if len(peers) == 0 && view.SyncCopies <= 1 {
		return nil
	}
	stamp, err := n.archive.Stamp(ctx, n.self.ID, renew)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stampTimeout)
	defer cancel()
	var others atomic.Int64
	var looks errgroup.Group
	for _, peer := range peers {
		looks.Go(func() error {
			has, unknown := stampCall.Call(ctx, n.net, peer.Addr, &stamp)
			if unknown == nil && !*has {
				return fmt.Errorf("%s and %s have different copies of the archive: give every node the same --archive and endpoint", n.self.Addr, peer.Addr)
			} else if unknown == nil && peer.Roles.Has(model.Store) {
				others.Add(1)
			}
			return nil
		})
	}
	if err := looks.Wait(); err != nil || int(others.Load())+1 >= view.SyncCopies {
		return err
	}
	return errors.New("too few stores can read the archive")
}
