package liveness

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const ms = time.Millisecond

// court plays a cluster to a judge, ten reports a second. Node 1 leads. Healthy waits are noisy, and now and then stall.
type court struct {
	view     *model.View
	judge    Judge
	follower Judge
	now      time.Time
	random   *rand.Rand
	// link and report add a fault. A link that is a second late is silent, unless the links are full.
	full   bool
	link   func(from, to model.NodeID) time.Duration
	report func(id model.NodeID, c *Contact)

	contacts  map[model.NodeID]Contact
	demotions int
}

func newCourt(nodes int, seed uint64) *court {
	c := &court{view: cluster(nodes, min(nodes, 5)), now: time.Unix(1e6, 0), random: rand.New(rand.NewPCG(seed, 0))}
	c.heal()
	return c
}

func (c *court) heal() {
	c.link, c.report = func(_, _ model.NodeID) time.Duration { return 0 }, func(model.NodeID, *Contact) {}
}

func (c *court) noise() time.Duration {
	if c.random.IntN(100) == 0 {
		return time.Duration(c.random.IntN(400)) * ms
	}
	return time.Duration(1+c.random.ExpFloat64()*5) * ms
}

func (c *court) step() {
	c.now, c.contacts = c.now.Add(100*ms), map[model.NodeID]Contact{}
	var voters ids
	for _, n := range c.view.Nodes {
		progress := control.Progress{Uptime: time.Hour, Stall: ms, Intake: 10 << 20, Disk: c.noise(), Outside: 1, Leader: 1}
		for _, peer := range c.view.Nodes {
			if peer.ID != n.ID {
				added := c.link(n.ID, peer.ID) + c.link(peer.ID, n.ID)
				if progress.Links = append(progress.Links, control.LinkDelay{Peer: peer.ID, Delay: c.noise() + added}); added < time.Second || c.full {
					progress.Queued = append(progress.Queued, peer.ID)
				}
			}
		}
		contact := Contact{Node: model.Node{ID: n.ID, Addr: n.Addr, Roles: n.Roles, Zone: n.Zone}, Vitals: control.Vitals{Progress: progress}}
		c.report(n.ID, &contact)
		c.contacts[n.ID] = contact
		if n.Voter {
			voters = append(voters, n.ID)
		}
	}
	c.judge.Observe(c.now, c.view, c.contacts)
	c.follower.Observe(c.now, c.view, c.contacts)
	for _, n := range verdicts(c.view, c.contacts, 0, voters, &c.judge) {
		if n.Degraded != "" && c.view.Nodes[n.ID-1].Degraded == "" {
			c.demotions++
		}
		c.view.Nodes[n.ID-1] = n
	}
}

func (c *court) run(d time.Duration) {
	for end := c.now.Add(d); c.now.Before(end); {
		c.step()
	}
}

// until returns how long it took for exactly these nodes to be demoted.
func (c *court) until(t *testing.T, limit time.Duration, want ...model.NodeID) time.Duration {
	t.Helper()
	start := c.now
	for len(c.demoted()) != len(want) && c.now.Sub(start) < limit {
		c.step()
	}
	require.Equal(t, want, c.demoted())
	return c.now.Sub(start)
}

func (c *court) demoted() (demoted ids) {
	for _, n := range c.view.Nodes {
		if n.Degraded != "" {
			demoted = append(demoted, n.ID)
		}
	}
	return demoted
}

func (c *court) slowLinks(victim model.NodeID, delay time.Duration) {
	c.link = func(from, _ model.NodeID) time.Duration {
		if from == victim {
			return delay
		}
		return 0
	}
}

func (c *court) partition(side map[model.NodeID]int) {
	c.link = func(from, to model.NodeID) time.Duration {
		if side[from]*side[to] < 0 {
			return time.Second
		}
		return 0
	}
}

func (c *court) afflict(victim model.NodeID, change func(*control.Progress)) {
	c.report = func(id model.NodeID, contact *Contact) {
		if id == victim {
			change(&contact.Vitals.Progress)
		}
	}
}

