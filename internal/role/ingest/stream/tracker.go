// Package stream decides how to read one host's stream: where to dial, what
// each frame means for the cursor, and how long to wait. It does no I/O, reads
// no clock, and knows nothing of accounts. No type is safe for concurrent use.
package stream

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// poisonTries is how many connections an unreadable frame ends before it is stepped over.
	poisonTries = 3
	// fallenFor is how long new events may carry old seqs before those are the new numbering.
	fallenFor = 10 * time.Second
	missedGap = time.Second
	// newFor is how long after a host is added it cannot have lost an event that we should have read.
	newFor = 10 * time.Second
	// ExpiredDigest stands for an event that its host has called outdated.
	ExpiredDigest = math.MaxUint64
)

// Action is what to do with a frame.
type Action uint8

const (
	// Take passes the event on.
	Take Action = iota
	// Skip ignores the frame.
	Skip
	// Redial ignores the frame and ends the connection.
	Redial
)

// Tracker follows a host's position across connections. Any call but Dial may
// change Position, whatever Action it returns.
//
// The epoch rises whenever events may have been missed, so that the host's list
// of repositories is compared with ours.
type Tracker struct {
	position model.StreamPosition
	// newest is the latest time on any event so far, or when tracking began. It
	// tells a replay from a new event under an old seq.
	newest     time.Time
	strikes    int // unreadable frames since the cursor last moved
	lastMissed time.Time
	seam

	// The rest describes the present connection.
	dialled  int64
	skipping bool // it replays from before the position's Start
	resumed  bool // it is live, and an earlier one gave the position its Start
	joined   bool // the stream is known to continue ours
	opened   time.Time
	fallen   time.Time
	// unwatched: we have no event of the host's yet, and it is not new.
	unwatched bool
}

// NewTracker starts from a committed position.
func NewTracker(from model.StreamPosition, now time.Time) *Tracker {
	return &Tracker{position: from, newest: now}
}

// Position is the position after the frames seen so far.
func (t *Tracker) Position() model.StreamPosition { return t.position }

// Dial begins a connection and returns its cursor. It asks for the last event
// again, if it can, to see that the stream is still the same one.
func (t *Tracker) Dial() int64 {
	t.dialled, t.joined, t.fallen = t.position.Cursor, t.position.Cursor <= 0, time.Time{}
	if !t.joined && t.knowsLast() {
		t.dialled--
	}
	t.dialSeam()
	return t.dialled
}

func (t *Tracker) knowsLast() bool {
	return t.position.Digest != 0 && t.position.Digest != ExpiredDigest
}

// MayBeReplaced reports a backlog that nothing ties to our stream, since the event at the cursor had expired.
// If the host now has an event up to the cursor again, call Replaced.
func (t *Tracker) MayBeReplaced(ev *event.Event) bool {
	return !t.joined && t.position.Digest == ExpiredDigest && ev.Seq > t.position.Cursor && madeBefore(ev, t.opened)
}

// Replaced has the next connection begin at the host's oldest event.
func (t *Tracker) Replaced() { t.restart() }

// Echoes reports whether the connection has asked for an event that we have.
func (t *Tracker) Echoes() bool { return t.dialled < t.position.Cursor }

// Opened says that the connection is open, and how long ago the host was added.
// With no event to resume from, only its list of repositories shows for sure what it did meanwhile.
func (t *Tracker) Opened(known time.Duration, now time.Time) {
	t.opened = now
	t.openSeam(now)
	t.unwatched = t.position.Cursor <= 0 && known > newFor
	if t.unwatched && t.position.Cursor == model.Live {
		t.position.Epoch++
	}
}

