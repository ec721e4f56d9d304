package hosts

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
)

// This file keeps a host's model.Landmarks, from Version7 on.

// GoBackFor has the host read again from a commit on, unless its cursor is further back already.
func (m *Machine) GoBackFor(h *Row, seq int64, rev tid.TID) {
	switch m.beginReading(h); {
	case !m.Reached(model.Version7):
		m.ReadAgain(h, min(seq, h.Position.Cursor+1))
	case h.Position.Cursor < seq:
		m.setReader(h, h.Node)
	default:
		m.ReadAgain(h, seq)
		h.landmarks.Next = model.Landmark{Epoch: h.Position.Epoch, Seq: seq, Rev: rev}
	}
}

// dateOf is zero if the claim does not tell. A date that would hide later commits, and shows none to be new, gives way to the present.
func (m *Machine) dateOf(c *model.Claim) time.Time {
	switch rev := max(c.Head.Rev, c.Since); {
	case rev.Time().Sub(m.At) > verify.MaxRevAhead:
		return m.At
	case rev != 0 && !model.IsCounter(rev):
		return rev.Time()
	case rev != 0 && c.Time != 0 && time.UnixMicro(c.Time).Sub(m.At) <= verify.MaxRevAhead:
		return time.UnixMicro(c.Time)
	case c.Time != 0:
		return time.UnixMicro(min(c.Time, m.At.UnixMicro()))
	}
	return time.Time{}
}

// passEvents notes the date of events that the cursor is to pass. With none, it is the latest that they can have.
func (m *Machine) passEvents(h *Row, date time.Time) {
	if date.IsZero() || h.landmarks.Newest == 0 && h.Position.Cursor != 0 { // the first also stands for all before it
		date = m.At.Add(verify.MaxRevAhead)
	}
	landmarks := h.landmarks
	landmarks.Newest = max(landmarks.Newest, date.UnixMicro())
	landmarks.Passed = m.passedInVersion7(h, landmarks.Newest)
	if m.Reached(model.Version7) && landmarks != h.landmarks {
		h.landmarks, m.dirty.progress[h] = landmarks, true
	}
}

func (m *Machine) setPosition(h *Row, to model.StreamPosition) {
	if m.Reached(model.Version8) {
		h.landmarks.Marks.Follow(h.Position, to)
	}
	h.Position, m.dirty.progress[h] = to, true
}

// markedProgress is how a host with landmarks is stored.
type markedProgress struct {
	_         struct{} `cbor:",toarray"`
	Progress  *hostProgress
	Landmarks *model.Landmarks
}

// arrayOfTwo begins a markedProgress, and no hostProgress.
const arrayOfTwo = 0x82

func (h *Row) encodeProgress() []byte {
	if h.landmarks == (model.Landmarks{}) {
		return codec.Marshal(&h.hostProgress)
	}
	return codec.Marshal(&markedProgress{Progress: &h.hostProgress, Landmarks: &h.landmarks})
}

func (h *Row) decodeProgress(stored []byte) error {
	if len(stored) > 0 && stored[0] == arrayOfTwo {
		return codec.Unmarshal(stored, &markedProgress{Progress: &h.hostProgress, Landmarks: &h.landmarks})
	}
	return codec.Unmarshal(stored, &h.hostProgress)
}
