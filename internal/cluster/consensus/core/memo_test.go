package core

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// current is the memo of the run that left the disk of start.
var current = Memo{Group: testGroup, State: State{Term: 2, Commit: 1}, Last: Position{2, 2}, Recovered: true, Sure: true, Newest: Position{2, 2}}

func restart(t *testing.T, memo Memo, m Membership, seeds ...string) *bench {
	return startWith(t, Config{Self: member(1), Seeds: seeds, LastMemo: memo, MemoLasts: func() bool { return true }, Seed: 5, Retention: DefaultRetention, Log: slog.New(slog.DiscardHandler)}, m)
}

func TestAMemoSparesTheWaitOnlyForADiskThatHasAllOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(*Memo)
		resumes bool
	}{
		"the same":                     {func(*Memo) {}, true},
		"a write came after it":        {func(m *Memo) { m.State, m.Last = State{Term: 1, Vote: 3}, Position{1, 1} }, true},
		"it has another entry":         {func(m *Memo) { m.Last.Index++ }, false},
		"it has an entry of old times": {func(m *Memo) { m.Last.Term-- }, false},
		"it has a later term":          {func(m *Memo) { m.State.Term++ }, false},
		"it has a vote":                {func(m *Memo) { m.State.Vote = 3 }, false},
		"it has a later commit":        {func(m *Memo) { m.State.Commit++ }, false},
		"it is of another log":         {func(m *Memo) { m.Group++ }, false},
		"its keeper is silent":         {func(m *Memo) { m.Keeper = 3 }, false},
		"its keeper has restarted":     {func(m *Memo) { m.Keeper = 2 }, true},
		"its run had not recovered":    {func(m *Memo) { m.Recovered = false }, false},
	} {
		memo := current
		c.change(&memo)
		b := restart(t, memo, voters(1, 2, 3))
		b.answer(2, 2, Position{2, 2}, voters(1, 2, 3))
		left := b.Memo()
		require.Equal(t, c.resumes, left.Recovered && left.Keeper == 0, "%s: what a crash at once would leave", name)
		b.wait(4 * graceTicks)
		require.Equal(t, c.resumes, b.grants(2, 7, Position{2, 2}), name)
	}
}

// K31.
func TestAnOnlyVoterWithAMemoStartsUnlessAnotherNodeKnowsOfMoreVoters(t *testing.T) {
	for leads, known := range map[bool]Membership{true: voters(1), false: voters(1, 3)} {
		b := restart(t, current, voters(1), "addr1", "addr2", "addr3")
		b.Receive(Abstention(Envelope{Probe: &Probe{Run: b.Seed, Via: "addr2"}}, known.Voters))
		b.wait(4 * graceTicks)
		require.Equal(t, leads, b.Leading() != 0)
		require.Equal(t, leads, b.Memo().Sure)
	}
}

func TestAMemoEndsAtTheSightOfARestoredRelay(t *testing.T) {
	b := restart(t, current, voters(1, 2, 3), "addr2", "addr3")
	b.Receive(Envelope{From: member(2), Group: testGroup + 1, Answer: &Answer{Probe: Probe{Run: b.Seed, Via: "addr2"}}})
	b.wait(4 * graceTicks)
	require.Contains(t, b.Status().Waiting, "has another history")
	require.False(t, b.Memo().Recovered || b.Memo().Sure)
}

func TestAnEntryThatWasNeverWrittenIsInNoMemo(t *testing.T) {
	b := restart(t, current, voters(1))
	b.wait(1)
	before := b.Memo()
	b.Propose(b.Leading(), &Proposal{Data: []byte{1}, Done: func(error) {}})
	out := b.Output()
	require.Equal(t, before, b.Memo())
	b.Written(len(out.Write))
	out = b.Output()
	require.NotEmpty(t, out.Apply)
	require.Equal(t, before.Last.Index+1, out.Memo.Last.Index, "it comes with what the write allows")
}

func TestARunLeavesAPartingOnlyIfItsMemoWillNotLastAndNamesItsKeeper(t *testing.T) {
	for _, lasts := range []bool{true, false} {
		b := restart(t, current, voters(1, 2, 3))
		b.MemoLasts = func() bool { return lasts }
		b.wait(4 * graceTicks) // with no word from node 3
		beat := message(pb.MsgHeartbeat, 2, 2, Position{})
		beat.Token = 9
		b.hear(2, beat)
		require.Equal(t, lasts, b.Part() == nil)
		require.Equal(t, lasts, b.Memo().Keeper == 0)
	}
}
