package sequencer

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

const (
	// roomInterval is short because a flood fills a small disk in seconds.
	roomInterval = 50 * time.Millisecond
	namedHosts   = 3
)

// diskShares is what the leader tells the nodes of the stores' room. It is safe for concurrent use.
type diskShares struct {
	free    atomic.Int64 // 0 while it is not known
	stay    atomic.Int64 // a time.Duration
	warning atomic.Value // a string
}

func (d *diskShares) share() model.DiskShare {
	if free, stay := d.free.Load(), time.Duration(d.stay.Load()); free > 0 && stay > 0 {
		return model.NewDiskShare(free, stay)
	}
	return model.DiskShare{}
}

func (d *diskShares) tell(beatReply *control.HeartbeatReply) {
	beatReply.DiskShare = d.share()
	beatReply.DiskWarning, _ = d.warning.Load().(string)
}

// room is zero until every node reports its own.
func (o *leadership) room() plan.Room {
	view := o.state.Summary().View
	var stores []control.Vitals
	for _, n := range view.Nodes {
		if vitals := o.contacts.Vitals(n.ID); n.Takes(model.Store) && vitals.DiskTotal > 0 {
			stores = append(stores, vitals)
		}
	}
	return plan.MeasureRoom(stores, view.SyncCopies)
}

func (o *leadership) limitHosts() error {
	if room := o.room(); room != (plan.Room{}) {
		o.diskShares.free.Store(max(room.Free, 1))
	}
	if o.diskShares.stay.Load() == 0 {
		o.diskShares.stay.Store(int64(o.stay()))
	}
	return nil
}

// stay is how long events take room on the stores.
func (o *leadership) stay() time.Duration {
	summary := o.state.Summary()
	if summary.Archive == 0 {
		return o.retention()
	}
	stay := 2 * o.rewriteAfter()
	o.state.EachSegment(0, func(s *model.Segment) bool {
		if !s.Archived {
			stay = max(stay, summary.Now-s.FirstTime)
		}
		return s.Archived
	})
	return min(stay, o.retention())
}

// recordDiskUse keeps the readers' estimates in the state, so that they outlast a move or a restart.
func (o *leadership) recordDiskUse() error {
	o.diskShares.stay.Store(int64(o.stay()))
	var changes state.HostChanges
	var largest []chargedHost
	now, share := time.Now(), o.diskShares.share()
	lifetimes := model.Lifetimes{Kept: o.retention(), Recent: share.Recent}
	grew := func(recorded, reported int64) bool {
		return reported > recorded && model.DiffersMuch(recorded, reported)
	}
	o.state.EachHost(0, func(h model.Host) bool {
		if h.Banned {
			return true
		}
		h.DiskUse = h.DiskUse.Later(now, lifetimes)
		if report := o.reports.get(h.ID); grew(h.DiskUse.Bytes, report.Stored) || grew(h.DiskUse.Recent, report.Recent) {
			h.DiskUse.Bytes, h.DiskUse.Recent = report.Stored, report.Recent
			changes.Stored = append(changes.Stored, state.HostStored{Host: h.ID, Bytes: report.Stored, Recent: report.Recent})
		}
		if charge := h.DiskUse.Charge(lifetimes); len(largest) < namedHosts || charge > largest[namedHosts-1].charge {
			largest = append(largest[:min(len(largest), namedHosts-1)], chargedHost{h.Name, charge})
			slices.SortStableFunc(largest, func(a, b chargedHost) int { return cmp.Compare(b.charge, a.charge) })
		}
		return true
	})
	warning := diskWarning(o.room(), share, largest)
	if before, _ := o.diskShares.warning.Swap(warning).(string); before == "" && warning != "" {
		o.Log.Warn(warning)
	}
	if len(changes.Stored) == 0 {
		return nil
	}
	_, err := o.commit(o.ctx, &state.Command{Hosts: &changes})
	return err
}

type chargedHost struct {
	name   string
	charge int64
}

func diskWarning(room plan.Room, share model.DiskShare, largest []chargedHost) string {
	if len(largest) == 0 || share.Free == 0 || !room.Worrying(share, largest[0].charge) {
		return ""
	}
	var named []string
	for _, h := range largest {
		named = append(named, fmt.Sprintf("%s (%s)", h.name, humanize.Bytes(uint64(h.charge))))
	}
	return fmt.Sprintf("the stores have %s left, and a host is delayed beyond its share of %s. These use the most of theirs: %s",
		humanize.Bytes(uint64(room.Free)), humanize.Bytes(uint64(share.Limit())), strings.Join(named, ", "))
}
