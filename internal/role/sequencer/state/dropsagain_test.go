package state

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

func TestARecoveredDropCoversItsOwnStreamWheneverTheHostHasReset(t *testing.T) {
	const after, backedUp = 40, 102
	for name, c := range map[string]struct {
		through int64
		sent    time.Duration // by the new stream, from the drop
	}{"a long one after the reset": {240, -time.Second}, "a short one after the reset": {70, -time.Second}, "before the reset": {240, time.Second}} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			read := func(epoch uint32, seq int64) (relayed bool) {
				claim := r.claim(model.ClaimIdentity, alice)
				claim.Epoch, claim.HostSeq, claim.Time = epoch, seq, start.Add(c.sent).UnixMicro()+r.hostSeq
				b := r.batch(claim)
				b.Progress = []model.HostProgress{{Host: hostA, Assignment: 1, Position: model.StreamPosition{Epoch: epoch, Cursor: seq, Digest: 1}}}
				r.must(Command{Batch: b})
				return len(r.feed()) > 0
			}
			read(0, backedUp)
			span := &model.DroppedSpan{From: model.StreamPosition{Epoch: 1, Cursor: after}, Through: c.through, Micros: start.UnixMicro()}
			r.must(Command{Rulings: []model.Ruling{{Stamp: model.RulingStamp{Head: 9}, Kind: model.RuledDrop, Undo: true, Subjects: []string{hostNames[hostA]}, Drop: span}}})
			require.True(t, read(1, after))
			require.Equal(t, c.sent > 0, read(1, after+1))
			host, _ := r.Host(hostNames[hostA])
			require.Equal(t, c.sent < 0, host.Position.Cursor == c.through)
		})
	}
}