func TestALaggingNodeIsDemotedUntilItKeepsUp(t *testing.T) {
	faults := map[string]func(*court, model.NodeID){
		"links":   func(c *court, id model.NodeID) { c.slowLinks(id, 400*ms) },
		"disk":    func(c *court, id model.NodeID) { c.afflict(id, func(p *control.Progress) { p.Disk = 400 * ms }) },
		"outside": func(c *court, id model.NodeID) { c.afflict(id, func(p *control.Progress) { p.Outside = time.Second }) },
	}
	for name, inflict := range faults {
		for seed := range uint64(6) {
			c := newCourt(3+int(seed%3), seed)
			victim := model.NodeID(1 + c.random.IntN(len(c.view.Nodes)))
			c.run(5 * time.Second)
			inflict(c, victim)
			c.until(t, 1100*ms, victim)
			kept := map[string]model.Roles{"outside": model.Store, "disk": model.Edge}[name]
			require.Equal(t, model.AllRoles&^kept, c.view.Nodes[victim-1].Relieved, name)
			c.run(time.Minute)
			require.Equal(t, ids{victim}, c.demoted(), name)

			c.heal()
			require.Greater(t, c.until(t, time.Minute), 3*time.Second, name)
			require.Less(t, c.judge.Ratings()[victim].Weight, 0.1, "its hosts come back slowly")
			c.run(2 * time.Minute)
			require.Equal(t, 1.0, c.judge.Ratings()[victim].Weight)
			require.Equal(t, 1, c.demotions, name)
		}
	}
}

func TestADemotedNodeDoesNotReturnBecauseItsPeersAreBusy(t *testing.T) {
	c := newCourt(4, 1)
	c.slowLinks(2, 300*ms)
	c.until(t, 2*time.Second, 2)
	c.slowLinks(2, 60*ms)
	c.report = func(_ model.NodeID, contact *Contact) { contact.Vitals.Progress.Intake = 2 * heavyIntake }
	c.run(time.Minute)
	require.Equal(t, ids{2}, c.demoted())
	c.heal()
	c.until(t, 10*time.Second)
}

func TestBusyPeersExcuseNoIdleLinkAndConsumersNoDeadOne(t *testing.T) {
	c := newCourt(3, 1)
	c.slowLinks(2, 300*ms)
	c.report = func(id model.NodeID, contact *Contact) { contact.Vitals.Output = 2 * heavyOutput * float64(id%2) }
	c.until(t, 3*time.Second, 2)

	c = newCourt(3, 1)
	c.slowLinks(2, 1500*ms)
	c.report = func(_ model.NodeID, contact *Contact) { contact.Vitals.Output = 2 * heavyOutput }
	c.until(t, 3*time.Second, 2)
}

func TestAMildDelayTakesLonger(t *testing.T) {
	c := newCourt(3, 1)
	c.slowLinks(1, 65*ms)
	require.Greater(t, c.until(t, 8*time.Second, 1), 2*time.Second)
}

func TestNoHealthyNodeIsDemoted(t *testing.T) {
	for name, condition := range map[string]func(*court){
		"noise": func(*court) {},
		"one link": func(c *court) {
			c.link = func(from, to model.NodeID) time.Duration { return time.Second * time.Duration(from*to/6) }
		},
		"all links": func(c *court) {
			c.link = func(from, to model.NodeID) time.Duration { return 150 * ms * time.Duration(from*to) }
		},
		"all disks": func(c *court) {
			c.report = func(id model.NodeID, contact *Contact) {
				contact.Vitals.Progress.Disk = 150 * ms * time.Duration(id)
			}
		},
		"busy": func(c *court) {
			c.slowLinks(2, 500*ms)
			c.afflict(2, func(p *control.Progress) { p.Stall, p.Disk = 250*ms, 500*ms })
		},
		"reading a backlog": func(c *court) {
			c.slowLinks(2, 150*ms)
			c.afflict(2, func(p *control.Progress) { p.Intake, p.Disk = 100<<20, 150*ms })
		},
		"a link that its consumers fill": func(c *court) {
			c.slowLinks(2, 500*ms)
			c.report = func(_ model.NodeID, contact *Contact) { contact.Vitals.Output = 2 * heavyOutput }
		},
		"silent": func(c *court) {
			c.slowLinks(2, time.Second)
			c.report = func(id model.NodeID, contact *Contact) { contact.Silence = time.Duration(id%3/2) * time.Second }
		},
	} {
		c := newCourt(3, 7)
		condition(c)
		c.run(10 * time.Minute)
		require.Zero(t, c.demotions, name)
	}
}

