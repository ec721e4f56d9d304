package ingest

import (
	"context"
	"sync/atomic"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/wait"
)

const (
	shareInterval = control.HeartbeatInterval / 4
	// decayInterval is long enough for a small host's use to change by whole bytes, under a long retention.
	decayInterval = 5 * time.Second
)

// diskShare is a session's estimate of what each host may write. It is safe for concurrent use.
type diskShare struct {
	limit   atomic.Int64 // on a host's charge
	written atomic.Int64 // since the last estimate
}

// diskUse is one host's model.DiskUse, in a form that costs an event one addition. It is safe for concurrent use.
type diskUse struct {
	stored atomic.Int64
	// These are the parts of stored that are not recent, and not charged.
	old, waived atomic.Int64
}

func (u *diskUse) at(now time.Time) model.DiskUse {
	stored := u.stored.Load()
	return model.DiskUse{Bytes: stored, Recent: stored - u.old.Load(), At: now}
}

// change keeps what was added since before was read.
func (u *diskUse) change(before, after model.DiskUse, lifetimes model.Lifetimes) {
	u.stored.Add(after.Bytes - before.Bytes)
	u.old.Store(after.Bytes - after.Recent)
	u.waived.Store(after.Bytes - after.Charge(lifetimes))
}

func (in *Ingest) diskLifetimes() model.Lifetimes {
	self, _ := in.config.Control.View().Node(in.config.Self)
	beatReply, _ := in.config.Control.LastReply()
	return model.Lifetimes{Kept: self.Retention, Recent: beatReply.DiskShare.Recent}
}

func newDiskShare(leader *control.Client) *diskShare {
	beatReply, _ := leader.LastReply()
	share := &diskShare{}
	share.limit.Store(beatReply.DiskShare.Limit())
	return share
}

// shareDisk follows the stores' room, and lets each host's use expire.
func (s *session) shareDisk(ctx context.Context) error {
	var share model.DiskShare
	for decayed := time.Now(); ; {
		beatReply, _ := s.config.Control.LastReply()
		share = share.Follow(beatReply.DiskShare, s.disk.written.Swap(0), shareInterval)
		s.disk.limit.Store(share.Limit())
		if now := time.Now(); now.Sub(decayed) >= decayInterval {
			lifetimes := s.diskLifetimes()
			for _, h := range s.hosts.all() {
				use := h.disk.at(decayed)
				h.disk.change(use, use.Later(now, lifetimes), lifetimes)
			}
			decayed = now
		}
		if !wait.Sleep(ctx, shareInterval) {
			return ctx.Err()
		}
	}
}

// overDiskShare counts what is on its way to the stores too, and what waits for the directory.
func (h *host) overDiskShare() bool {
	return h.disk.stored.Load()-h.disk.waived.Load()+h.inFlight.Load()+h.holder.Held() > h.session.disk.limit.Load()
}

func (h *host) awaitDiskShare(ctx context.Context) error {
	// A full disk has every host waiting here.
	for pause := shareInterval; h.overDiskShare(); pause = min(2*pause, time.Second) {
		h.status.holdBack()
		if !wait.Sleep(ctx, pause) {
			return ctx.Err()
		}
	}
	return nil
}

// addDiskUse completes the host's next report.
func (h *host) addDiskUse(report model.HostReport) model.HostReport {
	report.Stored, report.Recent, report.OverDiskShare = h.reported.Stored, h.reported.Recent, h.overDiskShare()
	if use := h.disk.at(time.Time{}); model.DiffersMuch(report.Stored, use.Bytes) || model.DiffersMuch(report.Recent, use.Recent) {
		report.Stored, report.Recent = use.Bytes, use.Recent
	}
	return report
}
