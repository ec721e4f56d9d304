package core

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/model"
)

// These tests stage races that random simulation seldom meets. The core is node 1.

const testGroup = 77

func member(id model.NodeID) Member { return Member{id, fmt.Sprint("addr", uint64(id))} }

func voters(ids ...model.NodeID) Membership {
	m := Membership{Group: testGroup, Position: Position{1, 1}}
	for _, id := range ids {
		m.Voters = append(m.Voters, member(id))
	}
	return m
}

// bench has a disk and a state machine that finish at once.
type bench struct {
	*Core
	sent []Envelope
}

// start begins in term 2, with a log that ends at entry 2 of that term.
func start(t *testing.T, m Membership, seeds ...string) *bench {
	return startWith(t, Config{Self: member(1), Seeds: seeds, Seed: 5, Retention: DefaultRetention, Log: slog.New(slog.DiscardHandler)}, m)
}

func startWith(t *testing.T, config Config, m Membership) *bench {
	core, err := New(
		config,
		Stored{State: State{Term: 2, Commit: 1}, Base: Base{Position{1, 1}, m}, Entries: []*pb.Entry{{Term: new(uint64(2)), Index: new(uint64(2))}}},
		1,
	)
	require.NoError(t, err)
	return &bench{Core: core}
}

func (b *bench) settle() {
	for busy := true; busy; {
		out := b.Output()
		b.sent, busy = append(b.sent, out.Send...), len(out.Write)+len(out.Apply) > 0
		b.Written(len(out.Write))
		for _, task := range out.Apply {
			b.Applied(task)
		}
	}
}

// wait returns what is sent during so many ticks.
func (b *bench) wait(ticks int) []Envelope {
	b.sent = nil
	for range ticks {
		b.Tick()
		b.settle()
	}
	return b.sent
}

// hear returns what is sent in response.
func (b *bench) hear(from model.NodeID, e Envelope) []Envelope {
	b.settle()
	e.From, e.To, e.Group, e.Fit, b.sent = member(from), b.Self, testGroup, true, nil
	b.Receive(e)
	b.settle()
	return b.sent
}

func (b *bench) answer(from model.NodeID, term uint64, last Position, m Membership) {
	b.hear(from, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed, Via: member(from).Addr, Fence: b.recovery.fence}, Term: term, Last: last, Memberships: []Membership{m}}})
}

func message(kind pb.MessageType, from model.NodeID, term uint64, at Position) Envelope {
	return Envelope{Raft: &pb.Message{
		Type: kind.Enum(), From: new(uint64(from)), To: new(uint64(1)), Term: new(term), LogTerm: new(at.Term), Index: new(at.Index),
	}}
}

func includes(sent []Envelope, kind pb.MessageType) bool {
	return slices.ContainsFunc(sent, func(e Envelope) bool { return e.Raft != nil && e.Raft.GetType() == kind && !e.Raft.GetReject() })
}

func (b *bench) grants(candidate model.NodeID, term uint64, last Position) bool {
	return includes(b.hear(candidate, message(pb.MsgVote, candidate, term, last)), pb.MsgVoteResp)
}

func TestVotesOnlyInLaterTermsAndForTheBestLog(t *testing.T) {
	three := voters(1, 2, 3)
	b := start(t, three)
	b.answer(2, 4, Position{2, 5}, three)
	require.False(t, b.grants(2, 9, Position{2, 5}), "before it has heard from node 3")
	b.answer(3, 5, Position{4, 8}, three)
	require.False(t, b.grants(3, 5, Position{4, 8}), "it may have voted in this term")
	require.False(t, b.grants(2, 6, Position{2, 5}), "it may have confirmed entries that this log lacks")
	require.False(t, includes(b.wait(100), pb.MsgPreVote), "its own log lacks them too")
	require.True(t, b.grants(3, 6, Position{4, 8}))
}

// Q15.
func TestAVoterThatStaysAMomentBehindRecovers(t *testing.T) {
	three := voters(1, 2, 3)
	b := start(t, three)
	b.answer(2, 2, Position{2, 3}, three)
	b.answer(3, 2, Position{2, 3}, three)
	b.answer(2, 2, Position{2, 4}, three)
	require.NotEmpty(t, b.Status().Waiting)
	entry := message(pb.MsgApp, 2, 2, Position{2, 2})
	entry.Raft.Entries = []*pb.Entry{{Term: new(uint64(2)), Index: new(uint64(3))}}
	b.hear(2, entry)
	b.wait(1)
	require.Empty(t, b.Status().Waiting, "it cannot have confirmed entry 4 in an earlier run")
}