func TestANodeThatFailsOnlyUnderLoadIsTriedEverMoreSeldom(t *testing.T) {
	c := newCourt(3, 1)
	c.link = func(from, _ model.NodeID) time.Duration {
		if from == 3 && c.view.Nodes[2].Degraded == "" {
			return 300 * ms
		}
		return 0
	}
	for range 3000 {
		c.step()
		if c.demotions > 1 {
			require.Less(t, c.judge.Ratings()[3].Weight, 0.11, "it gets few hosts meanwhile")
		}
	}
	require.InDelta(t, 6, c.demotions, 1)

	c.slowLinks(2, time.Second)
	for range 10 {
		c.step()
	}
	require.Equal(t, ids{2}, c.demoted(), "its long rest shields no other node")
}

func TestOneSideOfAPartialPartitionIsDemoted(t *testing.T) {
	for seed := range uint64(10) {
		c := newCourt(5, seed)
		c.partition(map[model.NodeID]int{2: 1, 3: 1, 4: -1, 5: -1})
		c.run(1500 * ms)
		require.Contains(t, []ids{{2, 3}, {4, 5}}, c.demoted())
		c.run(time.Minute)
		require.Equal(t, 2, c.demotions)
	}
}

func TestTheLeadersSideOfAPartialPartitionStays(t *testing.T) {
	for seed := range uint64(10) {
		c := newCourt(5, seed)
		c.afflict(1, func(p *control.Progress) { p.Disk = time.Second })
		c.run(300 * ms) // an earlier stall must not tip the scales
		c.heal()
		began := c.now
		c.partition(map[model.NodeID]int{1: 1, 5: 1, 2: -1, 3: -1})
		c.report = func(id model.NodeID, contact *Contact) {
			if id == 2 || id == 3 {
				contact.Silence = c.now.Sub(began)
			}
		}
		c.run(time.Minute)
		require.Empty(t, c.demoted())
		require.Equal(t, ids{1, 4, 5}, listed(slices.DeleteFunc(c.view.Nodes, func(n model.Node) bool { return !n.Takes(model.AllRoles) })))
	}
}

func TestADemotedNodeKeepsTheRolesThatNobodyElseCanDo(t *testing.T) {
	c := newCourt(3, 1)
	c.slowLinks(3, time.Second)
	c.until(t, time.Second, 3)
	c.report = func(id model.NodeID, contact *Contact) {
		if id == 2 {
			contact.Silence = time.Second
		}
	}
	c.step()
	require.Equal(t, model.AllRoles&^model.Store, c.view.Nodes[2].Relieved, "two stores must sync")
}

func TestAVerdictOutlastsTheLeaderButNotARestart(t *testing.T) {
	c := newCourt(3, 1)
	c.slowLinks(3, time.Second)
	c.until(t, time.Second, 3)
	c.judge = Judge{}
	c.step()
	require.Equal(t, ids{3}, c.demoted())
	c.afflict(3, func(p *control.Progress) { p.Uptime = time.Second })
	c.until(t, 100*ms)
}

