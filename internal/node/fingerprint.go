package node

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/node/datadir"
)

// recordFingerprint keeps in the folder where that lies, and which history it has followed there. If it is somewhere else now, and so is
// in a new history, the old one may still need the archive. One node that moves while the cluster runs on is no sign of that.
func (n *Node) recordFingerprint(ctx context.Context) error {
	here := n.dir.Fingerprint()
	return n.onChange(ctx, time.Second, func() error {
		reply, led := n.control.LastReply()
		if !led || reply.History.ID == 0 {
			return nil
		}
		var err error
		here.Contested = reply.Archive.Contested
		if was := n.dir.Record(); here.MovedFrom(was.Fingerprint) && was.FingerprintHistory != reply.History.ID && (n.archive != nil || reply.Archive.InUse != 0) {
			_, err = control.CallOrGiveUp(ctx, n.control, control.SeeMove, &n.self.ID)
			here.Contested = true
		}
		if err == nil {
			err = n.dir.Update(func(r *datadir.Record) { r.Fingerprint, r.FingerprintHistory = here, reply.History.ID })
		}
		if err != nil && ctx.Err() == nil {
			n.Log.Warn("cannot record where the data folder lies", "problem", err)
		}
		return nil
	})
}
