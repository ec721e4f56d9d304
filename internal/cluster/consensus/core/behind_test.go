package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// leadAhead commits 20 MB with voter 2, of which voter 3 has said that it has nothing.
func leadAhead(t *testing.T) (b *bench, firstProbe []Envelope) {
	b = lead(t)
	for range 1000 {
		b.Propose(3, &Proposal{Data: make([]byte, 20_000), Done: func(error) {}})
		b.settle()
		b.hear(2, message(pb.MsgAppResp, 2, 3, Position{Index: b.last.Index}))
	}
	refusal := message(pb.MsgAppResp, 3, 3, Position{Index: 2})
	refusal.Raft.Reject, refusal.Raft.RejectHint = new(true), new(uint64(1))
	return b, b.hear(3, refusal)
}

func bytesOf(sent []Envelope) (bytes int) {
	for _, e := range sent {
		bytes += sizeOf(e.Raft.GetEntries())
	}
	return bytes
}

func TestAProbeWaitsOnAFullLinkOnlyOnce(t *testing.T) {
	b, sent := leadAhead(t)
	for range 100 {
		again := b.hear(3, message(pb.MsgHeartbeatResp, 3, 3, Position{}))
		require.True(t, includes(again, pb.MsgApp))
		sent = append(sent, again...)
	}
	require.InDelta(t, maxMessageBytes, bytesOf(sent), maxMessageBytes/10)

	// The first was lost, so the answer is to an empty one.
	sent = b.hear(3, message(pb.MsgAppResp, 3, 3, Position{Index: 1}))
	require.EqualValues(t, 2, sent[0].Raft.GetEntries()[0].GetIndex())
}

func TestALeaderHandsOverToNoVoterThatIsStillCatchingUp(t *testing.T) {
	for _, has := range []uint64{0, 500} {
		b, _ := leadAhead(t)
		if has > 0 {
			b.hear(3, message(pb.MsgAppResp, 3, 3, Position{Index: has}))
		}
		_, err := b.HandOver("a test", 3)
		require.ErrorIs(t, err, ErrNoSuccessor)
		require.False(t, includes(b.wait(2*hurryTicks), pb.MsgTimeoutNow))

		b.hear(3, message(pb.MsgAppResp, 3, 3, Position{Index: b.last.Index - 2}))
		_, err = b.HandOver("a test", 3)
		require.NoError(t, err)
		require.True(t, includes(b.wait(hurryTicks), pb.MsgTimeoutNow))
	}
}