func TestAnEarlierDemotionBuysAnIdleLeaderNoTime(t *testing.T) {
	c := newCourt(3, 1)
	c.slowLinks(2, time.Second)
	c.until(t, 5*time.Second, 2)
	c.heal()
	c.until(t, 20*time.Second)
	c.slowLinks(1, time.Second)
	c.until(t, time.Second, 1)

	c = newCourt(3, 1)
	c.slowLinks(2, time.Second)
	c.until(t, 5*time.Second, 2)
	c.heal()
	c.until(t, 20*time.Second)
	c.slowLinks(1, time.Second)
	c.run(500 * ms)
	require.Equal(t, c.judge.Ratings(), c.follower.Ratings(), "a successor would convict it late")
}

func TestADemotionThatHasEndedBuysAnIdleFollowerNoTime(t *testing.T) {
	c := newCourt(3, 1)
	c.slowLinks(2, time.Second)
	first := c.until(t, 5*time.Second, 2)
	c.heal()
	c.until(t, 20*time.Second)
	c.slowLinks(3, time.Second)
	c.until(t, first+200*ms, 3)
}

func TestANewLeaderTakesUpWhereTheLastLeftOff(t *testing.T) {
	c := newCourt(3, 1)
	c.slowLinks(3, time.Second)
	c.run(500 * ms)
	c.judge, c.follower = Judge{records: c.follower.records, at: c.follower.at}, Judge{}
	c.until(t, 300*ms, 3)
}

func TestTwoNodesOfThreeThatAilDifferentlyEachLoseWhatTheyCannotDo(t *testing.T) {
	for _, first := range []model.NodeID{2, 3} {
		c := newCourt(3, 1)
		ail := func(id model.NodeID, p *control.Progress) {
			switch id {
			case 2:
				p.Outside = time.Minute
			case 3:
				p.Disk = time.Minute
			}
		}
		c.afflict(first, func(p *control.Progress) { ail(first, p) })
		c.until(t, 2*time.Second, first)
		c.report = func(id model.NodeID, contact *Contact) { ail(id, &contact.Vitals.Progress) }
		c.until(t, 2*time.Second, 2, 3)
		c.run(time.Minute)
		require.Equal(t, []model.Roles{0, model.AllRoles &^ model.Store, model.AllRoles &^ model.Edge}, []model.Roles{c.view.Nodes[0].Relieved, c.view.Nodes[1].Relieved, c.view.Nodes[2].Relieved})
	}
}

func TestOneBadLinkToTheLeaderDemotesItsOtherEnd(t *testing.T) {
	for _, size := range []int{3, 5} {
		c := newCourt(size, 1)
		c.link = func(from, to model.NodeID) time.Duration {
			if from == 1 && to == 2 {
				return 5 * time.Second
			}
			return 0
		}
		c.until(t, 2*time.Second, 2)
		c.run(time.Minute)
		require.Equal(t, ids{2}, c.demoted())
		require.Equal(t, 1, c.demotions)
	}
}

// Q11.
func TestAReaderThatReachesTooFewStoresIsDemoted(t *testing.T) {
	for name, c := range map[string]struct {
		side map[model.NodeID]int
		want ids
	}{
		"it has only its own": {map[model.NodeID]int{4: 1, 5: -1, 6: -1}, ids{4}},
		"two are enough":      {map[model.NodeID]int{4: 1, 5: -1}, nil},
	} {
		court := newCourt(6, 1)
		court.view.SyncCopies = 2
		for i := range 3 {
			court.view.Nodes[i].Roles, court.view.Nodes[3+i].Roles = model.Sequencer, model.AllRoles&^model.Sequencer
		}
		court.partition(c.side)
		court.run(2 * time.Second)
		require.Equal(t, c.want, court.demoted(), name)
		court.run(time.Minute)
		require.Equal(t, c.want, court.demoted(), name)
		require.Equal(t, len(c.want), court.demotions, name)
	}
}

func TestBothEndsOfALinkLoseTheirHostsIfTheThirdStoreIsFull(t *testing.T) {
	c := newCourt(3, 1)
	c.view.SyncCopies = 2
	c.report = func(id model.NodeID, contact *Contact) { contact.Node.Full = id == 1 }
	c.partition(map[model.NodeID]int{2: 1, 3: -1})
	c.until(t, 2*time.Second, 2, 3)
	c.run(time.Minute)
	require.Equal(t, 2, c.demotions)
	require.Equal(t, []int{1, 3}, []int{c.view.Taking(model.Ingest), c.view.Taking(model.Store)})
}

