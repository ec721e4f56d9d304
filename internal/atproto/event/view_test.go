package event

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
)

func FuzzAScannedCommitIsWhatItsFieldsSay(f *testing.F) {
	canonical := func(ev *Event) []byte {
		frame, slot := ev.AppendCanonical(nil, time.Unix(1e9, 0))
		return slices.Concat(frame[:slot], AppendSeq(nil, 1<<40), frame[slot:])
	}
	link := cid.Sum(nil).Link()
	ev := Event{Kind: Commit, DID: "did:web:a.test", Rev: 2, Commit: cid.Sum([]byte{0}), Blocks: car.Single([]byte{0})}
	f.Add(canonical(&ev))
	ev.Since, ev.PrevData, ev.Ops = 1, ev.Commit, []Op{
		{Action: Create, Path: []byte("a.b.c/1"), CID: link}, {Action: Update, Path: []byte("a.b.c/2"), CID: link, Prev: link}, {Action: Delete, Path: []byte("a.b.c/3"), Prev: link},
	}
	f.Add(canonical(&ev))
	f.Fuzz(func(t *testing.T, frame []byte) {
		ev, err := Parse(frame)
		if err != nil || ev.Kind != Commit {
			t.Skip()
		}
		var scanned, read View
		require.True(t, scanned.loadCommit(canonical(ev)))
		require.NoError(t, read.loadAny(canonical(ev)))
		require.Equal(t, read, scanned)
	})
}

func FuzzAScannedNoticeIsWhatItsFieldsSay(f *testing.F) {
	for _, ev := range []*Event{
		{Kind: Identity, DID: "did:web:a.test"}, {Kind: Identity, DID: "did:web:a.test", Handle: "a.test"},
		NewAccount("did:web:a.test", true, ""), NewAccount("did:web:a.test", false, ""), NewAccount("did:web:a.test", false, "takendown"),
	} {
		frame, slot := ev.AppendCanonical(nil, time.Unix(1e9, 0))
		frame = slices.Concat(frame[:slot], AppendSeq(nil, 1<<40), frame[slot:])
		require.True(f, new(View).loadNotice(frame))
		f.Add(frame)
	}
	f.Fuzz(func(t *testing.T, frame []byte) {
		if scanned, read := new(View), new(View); scanned.loadNotice(frame) {
			require.NoError(t, read.loadAny(frame))
			require.Equal(t, read, scanned)
		}
	})
}