func TestAnAnswerToAnEarlierRunDoesNotCount(t *testing.T) {
	two := voters(1, 2)
	b := start(t, two)
	b.hear(2, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed + 1}, Term: 2, Last: Position{2, 2}, Memberships: []Membership{two}}})
	require.NotEmpty(t, b.Status().Waiting)
	b.answer(2, 2, Position{2, 2}, two)
	require.Empty(t, b.Status().Waiting)
}

func TestAnAnswerFromBeforeTheFenceDoesNotLowerTheFloor(t *testing.T) {
	five := voters(1, 2, 3, 4, 5)
	b := start(t, five)
	for _, last := range []Position{{2, 2}, {2, 3}} { // node 5 commits one more meanwhile
		b.wait(2 * graceTicks)
		b.answer(2, max(2, b.recovery.fence), last, five)
		b.answer(3, max(2, b.recovery.fence), Position{2, 2}, five)
		b.answer(4, max(2, b.recovery.fence), Position{2, 2}, five)
	}
	b.hear(2, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed}, Term: 2, Last: Position{2, 2}, Memberships: []Membership{five}}})
	require.False(t, b.grants(3, b.recovery.fence+1, Position{2, 2}))
	require.True(t, b.grants(2, b.recovery.fence+1, Position{2, 3}))
}

func TestASilentVoterIsFencedOff(t *testing.T) {
	five := voters(1, 2, 3, 4, 5)
	b := start(t, five)
	for _, id := range []model.NodeID{2, 3, 4} {
		b.answer(id, 2, Position{2, 2}, five)
	}
	probes := b.wait(2 * graceTicks)
	require.NotEmpty(t, b.Status().Waiting, "node 5 may still lead, and count on a forgotten confirmation")
	fence := probes[len(probes)-1].Probe.Fence
	require.Greater(t, fence, uint64(2))
	for _, id := range []model.NodeID{2, 3, 4} {
		require.NotEmpty(t, b.Status().Waiting)
		b.answer(id, fence, Position{2, 2}, five)
	}
	require.Empty(t, b.Status().Waiting)

	reply := start(t, five).hear(2, Envelope{Probe: &Probe{Fence: fence}})
	require.Equal(t, fence, reply[0].Answer.Term)
}

func TestADiskFromBeforeTheGroupGrewDoesNotLead(t *testing.T) {
	b := start(t, voters(1), "addr1", "addr2", "addr3")
	b.wait(4 * graceTicks)
	require.Zero(t, b.Leading())
	require.Equal(t, "an answer from addr2, addr3", b.Status().Waiting)

	b.answer(2, 7, Position{7, 90}, voters(1, 2, 4))
	b.wait(4 * graceTicks)
	require.Zero(t, b.Leading())
	require.Equal(t, "an answer from "+member(4).String(), b.Status().Waiting)
}

func TestAHeartbeatDoesNotCommitAnOldDisksOwnEntries(t *testing.T) {
	two := voters(1, 2)
	b := start(t, two)
	b.answer(2, 3, Position{3, 2}, two)
	heartbeat := message(pb.MsgHeartbeat, 2, 3, Position{})
	heartbeat.Raft.Commit, heartbeat.Confirmed = new(uint64(2)), Position{3, 2}
	reply := b.hear(2, heartbeat)
	require.EqualValues(t, 1, b.applied)
	require.EqualValues(t, 3, reply[0].Lost)
}

func TestMessagesForOtherNodesAndGroupsAreIgnored(t *testing.T) {
	b := start(t, voters(1, 2, 3))
	b.SkipRecovery()
	e := message(pb.MsgHeartbeat, 2, 9, Position{})
	for _, wrong := range []Envelope{{To: Member{9, "addr1"}, Group: testGroup}, {To: member(1), Group: testGroup + 1}} {
		wrong.From, wrong.Raft = member(2), e.Raft
		b.Receive(wrong)
		require.Zero(t, b.Status().Leader)
	}
	b.hear(2, e)
	require.EqualValues(t, 2, b.Status().Leader)
}

// lead returns the leader of term 3 in a group of three, of which node 3 is silent.
func lead(t *testing.T) *bench {
	b := start(t, voters(1, 2, 3))
	b.SkipRecovery()
	b.wait(electionTicks)
	b.hear(2, message(pb.MsgPreVoteResp, 2, 3, Position{}))
	b.hear(2, message(pb.MsgVoteResp, 2, 3, Position{}))
	require.Zero(t, b.Leading(), "before earlier entries are applied")
	b.hear(2, message(pb.MsgAppResp, 2, 3, Position{Index: 3}))
	require.EqualValues(t, 3, b.Leading())
	return b
}

