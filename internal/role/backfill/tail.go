package backfill

import (
	"context"
	"errors"
	"fmt"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/segment"
)

var errBehind = errors.New("the kept records are behind the feed, as when events are lost or the stores are short of room")

// change is one row of an event that no file has yet.
type change struct {
	event model.Seq
	// opaque is set unless it only sets or deletes one record. The files must then show what it means.
	opaque bool
	jetstream.Row
}

// changeBytes is what one takes beside its row's texts.
const changeBytes = 256

// tail has the events that follow a view's, by account. It is not safe for concurrent use, but no list that it gives is edited.
type tail struct {
	mostBytes int64

	history, redactions uint64
	seqs                model.SeqRange
	byDID               map[string][]change
	order               []string // the account of each change
	bytes               int64
	event               jetstream.Event
	frame               []byte
}

// advance makes it that of the events above one seq, up to another of a state's history. It keeps what it has read if it fails.
func (t *tail) advance(ctx context.Context, source Source, state *control.KeptList, seqs model.SeqRange) error {
	redactions := state.Bounds.Redactions.Made
	if t.byDID == nil || t.history != state.History || t.redactions != redactions || seqs.After < t.seqs.After || seqs.After >= t.seqs.Last || seqs.Last < t.seqs.Last {
		*t = tail{mostBytes: t.mostBytes, history: state.History, redactions: redactions, seqs: model.SeqRange{Last: seqs.After}, byDID: map[string][]change{}}
	}
	t.dropThrough(seqs.After)
	if t.seqs.Last >= seqs.Last {
		return nil
	}
	draft := &model.Segment{After: t.seqs.Last, Last: seqs.Last, Redactions: redactions}
	err := source.Walk(ctx, draft, model.SeqRange{}, func(ev segment.Event) error {
		// A walk passes over what is lost or has expired.
		if t.bytes > t.mostBytes || state.Bounds.BeforeJumps(ev.Seq-1) > t.seqs.Last {
			return errBehind
		}
		err := t.add(ev)
		if err == nil {
			t.seqs.Last = ev.Seq
		}
		return err
	})
	if err == nil && t.seqs.Last < seqs.Last {
		return errBehind
	}
	return err
}

func (t *tail) dropThrough(seq model.Seq) {
	for t.seqs.After = seq; len(t.order) > 0; t.order = t.order[1:] {
		did := t.order[0]
		changes := t.byDID[did]
		if changes[0].event > seq {
			return
		}
		t.bytes -= int64(changes[0].Size() + changeBytes)
		t.byDID[did] = changes[1:]
		if len(changes) == 1 {
			delete(t.byDID, did)
		}
	}
}

func (t *tail) add(ev segment.Event) error {
	if event.IsPiece(ev.Before) {
		piece, err := event.ParsePiece(ev.After)
		if err == nil && piece.Part != event.Owing {
			t.note(change{ev.Seq, true, jetstream.Row{DID: []byte(piece.DID)}})
		}
		return err
	}
	var aside []byte
	t.frame, aside = appendFrame(t.frame[:0], ev)
	count, err := t.event.Load(t.frame, aside, ev.Seq)
	if err != nil {
		return fmt.Errorf("the event of seq %d: %w", ev.Seq, err)
	}
	for i := range count {
		r := t.event.Row(i, ev.Wall+int64(i)*model.OpSpacing)
		isPlain := r.Kind == jetstream.IdentityRow || r.Fits() && (r.Kind == jetstream.DeleteRow || r.HasRecord() && len(r.Payload) > 0)
		t.note(change{ev.Seq, !isPlain, r.Clone()})
	}
	return nil
}

func (t *tail) note(c change) {
	did := string(c.DID)
	t.byDID[did], t.order, t.bytes = append(t.byDID[did], c), append(t.order, did), t.bytes+int64(c.Size()+changeBytes)
}

// appendFrame gives that of an event which is no piece.
func appendFrame(dst []byte, ev segment.Event) (frame, aside []byte) {
	after, aside := event.CutAside(ev.Before, ev.After)
	return append(event.AppendSeq(append(dst, ev.Before...), ev.Seq), after...), aside
}
