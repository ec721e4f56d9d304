package node

import (
	"errors"
	"io/fs"
	"os"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/node/datadir"
	"driftwood.example/driftwood/internal/node/probe"
	"driftwood.example/driftwood/internal/role/edge/assemble"
	"driftwood.example/driftwood/internal/role/store"
)

// openStore opens the store of a node that has the role, or once had it. A former store takes nothing new and counts
// as no copy. It goes on serving its files and following the plan, so that they are moved, erased and deleted.
func (n *Node) openStore() (err error) {
	config := store.Config{Dir: n.dir.Path("extents"), Self: n.self.ID, Net: n.net, Control: n.control, MaxBytes: n.MaxDisk, Log: n.Log}
	config.Redactors = assemble.New(n.control, nil, nil).Redactor
	if n.Roles.Has(model.Store) {
		n.rewriter = n.newRewriter()
		config.Metrics, config.Remake = n.metrics, n.rewriter.Remake
		n.store, err = store.Open(config)
		n.rewriter.Keep = n.store.Keep
		return err
	}
	if _, err := os.Stat(config.Dir); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if n.formerStore, err = store.Open(config); err == nil && n.formerStore.Usage().Stored > 0 {
		n.Log.Warn("this node is no store any more, and is handing over its files: keep extents/ until cluster status shows that it stores nothing")
	}
	return err
}

// storeGivesWay reports that the store is to count as full, so that what expires there leaves room for the sequencer's snapshot.
func (n *Node) storeGivesWay() bool {
	service := n.sequencer.Load()
	return service != nil && service.Cramped() && n.control.View().StoresEnoughWithout(n.self.ID) && !probe.OnOtherDisks(n.dir.Path("extents"), n.dir.Path(datadir.SequencerFolder))
}
