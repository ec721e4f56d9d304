package core

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// amongFormerVoters is an old disk from when the voters were 1, 2 and 3. Node 2 was down when it lost its seat, and node 3 has an old disk too.
func amongFormerVoters(t *testing.T) *bench {
	former := voters(1, 2, 3)
	b := start(t, former, "addr2", "addr3", "addr4", "addr5")
	b.answer(2, 2, Position{2, 2}, former)
	b.answer(3, 2, Position{2, 2}, former)
	return b
}

func TestFormerVotersThatAnswerFirstDoNotEndRecovery(t *testing.T) {
	b, present := amongFormerVoters(t), voters(1, 4, 5)
	b.wait(probeTicks)
	b.answer(4, 7, Position{7, 90}, present)
	b.answer(5, 7, Position{7, 80}, present)
	require.False(t, b.grants(5, 8, Position{7, 80}), "it may have confirmed entries that this log lacks")
	require.True(t, b.grants(4, 8, Position{7, 90}))
}

// K7.
func TestFormerVotersWaitForThePeersThatTheirDisksHaveNeverSeen(t *testing.T) {
	former := voters(1, 2, 3)
	waiting := func(led bool, newSeeds ...string) *bench {
		b := start(t, former, "addr2", "addr3", "addr4", "addr5")
		b.NewSeeds = newSeeds
		b.answer(2, 2, Position{2, 2}, former)
		b.hear(3, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed, Via: "addr3"}, Term: 2, Last: Position{2, 2}, Memberships: []Membership{former}, Led: led}})
		b.wait(4 * graceTicks)
		return b
	}
	b := waiting(false, "addr4", "addr5")
	require.Equal(t, "an answer from addr4, addr5", b.Status().Waiting)
	require.False(t, b.grants(2, 9, Position{2, 2}), "the membership may have been replaced")

	require.True(t, waiting(false).grants(2, 9, Position{2, 2}), "a power cut, with two addresses that have always been unused")
	require.True(t, waiting(true, "addr4", "addr5").grants(2, 9, Position{2, 2}), "a restart with a longer --join")
}

// besideASilentSeed is an only voter, as its disk and one other node say.
func besideASilentSeed(t *testing.T) *bench {
	b := start(t, voters(1), "addr1", "addr2", "addr3")
	b.Receive(Abstention(Envelope{Probe: &Probe{Run: b.Seed, Via: "addr2"}}, voters(1).Voters))
	b.wait(4 * graceTicks)
	return b
}

func TestAWitnessThatWasCutOffLetsNoOldOnlyVoterLead(t *testing.T) {
	b := besideASilentSeed(t)
	require.Zero(t, b.Leading())
	b.answer(3, 7, Position{7, 90}, voters(1, 3))
	require.True(t, b.grants(3, 8, Position{7, 90}))
}

// It has heard just the same as in the test above, and has no memo, as after a reboot.
func TestAnOnlyVoterNamesTheSilentAddressAndStartsWithoutIt(t *testing.T) {
	require.Equal(t, "an answer from addr3", besideASilentSeed(t).Status().Waiting)
	b := start(t, voters(1), "addr1", "addr2")
	b.Receive(Abstention(Envelope{Probe: &Probe{Run: b.Seed, Via: "addr2"}}, voters(1).Voters))
	b.wait(4 * graceTicks)
	require.NotZero(t, b.Leading())
}

// G11. Two that forget could recover from each other, a third and the earlier process.
func TestOneOfFiveVotersWaitsUntilTwoHaveStoredItsProcess(t *testing.T) {
	five := voters(1, 2, 3, 4, 5)
	b := start(t, five)
	for _, v := range five.Voters[1:] {
		b.hear(v.ID, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed, Via: v.Addr}, Term: 2, Last: Position{2, 2}, Memberships: []Membership{five}, Unstored: v.ID != 2}})
	}
	b.wait(4 * graceTicks)
	require.Contains(t, b.Status().Waiting, "to store that this node has started")
	require.False(t, b.grants(2, 9, Position{2, 2}))
	b.answer(3, 2, Position{2, 2}, five)
	require.True(t, b.grants(2, 9, Position{2, 2}))
}

func TestVotersWithNoLeaderWaitForARelayThatMayHaveReplacedThem(t *testing.T) {
	const own, theirGroup = 7, 71
	led, electing := Answer{Cluster: own, Led: true}, Answer{Cluster: own}
	for name, c := range map[string]struct {
		theirs     []Answer
		newSeeds   []string
		left       []uint64
		led, waits bool
	}{
		"a restored relay":                     {theirs: []Answer{led}, waits: true},
		"one that then loses its leader":       {theirs: []Answer{led, electing}, waits: true},
		"one with no leader at a new address":  {theirs: []Answer{electing}, newSeeds: []string{"addr4"}, waits: true},
		"a restart of one voter":               {theirs: []Answer{led}, led: true},
		"a power cut beside a lost node":       {theirs: []Answer{electing}},
		"a power cut beside a group that left": {theirs: []Answer{led}, left: []uint64{theirGroup}},
		"a power cut beside another cluster":   {theirs: []Answer{{Cluster: own + 1, Led: true}}},
	} {
		t.Run(name, func(t *testing.T) {
			three := voters(1, 2, 3)
			b := start(t, three, "addr2", "addr3", "addr4")
			b.Cluster, b.LeftGroups, b.NewSeeds = func() uint64 { return own }, func() []uint64 { return c.left }, c.newSeeds
			for _, answer := range c.theirs {
				answer.Probe = Probe{Run: b.Seed, Via: "addr4"}
				b.Receive(Envelope{From: Member{ID: 44, Addr: "addr4"}, Group: theirGroup, Answer: &answer})
			}
			b.answer(2, 2, Position{2, 2}, three)
			b.hear(3, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed, Via: "addr3"}, Term: 2, Last: Position{2, 2}, Memberships: []Membership{three}, Led: c.led}})
			b.wait(4 * graceTicks)
			require.Equal(t, c.waits, strings.Contains(b.Status().Waiting, "addr4 has another history"))
			require.Equal(t, !c.waits, b.grants(2, 9, Position{2, 2}))
		})
	}
}
