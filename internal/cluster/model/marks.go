package model

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"driftwood.example/driftwood/internal/atproto/event"
)

// Mark is an event of a host's stream. The zero value is none.
type Mark struct {
	Seq    int64  `cbor:"1,keyasint,omitempty"`
	Digest uint64 `cbor:"2,keyasint,omitempty"` // as in StreamPosition
}

// DigestOf is stored with the cursor, so its definition never changes. It leaves
// out what a host may write differently in a replay, such as the time.
func DigestOf(ev *event.Event) uint64 {
	content := append(make([]byte, 0, 128), byte(ev.Kind))
	content = binary.LittleEndian.AppendUint64(content, uint64(ev.Rev))
	content = append(content, ev.Commit[:]...)
	content = append(content, ev.DID...)
	content = append(content, ev.Status...)
	return max(1, xxhash.Sum64(content))
}

// IsBelied reports a claim for another event at the mark's seq. A refusal does not show its event, and ingest may have made a #sync of a commit.
func (m Mark) IsBelied(c *Claim) bool {
	if c.HostSeq != m.Seq || m.Digest == 0 {
		return false
	}
	kind, shown := map[ClaimKind]event.Kind{ClaimCommit: event.Commit, ClaimIdentity: event.Identity, ClaimAccount: event.Account}[c.Kind]
	return shown && m.Digest != DigestOf(&event.Event{Kind: kind, DID: c.DID, Rev: c.Head.Rev, Commit: c.Head.Commit, Status: c.Status.Reason})
}

// Mark is the event at the cursor.
func (p StreamPosition) Mark() Mark { return Mark{Seq: p.Cursor, Digest: p.Digest} }

// Marks are the events, beside the cursor's, by which a reader knows a host's stream again.
type Marks struct {
	// Earlier are the two positions before the cursor, oldest first.
	Earlier [2]Mark `cbor:"1,keyasint,omitzero"`
	Floor   Floor   `cbor:"2,keyasint,omitzero"`
}

// Floor keeps a dropped backlog from being read, unless the host proves that it has begun another stream.
type Floor struct {
	// Recorded is false for a host that has had no drop, and for any host before Version8.
	Recorded bool `cbor:"1,keyasint,omitempty"`
	// End is the backlog's last event.
	End Mark `cbor:"2,keyasint,omitzero"`
	// Oldest is the event with which the host answered cursor 0 at the drop, if it did.
	Oldest Mark `cbor:"3,keyasint,omitzero"`
	// Before is the last event that was read, while a takedown leaves the host with no cursor. It needs Version9.
	Before Mark `cbor:"4,keyasint,omitzero"`
}

// LastRead is the event after which a backlog begins, for a host at a position.
func (m *Marks) LastRead(at StreamPosition) Mark {
	if at.Cursor <= 0 {
		return m.Floor.Before
	}
	return at.Mark()
}

// FloorAt is the floor of a backlog that ends at a position.
func FloorAt(p StreamPosition) Floor {
	if p.Cursor <= 0 {
		return Floor{Recorded: true}
	}
	return Floor{Recorded: true, End: p.Mark()}
}

// Follow takes a change of position. The reader calls it for each event, and the sequencer for each batch.
func (m *Marks) Follow(from, to StreamPosition) {
	switch {
	case to == from:
		return
	case to.Epoch != from.Epoch || to.Cursor < from.Cursor:
		m.Earlier = m.before(to)
	case to.Cursor > from.Cursor && from.Cursor > 0 && from.Digest != 0:
		m.Earlier = [2]Mark{m.Earlier[1], from.Mark()}
	}
	switch below := to.Cursor != Live && to.Cursor < m.Floor.End.Seq; {
	case below && to.Epoch != from.Epoch: // another stream, which has no such backlog
		m.Floor = Floor{Recorded: true}
	case below, from.Dropped(): // a backlog with no known end lies before whatever is read
		m.Floor = FloorAt(to)
	}
}

// before returns the marks that are sure to be of the same stream as a position to which the cursor jumps.
func (m *Marks) before(to StreamPosition) [2]Mark {
	if to.Mark() == m.Earlier[1] {
		return [2]Mark{{}, m.Earlier[0]}
	}
	return [2]Mark{}
}
