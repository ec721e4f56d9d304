package plan

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/liveness"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// yard plays a cluster to a mover.
type yard struct {
	Cluster
	mover Mover
	now   time.Time
	hosts []HostLoad
}

// newYard places hosts whose sizes fall with the cube of their rank, as on the real network.
func newYard(nodes, hosts int) *yard {
	y := &yard{now: time.Unix(1e6, 0), hosts: make([]HostLoad, hosts)}
	y.Cluster = Cluster{Summary: &state.Summary{View: cluster(nodes, 0)}, Roll: liveness.Roll{Contacts: map[model.NodeID]liveness.Contact{}, Ratings: map[model.NodeID]liveness.Rating{}}}
	for _, n := range y.View.Nodes {
		y.Ratings[n.ID], y.Contacts[n.ID] = liveness.Rating{Weight: 1}, liveness.Contact{}
	}
	for i, rank := range rand.New(rand.NewPCG(1, 2)).Perm(hosts) {
		accounts := max(1, min(27_000, 3_400_000_000/int64((rank+1)*(rank+1)*(rank+1))))
		y.hosts[i] = HostLoad{ID: model.HostID(i + 1), Cost: model.Host{Accounts: accounts, Load: uint64(accounts / 8)}.Cost()}
	}
	return y
}

func (y *yard) change(id model.NodeID, edit func(*model.Node)) {
	view := *y.View
	view.Nodes = slices.Clone(view.Nodes)
	edit(&view.Nodes[id-1])
	y.View = &view
}

// run returns the number of moves. The silence of a node that is down grows meanwhile.
func (y *yard) run(d time.Duration) (moves int) {
	for end := y.now.Add(d); y.now.Before(end); y.now = y.now.Add(25 * ms) {
		for _, move := range y.mover.Next(y.now, y.Cluster, slices.Values(y.hosts)) {
			y.hosts[move.Host-1].Node = move.Node
			moves++
		}
		for _, n := range y.View.Nodes {
			if c := y.Contacts[n.ID]; n.Down {
				c.Silence += 25 * ms
				y.Contacts[n.ID] = c
			}
		}
	}
	return moves
}

func (y *yard) setDown(id model.NodeID, c liveness.Contact) {
	y.Contacts[id] = c
	y.change(id, func(n *model.Node) { n.Down = !y.Alive(id) })
}

func (y *yard) holds(id model.NodeID) (hosts int, share float64) {
	var cost, all int64
	for _, h := range y.hosts {
		if all += h.Cost; h.Node == id {
			hosts, cost = hosts+1, cost+h.Cost
		}
	}
	return hosts, float64(cost) / float64(all)
}

func (y *yard) count(id model.NodeID) int { hosts, _ := y.holds(id); return hosts }

func TestAPauseMovesFewHostsButNearlyAllTheTraffic(t *testing.T) {
	y := newYard(3, 28_000)
	require.Equal(t, 28_000, y.run(5*time.Second))
	_, before := y.holds(1)
	require.InDelta(t, 1.0/3, before, 0.02)

	y.setDown(1, liveness.Contact{Silence: liveness.DownAfter + ms})
	first := y.run(25 * ms)
	_, left := y.holds(1)
	require.Less(t, left, before/100, "the traffic moves with the verdict")
	require.Less(t, first+y.run(600*ms), 500)

	y.setDown(1, liveness.Contact{})
	y.Ratings[1] = liveness.Rating{Weight: 0}
	require.Zero(t, y.run(5*time.Second), "it keeps the rest, and has yet to earn more")
	y.Ratings[1] = liveness.Rating{Weight: 1}
	require.Less(t, y.run(20*time.Second), 50)
	_, after := y.holds(1)
	require.InDelta(t, before, after, 0.06)
	require.Zero(t, y.run(time.Minute))
}

