package core

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestAPartingGoesOnlyToTheVeryNextRun(t *testing.T) {
	keeper := start(t, voters(1, 2, 3))
	keeper.SkipRecovery()
	token := func() uint64 { return keeper.hear(2, message(pb.MsgHeartbeat, 2, 2, Position{}))[0].Token }
	given := func(run uint64) *Parting { return keeper.hear(2, Envelope{Probe: &Probe{Run: run}})[0].Answer.Parting }

	parting := &Parting{Term: 2, Token: token()}
	keeper.hear(2, Envelope{Parting: parting})
	require.Equal(t, parting, given(7))
	require.Equal(t, parting, given(7), "an answer may be lost")
	keeper.hear(2, Envelope{Parting: parting})
	require.Nil(t, given(8), "run 7 may have promised more, and the message was only repeated")
	require.Nil(t, given(7))

	late := &Parting{Term: 2, Token: token()}
	given(9)
	keeper.hear(2, Envelope{Parting: late})
	require.Nil(t, given(10), "run 9 has overtaken it")
}

func TestAPartingSparesTheWaitOnlyForADiskThatMatchesIt(t *testing.T) {
	three := voters(1, 2, 3)
	for name, c := range map[string]struct {
		parting  *Parting
		recovers bool
	}{
		"a current disk":          {&Parting{Term: 6, Last: Position{2, 2}, Membership: three.Position}, true},
		"an old one":              {&Parting{Term: 6, Last: Position{2, 3}, Membership: three.Position}, false},
		"other voters since then": {&Parting{Term: 6, Last: Position{2, 2}}, false},
		"a crash":                 {nil, false},
	} {
		b := start(t, three)
		b.hear(2, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed}, Term: 2, Last: Position{2, 2}, Memberships: []Membership{three}, Parting: c.parting}})
		b.wait(4 * graceTicks)
		require.Equal(t, c.recovers, b.Status().Waiting == "", name)
		require.False(t, b.grants(2, 6, Position{2, 2}), "it may have voted in this term")
		require.Equal(t, c.recovers, b.grants(2, 7, Position{2, 2}), name)
	}
}

func TestAPartingIsLeftWithJustEnoughVotersToMeetEveryRun(t *testing.T) {
	for keepers, m := range map[int]Membership{1: voters(1, 2, 3), 2: voters(1, 2, 3, 4, 5)} {
		b := start(t, m)
		b.SkipRecovery()
		for i, voter := range m.Voters[1:] {
			require.Equal(t, i < keepers, b.Part() == nil, "a run could recover without asking a keeper")
			b.hear(voter.ID, Envelope{Token: 9})
		}
		require.Len(t, b.Part(), keepers, "two runs could each be given it")
	}
}

// Q14.
func TestOneOfFiveVotersNeedsOnePartingFromBothKeepers(t *testing.T) {
	five := voters(1, 2, 3, 4, 5)
	of := func(run uint64) *Parting {
		return &Parting{Run: run, Term: 6, Last: Position{2, 2}, Membership: five.Position}
	}
	for name, second := range map[string]*Parting{"the same": of(7), "another run's": of(8), "none": nil} {
		b := start(t, five)
		for id, parting := range map[model.NodeID]*Parting{2: of(7), 3: second} {
			b.hear(id, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed}, Term: 2, Last: Position{2, 2}, Memberships: []Membership{five}, Parting: parting}})
		}
		b.wait(4 * graceTicks)
		require.Equal(t, name == "the same", b.Status().Waiting == "", name)
	}
}

func TestARunVouchesByAPartingForNoMoreThanTheLastRunCould(t *testing.T) {
	three, held := voters(1, 2, 3), Position{2, 9}
	for name, c := range map[string]struct {
		sure bool
		last Position
		want Testimony
	}{
		"a sure run":         {true, Position{2, 2}, Testimony{Remembered: true, Held: held}},
		"one that was not":   {false, Position{2, 2}, Testimony{Held: Position{2, 2}}},
		"a disk that is old": {true, Position{2, 3}, Testimony{Held: Position{2, 2}}},
	} {
		b := start(t, three)
		b.answer(3, 2, Position{2, 2}, three)
		parting := &Parting{Term: 6, Last: c.last, Membership: three.Position, Sure: c.sure, Newest: held}
		b.hear(2, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed}, Term: 2, Last: Position{2, 2}, Memberships: []Membership{three}, Parting: parting}})
		require.Empty(t, b.Status().Waiting, name)
		require.Equal(t, c.want, b.witness.testify(7), name)
	}
}

func TestOnlyARunThatHasNotTakenPartPassesItsNameOn(t *testing.T) {
	three := voters(1, 2, 3)
	asks := func(memo Memo) uint64 { return restart(t, memo, three).wait(1)[0].Probe.Heir }
	b := startWith(t, Config{Self: member(1), Seed: 8, Retention: DefaultRetention, Log: slog.New(slog.DiscardHandler)}, three)
	require.EqualValues(t, 8, asks(b.Memo()))
	moreThanTheDisk := b.Memo()
	moreThanTheDisk.State.Term++
	require.EqualValues(t, 5, asks(moreThanTheDisk))

	parting := &Parting{Term: 2, Last: Position{2, 2}, Membership: three.Position}
	b.hear(2, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed}, Term: 2, Last: Position{2, 9}, Memberships: []Membership{three}, Parting: parting}})
	require.NotEmpty(t, b.Status().Waiting, "it has yet to catch up")
	require.True(t, b.Memo().Recovered)
	require.EqualValues(t, 5, asks(b.Memo()))

	b = start(t, three)
	parting.Term++
	b.hear(2, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed}, Term: 2, Last: Position{2, 9}, Memberships: []Membership{three}, Parting: parting}})
	require.False(t, b.Memo().Recovered, "its disk lacks a term in which it may have voted")
}
