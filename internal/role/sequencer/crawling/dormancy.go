package crawling

import (
	"fmt"
	"iter"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/plan"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/system/memory"
)

const (
	// A host is dormant once its reader has failed with it for so long. If it has ever
	// answered, that outlasts an outage of the relay's own link, after which all must be dialled quickly.
	dormantAfter, dormantIfUnheard = time.Hour, 10 * time.Second
	// One with more than this on the stores still counts when room is shared out.
	dormantBytes = 1 << 20
	// dormantTogether bounds an entry of the log.
	dormantTogether = 8192
	// memoryPerHost keeps the known hosts to a quarter of the memory.
	memoryPerHost = 4 << 10
)

// hostsInTurn returns the hosts for one of the leader's tasks. Each time that it runs, it sees the next page of the dormant ones.
func (l *Leader) hostsInTurn() iter.Seq[model.Host] {
	turn, since := 0, time.Now()
	return func(yield func(model.Host) bool) {
		if time.Since(since) > leading.TickInterval/2 {
			turn, since = turn+1, time.Now()
		}
		l.State.HostsInTurn(turn)(yield)
	}
}

// reviewDormancy records which hosts have long been offline, so that no later leader or reader spends time on finding that out.
func (l *Leader) reviewDormancy() leading.Task {
	inTurn := l.hostsInTurn()
	return func() error {
		view, now, kept := l.State.Summary().View, l.Now(), l.Retention()
		change := hosts.Dormancy{End: l.reports.takeWoken()}
		for h := range inTurn {
			switch connected := l.reports.reach(&h) == plan.Connected; {
			case h.Dormant && connected:
				change.End = append(change.End, h.ID)
			case !h.Dormant && !connected && len(change.Begin) < dormantTogether && isDormant(&h, new(l.reports.get(&h)), now) &&
				h.DiskUse.Later(now, model.Lifetimes{Kept: kept}).Bytes < dormantBytes:
				if reader, _ := view.Node(h.Node); reader.Takes(model.Ingest) {
					change.Begin = append(change.Begin, h.ID)
				}
			}
		}
		if len(change.Begin)+len(change.End) == 0 {
			return nil
		}
		_, err := l.Commit(l.Ctx, &state.Command{Hosts: &state.HostChanges{Dormancy: &change}})
		return err
	}
}

func isDormant(h *model.Host, report *model.HostReport, now time.Time) bool {
	patience := dormantIfUnheard
	if h.Swept || h.Position.Cursor > 0 || h.Accounts > 0 {
		patience = dormantAfter
	}
	return h.Held == 0 && !report.Connected && report.Problem != "" && report.Problem != model.NoSocket && now.Sub(report.Since) >= patience
}

// checkRoomFor refuses new hosts that the memory would not hold.
func (l *Leader) checkRoomFor(names []string) error {
	most, known, added := int(memory.Shares().Total/memoryPerHost), l.State.KnownHosts(), 0
	if known+len(names) <= most {
		return nil
	}
	for _, name := range names {
		if _, found := l.State.Host(name); !found {
			added++
		}
	}
	if added == 0 || known+added <= most {
		return nil
	}
	return fmt.Errorf("%w: it knows %d, and the leader's --memory allows %d", control.ErrCrawlClosed, known, most)
}
