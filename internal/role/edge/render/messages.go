package render

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/block"
)

// messages are those of one event on the records feed.
//
// In the second version a sync means that the account's records follow. So there it comes only from the opening of a repository
// entry. A #sync of the whole feed shows nothing, unless it is from before there were entries: then it shows that the records are owed.
type messages struct {
	jetstream.Event
	v2       bool
	expanded []byte
	owed     int // the index of the message that says so, or -1
}

// load returns how many messages the event has. An event without a frame is a piece, which is in its aside.
func (m *messages) load(ev block.Event, frame, aside []byte, sixth model.SpacedFrom) (count int, err error) {
	m.owed = -1
	if frame == nil {
		return m.loadPiece(ev, aside)
	}
	count, err = m.Load(frame, aside, ev.Seq)
	switch {
	case !m.v2 || count == 0 || m.Kind(count-1) != event.Sync:
	case sixth.HasEntries(ev.Seq):
		count--
	default:
		m.owed = count - 1
	}
	return count, err
}

func (m *messages) loadPiece(ev block.Event, stored []byte) (int, error) {
	if !m.v2 {
		return 0, nil
	}
	piece, err := event.ParsePiece(stored)
	if err != nil {
		return 0, err
	}
	if piece.Part == event.Owing { // filters take it for a sync
		piece.Part, m.owed = event.Opening, 0
	}
	m.expanded = piece.AppendFrame(m.expanded[:0], ev.Seq, time.UnixMicro(ev.Micros))
	return m.Load(m.expanded, nil, ev.Seq)
}

func (m *messages) append(dst []byte, i int, micros int64) []byte {
	switch {
	case !m.v2:
		return m.Append(dst, i, micros)
	case i == m.owed:
		return jetstream.OwedV2(dst, m.DID(), micros)
	}
	return m.AppendV2(dst, i, micros)
}