func TestALostNodesHostsAllMoveInTime(t *testing.T) {
	for name, c := range map[string]struct {
		lose   func(*yard)
		within time.Duration
	}{
		"silent":   {func(y *yard) { y.setDown(1, liveness.Contact{Silence: liveness.DownAfter + ms}) }, liveness.LostAfter - liveness.DownAfter + 25*ms},
		"gone":     {func(y *yard) { y.setDown(1, liveness.Contact{Silence: 250 * ms, Gone: true}) }, ms},
		"stopping": {func(y *yard) { y.change(1, func(n *model.Node) { n.Resting = true }) }, ms},
		"late": {func(y *yard) {
			y.Ratings[1] = liveness.Rating{Lateness: liveness.LostAfter}
			y.change(1, func(n *model.Node) { n.Degraded, n.Relieved = "late", model.AllRoles })
		}, ms},
	} {
		y := newYard(3, 9000)
		y.run(1100 * ms)
		c.lose(y)
		require.Equal(t, 3000, y.run(c.within), name)
		require.InDelta(t, y.count(2), y.count(3), 2, name)
	}
}

func TestANodeThatWasLateForAMomentKeepsItsQuietHosts(t *testing.T) {
	y := newYard(3, 9000)
	y.run(time.Second)
	y.Ratings[1] = liveness.Rating{Lateness: liveness.DownAfter}
	y.change(1, func(n *model.Node) { n.Degraded, n.Relieved = "late", model.AllRoles })
	require.Equal(t, 2*movesPerStep, y.run(time.Minute))
}

func TestADrainAndAReturnAreSlow(t *testing.T) {
	y := newYard(3, 9000)
	y.run(time.Second)
	y.change(1, func(n *model.Node) { n.Draining = true })
	for range 10 {
		require.Equal(t, drainMoves, y.run(round))
	}
	require.Zero(t, y.count(1))

	y.change(1, func(n *model.Node) { n.Draining = false })
	for range 10 {
		_, before := y.holds(1)
		require.LessOrEqual(t, y.run(round), slowMoves)
		_, after := y.holds(1)
		require.Less(t, after-before, 0.07)
	}
	_, share := y.holds(1)
	require.Greater(t, share, 0.27, "the traffic comes first")
	y.run(time.Minute)
	require.Greater(t, y.count(1), 2600)
	require.Zero(t, y.run(time.Minute))
}

func TestOnlyAFaultMovesAQuietHostThatIsBeingRepaired(t *testing.T) {
	y := newYard(3, 9000)
	y.setDown(1, liveness.Contact{Silence: liveness.LostAfter})
	y.run(time.Minute)
	for i := range y.hosts {
		y.hosts[i].InRepair = true
	}
	y.setDown(1, liveness.Contact{})
	y.run(2 * time.Minute)
	_, share := y.holds(1)
	require.InDelta(t, 1.0/3, share, 0.06)
	require.False(t, slices.ContainsFunc(y.hosts, func(h HostLoad) bool { return h.Node == 1 && h.Cost < quietCost }))

	y.setDown(2, liveness.Contact{Silence: liveness.LostAfter})
	y.run(time.Second)
	require.Zero(t, y.count(2))
}

func TestHostsThatOweRecordsAreTheLastToMoveForBalance(t *testing.T) {
	for name, c := range map[string]struct {
		long  bool
		hosts int
		stays bool
	}{"owed": {false, 1, true}, "under way": {true, 3, true}, "all are under way": {true, 9000, false}} {
		y := newYard(3, 9000)
		y.setDown(1, liveness.Contact{Silence: liveness.LostAfter})
		y.run(5 * time.Second)
		indebted := slices.SortedFunc(slices.Values(y.hosts), costliestFirst)[:c.hosts]
		for _, h := range indebted {
			y.hosts[h.ID-1].Owes, y.hosts[h.ID-1].LongEntry = true, c.long
		}
		y.setDown(1, liveness.Contact{})
		y.run(10 * time.Second)
		_, share := y.holds(1)
		require.Greater(t, share, 0.27, name)
		require.Equal(t, c.stays, !slices.ContainsFunc(indebted, func(h HostLoad) bool { return y.hosts[h.ID-1].Node != h.Node }), name)
	}
}