// Frame takes the next well-framed message, valid or not.
func (t *Tracker) Frame(ev *event.Event, now time.Time) Action {
	switch {
	case ev.Kind == event.Error:
		switch {
		case ev.Name == "FutureCursor" && !t.joined:
			t.restart()
		case ev.Name == "FutureCursor":
			t.passedOver = 0
		case ev.Name == "OutdatedCursor" && t.dialled == 0 && t.firstLive > 1:
			t.position, t.seam = model.StreamPosition{Epoch: t.position.Epoch + 1, Cursor: t.firstLive - 1}, seam{}
		case ev.Name == "OutdatedCursor" && t.dialled == 0: // it has no way to ask for its oldest event
			t.position = model.StreamPosition{Epoch: t.position.Epoch + 1, Cursor: model.Live}
		case ev.Name == "OutdatedCursor": // the protocol has it as an #info
			t.outdated(now)
		}
		return Redial
	case ev.Kind == event.Info:
		if ev.Name == "OutdatedCursor" {
			return t.outdated(now)
		}
		return Skip
	case ev.Seq <= 0:
		return Take
	case t.mayFollowABreak(ev):
		t.boundSeam(ev.Seq)
		return Redial
	case t.isOld(ev):
		t.passedOver = ev.Seq
		return Skip
	case ev.Seq > t.position.Cursor:
		// A gap is no fault, even over the cursor: deleting an account erases its events.
		t.moveTo(ev)
		return Take
	case ev.Seq == t.position.Cursor:
		return t.atCursor(ev, now)
	}
	return t.belowCursor(ev, now)
}

// Unreadable takes a message that is no frame. The first few end the connection.
func (t *Tracker) Unreadable(now time.Time) Action {
	t.strikes++
	if t.strikes <= poisonTries {
		return Redial
	}
	t.missed(now)
	return Skip
}

// missed notes events that were passed over in mid-stream. The comparison waits for longer than missedGap, so one serves for a burst.
func (t *Tracker) missed(now time.Time) {
	if now.Sub(t.lastMissed) >= missedGap {
		t.position.Epoch, t.lastMissed = t.position.Epoch+1, now
	}
}

func (t *Tracker) outdated(now time.Time) Action {
	switch {
	case t.position.Cursor == model.Live:
		t.passedOver = 0
		return Skip // Opened has raised the epoch
	case t.joined && t.position.Cursor > 0:
		t.missed(now)
		return Skip
	case t.joined && !t.unwatched:
		return Skip
	case t.dialled < t.position.Cursor:
		// Perhaps only the event that we already have is gone, as on any quiet host. No later reader asks for it either.
		t.position.Digest = ExpiredDigest
		return Redial
	}
	t.restart()
	t.joined = true // the host goes on from its oldest event, as it would for cursor 0
	return Skip
}

func (t *Tracker) atCursor(ev *event.Event, now time.Time) Action {
	switch {
	case !t.knowsLast() || t.position.Digest == digest(ev):
		t.joined = true
		return Skip
	case t.joined:
		return t.belowCursor(ev, now)
	}
	t.restart()
	return Redial
}

// belowCursor passes doubtful events on, since the sequencer knows a replay.
func (t *Tracker) belowCursor(ev *event.Event, now time.Time) Action {
	switch later := ev.Time.After(t.newest); {
	case !t.joined && ev.Seq == t.dialled:
		return Skip // some hosts start at the cursor, not after it
	case !later:
	case !t.joined:
		t.newest = ev.Time
		t.restart()
		return Redial
	case t.fallen.IsZero():
		t.fallen = now
	case now.Sub(t.fallen) >= fallenFor:
		t.position.Epoch++
		t.moveTo(ev)
	}
	return Take
}

func (t *Tracker) moveTo(ev *event.Event) {
	t.position.Cursor, t.position.Digest = ev.Seq, digest(ev)
	t.joined, t.strikes, t.fallen, t.unwatched, t.seam = true, 0, time.Time{}, false, seam{}
	if ev.Time.After(t.newest) {
		t.newest = ev.Time
	}
}

func (t *Tracker) restart() {
	t.position = model.StreamPosition{Epoch: t.position.Epoch + 1}
	t.strikes, t.unwatched, t.seam = 0, false, seam{}
}

// digest is stored with the cursor, so its definition never changes. It leaves
// out what a host may write differently in a replay, such as the time.
func digest(ev *event.Event) uint64 {
	content := append(make([]byte, 0, 128), byte(ev.Kind))
	content = binary.LittleEndian.AppendUint64(content, uint64(ev.Rev))
	content = append(content, ev.Commit[:]...)
	content = append(content, ev.DID...)
	content = append(content, ev.Status...)
	return max(1, xxhash.Sum64(content))
}
