package unknown

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

const culprit, secret = "did:web:culprit.test", "secret"

type redactor struct{}

func (redactor) MayCover(key uint32) bool { return key == model.ShardKey(culprit) }

func (redactor) Apply(ev *segment.Event) error {
	ev.StoredEvent = model.Redacted(culprit, event.IsPiece(ev.Before), time.UnixMicro(ev.Wall))
	return nil
}

func TestAnErasureInABatchKeepsItsChecksumAndItsOtherEvents(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 300 {
		var batch model.Payload
		var want []model.StoredEvent
		covered := false
		for range 1 + random.IntN(6) {
			did, text, start := "did:web:bystander.test", "plain", len(batch)
			if random.IntN(2) == 0 {
				did, text, covered = culprit, secret, true
			}
			piece := random.IntN(2) == 0
			if text = strings.Repeat(text, 1+random.IntN(20)); piece {
				batch = batch.AppendPiece(&event.Piece{Part: event.Rows, DID: did, Rows: []event.Row{{Path: "a.b.c/d", Record: []byte(text)}}})
			} else {
				batch = batch.Append(&event.Event{Kind: event.Identity, DID: did, Handle: text + ".test"}, time.Unix(1.8e9, 0)).Compress(start, new([]byte))
			}
			stored, _, err := slices.Clone(batch[start:]).Next()
			require.NoError(t, err)
			if did == culprit {
				stored = model.Redacted(did, piece, time.UnixMicro(0))
			}
			want = append(want, stored)
		}
		former := extent.Checksum(batch)
		for _, first := range []bool{true, false} {
			changed, ok := EraseInBatch(batch, redactor{})
			require.True(t, ok)
			require.Equal(t, covered && first, changed)
		}
		require.Equal(t, former, extent.Checksum(batch))
		require.False(t, bytes.Contains(batch, []byte(secret)))
		for _, stored := range want {
			got, rest, err := batch.Next()
			require.NoError(t, err)
			require.Equal(t, stored, got)
			batch = rest
		}
	}
}

func TestAnErasedCommitThatWasToGoOutAsASyncStaysANotice(t *testing.T) {
	notice := model.Redacted(culprit, false, time.UnixMicro(0))
	require.Equal(t, notice, notice.WithSince(model.AsSync))
	require.Equal(t, notice, notice.WithSince(model.AsPlainSync))
}

func FuzzEraseInBatch(f *testing.F) {
	f.Add([]byte(model.Payload(nil).Append(&event.Event{Kind: event.Identity, DID: culprit}, time.Unix(1.8e9, 0))))
	f.Fuzz(func(t *testing.T, batch []byte) {
		batch = slices.Clone(batch)
		former := extent.Checksum(batch)
		if _, ok := EraseInBatch(batch, redactor{}); ok {
			require.Equal(t, former, extent.Checksum(batch))
		}
	})
}
