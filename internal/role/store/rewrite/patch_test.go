package rewrite

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
	"driftwood.example/driftwood/test/fakewindow"
)

type countedWalks struct {
	Source
	walks int
}

func (s *countedWalks) Walk(ctx context.Context, draft *model.Segment, skip model.SeqRange, visit func(segment.Event) error) error {
	s.walks++
	return s.Source.Walk(ctx, draft, skip, visit)
}

// redactedWindow has three segments of ten accounts, each with a guide to the one before. Seq 15 is redacted.
func redactedWindow(t *testing.T) (*fakewindow.Window, *countedWalks, *Rewriter) {
	w := fakewindow.New(t.Context())
	w.GuideBytes = 1
	for after := model.Seq(0); after < 30; after += 10 {
		var writer segment.Writer
		var events []segment.Event
		for seq := after + 1; seq <= after+10; seq++ {
			stored := fakewindow.Stored(fakewindow.Commit(fmt.Sprintf("did:web:a%d.test", seq), 1, []byte("signed")), time.Now())
			events = append(events, segment.Event{Seq: seq, Wall: seq, StoredEvent: stored})
			writer.Add(events[len(events)-1])
		}
		require.NoError(t, w.Add(t.Context(), &writer, events[0], events[9]))
	}
	w.Redact("did:web:a15.test")
	source := &countedWalks{Source: w.Assembler()}
	return w, source, &Rewriter{Control: w.Leader, Source: source, Log: slog.New(slog.DiscardHandler)}
}

func TestGuidesShowWhereARedactedAccountIsUnlessTheyAreDamaged(t *testing.T) {
	w, _, r := redactedWindow(t)
	consult := func() []control.Sightings {
		return r.Source.Sightings(t.Context(), w.Rows[1:], nil, w.Bounds().Redactions)
	}
	clean := control.Sightings{Carrier: w.Rows[1].Name()}
	require.ElementsMatch(t, []control.Sightings{clean, {Carrier: w.Rows[2].Name(), Seqs: []model.Seq{15}}}, consult())
	file := w.Files[w.Rows[2].ID]
	clear(file[segment.HeadOf(w.Rows[2].Carried.Place).End():])
	require.Equal(t, []control.Sightings{clean}, consult())
}

func TestAPatchGivesWhatAWalkDoesAndTrustsNoOtherFile(t *testing.T) {
	w, source, r := redactedWindow(t)
	require.Eventually(t, func() bool { return w.Leader.View().Reached(model.NewestVersion) }, time.Minute, time.Millisecond)
	write := func(patch *model.Segment) (frames []string) {
		r.Keep = func(_ model.ExtentID, file []byte, _ bool) error {
			return segment.Walk(file, func(ev segment.Event) error {
				frames = append(frames, string(slices.Concat(ev.Before, ev.After)))
				return nil
			})
		}
		written, err := r.write(t.Context(), &control.Task{Write: &model.Segment{After: 10, Last: 20, Redactions: 1}, Patch: patch, Redactions: w.Bounds().Redactions}, nil)
		require.NoError(t, err)
		return append(frames, fmt.Sprint(written.Events, written.FirstMicros, written.LastMicros))
	}
	old := w.Rows[1]
	patched := write(&old)
	require.Zero(t, source.walks)
	require.Contains(t, patched[4], "takendown")
	old.Events--
	require.Equal(t, patched, write(&old))
	require.Equal(t, 1, source.walks)
}