func TestADroppedProposalEndsTheTerm(t *testing.T) {
	b := lead(t)
	var outcomes []error
	propose := func() {
		b.Propose(3, &Proposal{Data: []byte("x"), Done: func(err error) { outcomes = append(outcomes, err) }})
	}
	_, err := b.HandOver("a test")
	require.NoError(t, err)
	propose()
	for range quorumTicks + 1 { // the hand-over comes to nothing
		b.hear(2, message(pb.MsgHeartbeatResp, 2, 3, Position{}))
		b.wait(1)
	}
	propose()
	require.Equal(t, []error{ErrTermOver, ErrTermOver}, outcomes)
	require.EqualValues(t, 3, b.last.Index)
	require.Greater(t, b.Status().Term, uint64(3), "it stands again")
}

func TestNoStepLeavesAQuorumOfSilentVoters(t *testing.T) {
	b := lead(t)
	step := func(want ...model.NodeID) Membership {
		done, err := b.Reconfigure(3, voters(want...).Voters)
		require.NoError(t, err)
		require.False(t, done)
		b.settle()
		b.hear(2, message(pb.MsgAppResp, 2, 3, Position{Index: b.last.Index}))
		return b.membership
	}
	require.Len(t, step(1, 3).Voters, 3, "node 2 is needed")
	require.Equal(t, []Member{member(4)}, step(1, 2, 4).Learners)
	require.Equal(t, voters(1, 2, 3).Voters, step(1, 2, 4).Voters, "node 4 has not caught up")
	b.hear(4, message(pb.MsgAppResp, 4, 3, Position{Index: b.last.Index}))
	require.Equal(t, voters(1, 2).Voters, step(1, 2, 4).Voters, "beside the silent node 3, node 4 could not recover from a restart")
	b.hear(4, message(pb.MsgAppResp, 4, 3, Position{Index: b.last.Index}))
	require.Equal(t, voters(1, 2, 4).Voters, step(1, 2, 4).Voters)

	_, err := b.Reconfigure(3, nil)
	require.ErrorContains(t, err, "at least one voter")
}

// pending has node 2, as leader of term 3, send a change that is not yet known to be committed.
func (b *bench) pending(next Membership) Position {
	e, at := message(pb.MsgApp, 2, 3, Position{2, 2}), Position{3, 3}
	e.Raft.Entries = []*pb.Entry{next.entry()}
	e.Raft.Entries[0].Term, e.Raft.Entries[0].Index = new(at.Term), new(at.Index)
	b.SkipRecovery()
	b.hear(2, e)
	return at
}

func TestARemovedVoterWithALongerLogBlocksNoElection(t *testing.T) {
	b := start(t, voters(1, 2))
	removal := b.pending(voters(1))
	require.True(t, includes(b.wait(2*electionTicks), pb.MsgPreVote))
	refusal := message(pb.MsgPreVoteResp, 2, 3, Position{})
	refusal.Raft.Reject, refusal.Committed = new(true), removal
	b.hear(2, refusal)
	require.NotZero(t, b.Leading())
}

func TestALearnerFindsOutThatItVotes(t *testing.T) {
	learning := voters(2)
	learning.Learners = []Member{member(1)}
	b := start(t, learning)
	request := message(pb.MsgPreVote, 2, 4, Position{2, 2})
	request.Committed = b.pending(voters(2, 1))
	require.False(t, includes(b.wait(2*electionTicks), pb.MsgPreVote))
	b.hear(2, request)
	sent := b.wait(2 * electionTicks)
	require.True(t, includes(sent, pb.MsgPreVote))
	require.Equal(t, request.Committed, sent[0].Committed)
}

func TestAVoterLeavesOnlyOnceTheRestHoldTheLog(t *testing.T) {
	b := lead(t)
	_, err := b.Reconfigure(3, voters(1, 2).Voters)
	require.NoError(t, err)
	b.hear(3, message(pb.MsgAppResp, 3, 3, Position{Index: 4}))
	require.Len(t, b.Status().Voters, 3, "of those that stay, only the leader has entry 4")
	b.hear(2, message(pb.MsgAppResp, 2, 3, Position{Index: 4}))
	require.Len(t, b.Status().Voters, 2)
}

func TestTheFloorOutlivesTheVoterThatSetIt(t *testing.T) {
	b := start(t, voters(1), "addr2")
	b.answer(2, 7, Position{7, 90}, voters(2))
	moved := voters(3)
	moved.Position = Position{7, 95}
	b.answer(2, 7, moved.Position, moved)
	b.wait(4 * graceTicks)
	require.Zero(t, b.Leading())
}

