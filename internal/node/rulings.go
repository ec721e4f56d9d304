package node

import (
	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/store/rulings"
)

// openRulings is for every node, since any may have been a store, or be the only one with an --archive.
func (n *Node) openRulings() error {
	file, err := rulings.Open(vfs.Default, n.dir.Path("rulings"))
	if err != nil {
		return err
	}
	n.rulings = &rulings.Keeper{Self: n.self.ID, File: file, Cluster: n.cluster, Stores: n.lastStores, Control: n.control, Archive: n.archive, Log: n.Log}
	control.KeptRulings.Handle(n.net, n.rulings.Kept)
	control.SaveRulings.Handle(n.net, n.rulings.Save)
	return nil
}

func (n *Node) lastStores() (ids []model.NodeID) {
	for _, store := range n.dir.Record().Stores {
		ids = append(ids, store.ID)
	}
	return ids
}
