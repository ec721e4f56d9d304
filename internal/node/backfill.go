package node

import (
	"context"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/role/backfill"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/repair/entries"
	"driftwood.example/driftwood/internal/system/memory"
)

func (n *Node) newKeeper() *backfill.Keeper {
	stores := extent.NewUpkeepReader(n.net, n.control)
	return &backfill.Keeper{
		Self: n.self.ID, Net: n.net, Control: n.control, Source: assemble.New(n.control, stores, n.archive), Keep: n.store.Keep,
		FileBytes: uint32(min(memory.Shares().Total/64, 64*memory.MiB)), Log: n.Log, Metrics: n.metrics, Server: n.backfill,
	}
}

func (n *Node) newBackfillServer() *backfill.Server {
	files := assemble.New(n.control, extent.NewReader(n.net, n.control), n.archive)
	server := backfill.NewServer(n.control, n.net, files, n.dir.Path(""), memory.Shares().Total/32, n.metrics)
	server.AsksToKeep = len(n.KeepRecords.Patterns()) > 0
	return server
}

// recall is an entries.Recall.
func (n *Node) recall(ctx context.Context, did string, root cid.CID) (entries.Rows, error) {
	recalled, err := n.backfill.Recall(ctx, did, root)
	if recalled == nil {
		return nil, err
	}
	return recalled, nil
}

func (n *Node) salvage(ctx context.Context, did string, offer func([]byte)) error {
	return n.backfill.Salvage(ctx, did, offer)
}