// Q57.
func TestALeaderKnowsIfTheWorkersThatItHearsCannotReachEachOther(t *testing.T) {
	c := newCourt(6, 1)
	c.view.SyncCopies = 2
	for i := range 3 {
		c.view.Nodes[i].Roles, c.view.Nodes[3+i].Roles = model.Sequencer, model.AllRoles&^model.Sequencer
	}
	c.report = func(id model.NodeID, contact *Contact) {
		if id == 5 {
			contact.Silence = time.Minute
		}
	}
	stranded := func() bool {
		c.run(2 * time.Second)
		return c.judge.Stranded()
	}
	require.False(t, stranded())
	c.partition(map[model.NodeID]int{4: 1, 6: -1})
	require.True(t, stranded())

	c.heal()
	c.link = func(from, to model.NodeID) time.Duration {
		return map[[2]model.NodeID]time.Duration{{4, 6}: time.Minute, {1, 5}: time.Minute}[[2]model.NodeID{from, to}]
	}
	c.until(t, 2*time.Second, 5)
	c.report = func(_ model.NodeID, contact *Contact) { contact.Vitals.Progress.Leader = 2 }
	c.run(time.Minute)
	require.Empty(t, c.demoted(), "its link to the former leader holds nothing up")
}

// Q57.
func TestALinkToAFormerLeaderKeepsNoNodeDemoted(t *testing.T) {
	c := newCourt(6, 1)
	c.view.SyncCopies = 2
	for i := range 3 {
		c.view.Nodes[i].Roles, c.view.Nodes[3+i].Roles = model.Sequencer, model.AllRoles&^model.Sequencer
	}
	c.partition(map[model.NodeID]int{1: 1, 5: -1})
	c.until(t, 2*time.Second, 5)
	c.report = func(_ model.NodeID, contact *Contact) { contact.Vitals.Progress.Leader = 2 }
	c.run(time.Minute)
	require.Empty(t, c.demoted())

	late := map[[2]model.NodeID]time.Duration{{1, 5}: time.Minute}
	c.heal()
	c.link = func(from, to model.NodeID) time.Duration { return late[[2]model.NodeID{from, to}] }
	c.until(t, 2*time.Second, 5)
	late = map[[2]model.NodeID]time.Duration{{4, 5}: time.Minute, {4, 6}: time.Minute}
	c.run(time.Minute)
	require.NotContains(t, c.demoted(), model.NodeID(5), "it is the store that another reaches")
}

const heavyOutput = 100e6

func TestConsumersThatMeetNoQueueExcuseNoLateLink(t *testing.T) {
	c := newCourt(5, 1)
	c.slowLinks(2, 150*ms)
	c.report = func(_ model.NodeID, contact *Contact) {
		contact.Vitals.Audience = control.Audience{Output: 2 * heavyOutput, Unqueued: true}
	}
	c.until(t, 1500*ms, 2)
}

func TestDemotionsDoNotChaseACrowdFromEdgeToEdge(t *testing.T) {
	c := newCourt(9, 1)
	c.report = func(id model.NodeID, contact *Contact) {
		if c.view.Nodes[id-1].Degraded == "" {
			contact.Vitals.Consumers = 9000 / (9 - len(c.demoted()))
		}
	}
	for victim := range model.NodeID(4) {
		c.link = func(from, _ model.NodeID) time.Duration { return 300 * ms * time.Duration(from/(9-victim)) }
		c.run(3 * time.Second)
	}
	require.Equal(t, 6, c.view.Taking(model.Edge))
	c.slowLinks(6, 1500*ms)
	c.run(2 * time.Second)
	require.False(t, c.view.Nodes[5].Takes(model.Edge), "no crowd explains that")
}
