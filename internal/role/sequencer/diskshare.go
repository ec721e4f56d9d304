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
	estimated atomic.Int64 // the sum of all hosts' use
	hostLimit atomic.Int64
	warning   atomic.Value // a string
}

func (d *diskShares) tell(pulse *control.Pulse) {
	pulse.HostDiskLimit = d.hostLimit.Load()
	pulse.DiskWarning, _ = d.warning.Load().(string)
}

// room is zero until every node reports its own.
func (o *office) room() plan.Room {
	view := o.state.Summary().View
	var stores []control.Vitals
	for _, n := range view.Nodes {
		if vitals := o.contacts.vitals(n.ID); view.Upgraded() && n.Takes(model.Store) && vitals.DiskTotal > 0 {
			stores = append(stores, vitals)
		}
	}
	return plan.MeasureRoom(stores, view.SyncCopies)
}

func (o *office) limitHosts() error {
	o.diskShares.hostLimit.Store(o.room().HostLimit(o.diskShares.estimated.Load()))
	return nil
}

// recordDiskUse keeps the readers' estimates in the state, so that they outlast a move or a restart.
func (o *office) recordDiskUse() error {
	if !o.state.Summary().View.Upgraded() {
		return nil
	}
	var changes state.HostChanges
	var largest []model.Host
	now, retention, estimated := time.Now(), o.retention(), int64(0)
	o.state.EachHost(0, func(h model.Host) bool {
		h.DiskUse.Bytes = h.DiskUse.Left(now, retention)
		if reported := o.reports.get(h.ID).Stored; !h.Banned && reported > h.DiskUse.Bytes && model.DiffersMuch(h.DiskUse.Bytes, reported) {
			h.DiskUse.Bytes = reported
			changes.Stored = append(changes.Stored, state.HostStored{Host: h.ID, Bytes: reported})
		}
		estimated += h.DiskUse.Bytes
		if len(largest) < namedHosts || h.DiskUse.Bytes > largest[namedHosts-1].DiskUse.Bytes {
			largest = append(largest[:min(len(largest), namedHosts-1)], h)
			slices.SortStableFunc(largest, func(a, b model.Host) int { return cmp.Compare(b.DiskUse.Bytes, a.DiskUse.Bytes) })
		}
		return true
	})
	o.diskShares.estimated.Store(estimated)
	warning := diskWarning(o.room(), largest, estimated)
	if before, _ := o.diskShares.warning.Swap(warning).(string); before == "" && warning != "" {
		o.Log.Warn(warning)
	}
	if len(changes.Stored) == 0 {
		return nil
	}
	_, err := o.commit(o.ctx, &state.Command{Hosts: &changes})
	return err
}

func diskWarning(room plan.Room, largest []model.Host, estimated int64) string {
	if len(largest) == 0 || !room.Worrying(largest[0].DiskUse.Bytes, estimated) {
		return ""
	}
	var named []string
	for _, h := range largest {
		named = append(named, fmt.Sprintf("%s (%s)", h.Name, humanize.Bytes(uint64(h.DiskUse.Bytes))))
	}
	return fmt.Sprintf("the stores have %s left, and the hosts that use the most are delayed first: %s", humanize.Bytes(uint64(room.Free)), strings.Join(named, ", "))
}