func TestTheLeaderOfManyReadsLittleTraffic(t *testing.T) {
	y := newYard(9, 9000)
	y.Leader = 1
	y.run(10 * time.Second)
	_, share := y.holds(1)
	require.Less(t, share, 0.04)
	require.Less(t, y.run(time.Minute), 10)
}

func TestAReaderThatThrottlesIsGivenNoHosts(t *testing.T) {
	y := newYard(3, 3000)
	y.setDown(1, liveness.Contact{Gone: true})
	y.run(time.Second)
	throttling := liveness.Contact{Vitals: control.Vitals{Throttle: model.ThrottleBusy}}
	y.setDown(1, throttling)
	y.Contacts[2] = throttling
	require.Zero(t, y.run(time.Minute))

	y.Contacts[1] = liveness.Contact{}
	require.Less(t, y.run(time.Minute), 30, "only busy hosts move")
	_, share := y.holds(1)
	require.Greater(t, share, 0.27)
}

func TestAHostThatOverloadsItsReaderByItselfIsNotPassedAround(t *testing.T) {
	y := newYard(3, 300)
	y.hosts[0].Cost = 2_000_000 * model.EventCost
	y.run(10 * time.Second)
	reader := y.hosts[0].Node
	y.Contacts[reader] = liveness.Contact{Vitals: control.Vitals{Throttle: model.ThrottleBusy}}
	y.run(time.Minute)
	require.Equal(t, reader, y.hosts[0].Node)
}

func TestConnectionsStayEvenBesideAHostThatFillsANode(t *testing.T) {
	y := newYard(3, 30_000)
	for i := range y.hosts {
		y.hosts[i].Cost = 1
	}
	y.hosts[0].Cost = 200_000 * model.EventCost
	require.Equal(t, 30_000, y.run(10*time.Second))
	require.Equal(t, []int{10_000, 10_000, 10_000}, []int{y.count(1), y.count(2), y.count(3)})
}

func TestNoHostWaitsForASocketWhileAnotherReaderHasOne(t *testing.T) {
	for name, c := range map[string]struct {
		on      model.NodeID
		sockets [2]int
		weight  float64 // of node 2
		want    [2]int
	}{
		"orphans, when a reader has only just returned": {0, [2]int{160, 160}, 0, [2]int{150, 150}},
		"hosts that one reader had to take":             {1, [2]int{160, 160}, 0, [2]int{160, 140}},
		"readers of different sizes":                    {0, [2]int{1000, 50}, 1, [2]int{250, 50}},
		"too few sockets in all":                        {1, [2]int{100, 100}, 0, [2]int{200, 100}},
	} {
		y := newYard(2, 300)
		for i, sockets := range c.sockets {
			y.Contacts[model.NodeID(i+1)] = liveness.Contact{Vitals: control.Vitals{Progress: control.Progress{Sockets: sockets}}}
		}
		for i := range y.hosts {
			y.hosts[i].Node, y.hosts[i].Cost = c.on, 1
		}
		y.Ratings[2] = liveness.Rating{Weight: c.weight}
		y.run(ms)
		require.Equal(t, c.want, [2]int{y.count(1), y.count(2)}, name)
		require.Zero(t, y.run(time.Minute), name)
	}
}

func TestAHostThatWritesSeldomRanksByItsAccounts(t *testing.T) {
	require.Greater(t, model.Host{Accounts: 5000}.Cost(), model.Host{Accounts: 1, Load: 2}.Cost())
	require.Greater(t, model.Host{Accounts: 1, Load: 2}.Cost(), model.Host{Accounts: 5000, Held: 4900}.Cost())
}

