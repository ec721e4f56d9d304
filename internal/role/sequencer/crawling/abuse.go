package crawling

import (
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/leading"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/traffic"
)

const (
	// refusalInterval is how often the last refusal of one host is stored.
	refusalInterval = 30 * time.Second
	// The live rate is stored, for the next leader, when it has changed by one part in rateGrain.
	rateGrain = 10
	maxWarned = 4096
	// A review names so many full hosts in the log.
	namedHosts = 3
)

// recentTraffic is never modified.
type recentTraffic struct {
	leaders control.Leaders
	rate    control.LiveRate
}

// watchTraffic ranks the hosts, and warns of each flood once a window.
func (l *Leader) watchTraffic() leading.Task {
	window, last, head := traffic.NewWindow(), time.Now(), l.State.Summary().Head
	warned, _ := simplelru.NewLRU[[2]string, time.Time](maxWarned, nil) // fails only for a size below 1
	l.State.TakeArrivals()                                              // those came under earlier leaders
	return func() error {
		recent, reused := l.reports.takeTraffic()
		window.Forget(reused)
		now := time.Now()
		for id, count := range l.State.TakeArrivals() {
			recent.Add(id, model.Traffic{NewAccounts: count}, +1)
		}
		halted := l.Halted()
		short := l.hostsWaitForRoom()
		bounds := l.State.Summary().Bounds
		window.Add(recent, bounds.Count(head, bounds.Head), now.Sub(last), short || halted || l.State.Summary().View.LacksStores()) // what is read then says nothing of hosts' rates
		l.NoteTraffic(recent, now.Sub(last))
		last, head = now, bounds.Head
		leaders := window.Leaders(l.State.HostName)
		rate, known := window.LiveRate()
		stored := l.State.Summary().LiveRate
		if !known {
			rate = stored
		}
		measured := rate
		rate.WaitsForRoom = short
		l.traffic.Store(&recentTraffic{leaders, rate})
		for _, flood := range traffic.Floods(leaders) {
			key := [2]string{flood.Host, flood.Of}
			if at, _ := warned.Get(key); now.Sub(at) > control.TrafficWindow {
				warned.Add(key, now)
				l.Log.Warn("a host sends unusually many "+flood.Of, "host", flood.Host, "count", flood.Count, "within", control.TrafficWindow)
			}
		}
		if math.Abs(measured.Bytes-stored.Bytes) <= stored.Bytes/rateGrain {
			return nil
		}
		_, err := l.Commit(l.Ctx, &state.Command{Hosts: &state.HostChanges{Rate: &measured}})
		return err
	}
}

func (l *Leader) hostsWaitForRoom() bool {
	return slices.ContainsFunc(l.reports.waitingForRoom(), func(name string) bool {
		h, found := l.State.Host(name)
		return found && h.Node != 0 && waitsForRoom(l.reports.get(&h).Throttle)
	})
}

// reviewHosts releases held accounts for which there is room, and stores refusals. Each turn takes a page of both at most.
func (l *Leader) reviewHosts() leading.Task {
	hasHeld, inTurn := map[model.HostID]bool{}, l.hostsInTurn()
	return func() error {
		var changes state.HostChanges
		var releases []control.AccountsOfHost
		var full []model.Host
		room, now, hadHeld := int64(control.MaxPage), l.Now(), hasHeld
		hasHeld = map[model.HostID]bool{}
		for h := range inTurn {
			if h.Held > 0 {
				hasHeld[h.ID] = true
				if !hadHeld[h.ID] && h.Releasable() == 0 {
					full = append(full, h)
				}
			}
			if count := min(h.Releasable(), room); count > 0 {
				releases, room = append(releases, control.AccountsOfHost{Host: h.ID, Limit: int(count)}), room-count
			}
			refusal := l.reports.get(&h).LastRefusal
			if refusal.At.After(h.Refused.At) && now.Sub(h.Refused.At) > refusalInterval && len(changes.Refused) < control.MaxPage {
				refusal.At = refusal.At.UTC().Round(0)
				changes.Refused = append(changes.Refused, hosts.HostRefused{Host: h.ID, Refusal: refusal})
			}
		}
		for _, h := range full[:min(len(full), namedHosts)] {
			l.Log.Warn("a host is over its limit of accounts, so its new ones are held", "host", h.Name, "limit", h.Limits.Accounts)
		}
		for _, release := range releases {
			accounts, err := l.State.Held(&release)
			if err != nil {
				return err
			}
			changes.Release = append(changes.Release, model.DIDsOf(accounts)...)
		}
		if len(changes.Release)+len(changes.Refused) == 0 {
			return nil
		}
		_, err := l.Commit(l.Ctx, &state.Command{Hosts: &changes})
		return err
	}
}