func TestTheEntriesOfAnEarlierGroupAreNeverSent(t *testing.T) {
	earlier := voters(1, 2, 3)
	earlier.Group++
	_, stored := Found(Stored{State: State{Term: 1, Commit: 1}, Entries: []*pb.Entry{earlier.entry()}}, 1, member(1), testGroup)
	core, err := New(Config{Self: member(1), Retention: DefaultRetention, Log: slog.New(slog.DiscardHandler)}, stored, 1)
	require.NoError(t, err)
	b := &bench{Core: core}
	b.wait(1)
	term := b.Leading()
	_, err = b.Reconfigure(term, voters(1, 2).Voters)
	require.NoError(t, err)
	b.settle()

	// Node 2 has an empty log, and asks for all.
	refusal := message(pb.MsgAppResp, 2, term, Position{Index: b.progress()[2].Next - 1})
	refusal.Raft.Reject, refusal.Raft.RejectHint = new(true), new(uint64(0))
	b.Receive(Envelope{From: member(2), Raft: refusal.Raft})
	out := b.Output()
	require.False(t, includes(out.Send, pb.MsgApp))
	require.Equal(t, []Member{member(2)}, out.Snapshot)
}

func TestTheAnswerToAnEarlierTermsMessageBringsNoSnapshot(t *testing.T) {
	b := lead(t)
	// Node 3 had the whole log, and has only told a late heartbeat of term 2 that the term is now 3.
	b.Receive(Envelope{From: member(3), Raft: message(pb.MsgAppResp, 3, 3, Position{}).Raft})
	b.Receive(Envelope{From: member(3), Raft: message(pb.MsgHeartbeatResp, 3, 3, Position{}).Raft})
	require.Empty(t, b.Output().Snapshot)

	b.hear(3, message(pb.MsgAppResp, 3, 4, Position{}))
	require.Zero(t, b.Leading(), "it still learns of a later term that way")
}

func TestAFollowerKeepsWhatItsLeaderKeeps(t *testing.T) {
	b := start(t, voters(1, 2, 3))
	b.Retention = Retention{SyncEvery: 1, ForAbsent: 5 * entryOverhead, ForPresent: 1 << 20, Memory: 1 << 20}
	b.SkipRecovery()
	baseAfter := func(last, leadersBase uint64) uint64 {
		e := message(pb.MsgApp, 2, 2, b.last)
		for index := b.last.Index + 1; index <= last; index++ {
			e.Raft.Entries = append(e.Raft.Entries, &pb.Entry{Term: new(uint64(2)), Index: new(index)})
		}
		e.Raft.Commit = new(last)
		b.hear(2, e)
		heartbeat := message(pb.MsgHeartbeat, 2, 2, Position{})
		heartbeat.Base = leadersBase
		b.hear(2, heartbeat)
		b.Synced(last)
		return b.log.baseIndex()
	}
	require.EqualValues(t, 3, baseAfter(6, 3), "node 3 is away, and this one may lead when it returns")
	require.EqualValues(t, 15, baseAfter(20, 3), "but only within the limit")
	require.EqualValues(t, 21, baseAfter(21, 21))

	sent := lead(t).wait(heartbeatTicks)
	require.EqualValues(t, 1, sent[slices.IndexFunc(sent, func(e Envelope) bool { return e.Raft.GetType() == pb.MsgHeartbeat })].Base)
}

func TestAVoterWhoseDiskIsStuckAnswersProbesButPromisesNoFence(t *testing.T) {
	b := start(t, voters(1, 2, 3))
	ask := func(fence uint64) bool {
		b.Receive(Envelope{From: member(2), Probe: &Probe{Fence: fence}})
		return slices.ContainsFunc(b.Output().Send, func(e Envelope) bool { return e.Answer != nil })
	}
	require.False(t, ask(9), "before the term is on the disk")
	for range stallTicks {
		b.Tick()
	}
	require.False(t, ask(9))
	require.True(t, ask(0))
}

func TestOnlyAnAnswerToTheFenceShowsThatItHolds(t *testing.T) {
	five := voters(1, 2, 3, 4, 5)
	b := start(t, five)
	for _, id := range []model.NodeID{2, 3, 4} {
		b.answer(id, 2, Position{2, 2}, five)
	}
	b.wait(2 * graceTicks)
	b.answer(2, b.recovery.fence, Position{2, 2}, five)
	b.answer(3, b.recovery.fence, Position{2, 2}, five)
	b.hear(4, Envelope{Answer: &Answer{Probe: Probe{Run: b.Seed}, Term: b.recovery.fence, Last: Position{2, 2}, Memberships: []Membership{five}}})
	require.NotEmpty(t, b.Status().Waiting, "node 4 may have that term only in its memory")
}