func TestAHostThatOnlyItsReaderCannotReachMovesAndStays(t *testing.T) {
	y := newYard(3, 12)
	y.run(5 * time.Second)
	picky, dead := &y.hosts[0], &y.hosts[1]
	barred, deadMoves := picky.Node, 0
	var unread time.Duration
	for range 1800 {
		for i := range y.hosts {
			y.hosts[i].Reach = Connected
		}
		if dead.Reach = Failing; picky.Node == barred {
			picky.Reach, unread = Failing, unread+time.Second
		}
		was := dead.Node
		if y.run(time.Second); dead.Node != was {
			deadMoves++
		}
	}
	require.Less(t, unread, 15*time.Second)
	require.InDelta(t, 7, deadMoves, 1, "one that nobody reaches moves ever more seldom")
}

func TestHostsThatWereDownForEveryoneStillSpreadOut(t *testing.T) {
	y := newYard(3, 30)
	for _, reach := range []Reach{Connected, Failing, Connected} {
		for i := range y.hosts {
			y.hosts[i].Reach = reach
		}
		y.run(20 * time.Second)
	}
	y.setDown(1, liveness.Contact{Gone: true})
	y.run(time.Second)
	y.setDown(1, liveness.Contact{})
	y.run(30 * time.Second)
	require.Greater(t, y.count(1), 6)
}

func TestAReaderThatReachesNoHostIsNotFedOneAfterAnother(t *testing.T) {
	y := newYard(3, 60)
	y.run(5 * time.Second)
	const cutOff, dialTimeout = 2, 30
	tried, unread := make([]int, len(y.hosts)), 0
	for second := range 290 {
		for i := range y.hosts {
			switch h := &y.hosts[i]; {
			case h.Node != cutOff || second == 0:
				h.Reach, tried[i] = Connected, 0
			case tried[i] < dialTimeout:
				h.Reach, tried[i] = Dialling, tried[i]+1
			default:
				h.Reach = Failing
			}
		}
		if y.run(time.Second); y.count(cutOff) > 0 {
			unread++
		}
	}
	require.Less(t, unread, 15, "seconds for which some host was not read")

	for range 120 {
		for i := range y.hosts {
			y.hosts[i].Reach = Connected
		}
		y.run(time.Second)
	}
	require.Positive(t, y.count(cutOff), "it gets another chance")
}

func TestDormantHostsKeepNoOtherFromBeingTriedOnAnotherReader(t *testing.T) {
	for _, dormant := range []int{0, 5000} {
		y := newYard(3, dormant+12)
		for i := range y.hosts {
			if h := &y.hosts[i]; i < dormant {
				h.Reach, h.Dormant, h.Cost = Failing, true, 0
			} else {
				h.Reach = Connected
			}
		}
		y.run(retriesIfQuiet.First + 5*time.Second)
		picky := &y.hosts[len(y.hosts)-1]
		barred := picky.Node
		picky.Reach = Failing
		y.run(15 * time.Second)
		require.NotEqual(t, barred, picky.Node, "beside %d dormant hosts", dormant)
	}
}

func TestALostNodesHostsPassOverAFewReadersThatAreFailingToo(t *testing.T) {
	for nodes, passed := range map[int]bool{9: true, 3: false} {
		y := newYard(nodes, 900)
		y.run(time.Second)
		before := y.count(2)
		y.Ratings[2] = liveness.Rating{Weight: 1, Lateness: liveness.DownAfter / 2}
		y.setDown(1, liveness.Contact{Gone: true})
		y.run(ms)
		require.Zero(t, y.count(1))
		require.Equal(t, passed, y.count(2) == before, nodes)
	}
}

func TestSurvivorsWithManyCoresDialALostZonesHostsSooner(t *testing.T) {
	y := newYard(9, 30_000)
	for id := range y.Contacts {
		y.Contacts[id] = liveness.Contact{Vitals: control.Vitals{Progress: control.Progress{Cores: 8}}}
	}
	y.run(5 * time.Second)
	for id := range model.NodeID(3) {
		y.setDown(id+1, liveness.Contact{Silence: liveness.DownAfter + ms})
	}
	require.Greater(t, y.run(25*ms), 7000)
	y.run(silenceStep)
	require.Zero(t, y.count(1)+y.count(2)+y.count(3))
}
