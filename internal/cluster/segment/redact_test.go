package segment

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
)

// keyRedactor empties the events of one shard key.
type keyRedactor uint32

func (r keyRedactor) MayCover(key uint32) bool { return key == uint32(r) }

func (r keyRedactor) Apply(ev *Event) error {
	if r.MayCover(ev.ShardKey) {
		ev.Before, ev.After = []byte("gone"), nil
	}
	return nil
}

func TestARedactedFileKeepsEveryOtherEventThatCanBeRead(t *testing.T) {
	var w Writer
	random := rand.NewChaCha8([32]byte{})
	frames := map[model.Seq][]byte{}
	for seq := model.Seq(1); seq <= 6; seq++ { // two to a block
		frames[seq] = make([]byte, blockBytes/2)
		_, _ = random.Read(frames[seq])
		w.Add(Event{Seq: seq, StoredEvent: model.StoredEvent{Before: frames[seq], ShardKey: uint32(seq)}})
	}
	file := w.Finish()
	redact := func(file []byte, key keyRedactor, garbled int) (kept []model.Seq, again []byte) {
		again, changed, err := Redacted(uint32(len(file)), func(span Span) ([]byte, error) {
			if garbled > 0 && span.Length > blockBytes/2 {
				garbled--
				return make([]byte, span.Length), nil
			}
			return span.In(file, 0), nil
		}, key)
		require.NoError(t, err)
		if changed {
			require.NoError(t, Walk(again, func(ev Event) error {
				if bytes.Equal(append(ev.Before, ev.After...), frames[ev.Seq]) {
					kept = append(kept, ev.Seq)
				}
				return nil
			}))
		}
		return kept, again
	}
	_, again := redact(file, 7, 0)
	require.Nil(t, again)
	kept, again := redact(file, 3, readTries-1)
	require.Equal(t, []model.Seq{1, 2, 4, 5, 6}, kept)
	_, again = redact(again, 3, 0)
	require.Nil(t, again, "it is not written again for the same redaction")

	file[len(file)/2]++
	kept, _ = redact(file, 3, 0)
	require.Equal(t, []model.Seq{1, 2, 5, 6}, kept, "a damaged block cannot be searched")
}

func TestARedactedFileLosesACarriedGuideThatListsTheAccount(t *testing.T) {
	spansOf := func(file []byte) func(Span) ([]byte, error) {
		return func(span Span) ([]byte, error) { return span.In(file, 0), nil }
	}
	earlier, own := write([]Event{{Seq: 1, StoredEvent: model.StoredEvent{ShardKey: 1}}}), Event{Seq: 2, StoredEvent: model.StoredEvent{ShardKey: 2}}
	x, err := ParseIndex(earlier)
	require.NoError(t, err)
	guide, err := ReadWholeGuide(x.Own, spansOf(earlier))
	require.NoError(t, err)
	var w Writer
	w.Carried, err = Merge(&model.Carried{SeqRange: guide.SeqRange}, []WholeGuide{guide}, nil, nil, func() {})
	require.NoError(t, err)
	w.Add(own)
	file := w.Finish()
	for key, expected := range map[keyRedactor][]byte{1: write([]Event{own}), 3: nil} {
		again, _, err := Redacted(uint32(len(file)), spansOf(file), key)
		require.NoError(t, err)
		require.Equal(t, expected, again)
	}
}
