package directory

import (
	"encoding/json"
	"strconv"
	"time"
)

// position is a point in the feed: just after a seq or, in a directory that has no
// seqs, just after a time. The zero value is the start of either kind.
type position struct {
	Seq    int64 `json:"seq,omitempty"`
	Millis int64 `json:"time,omitempty"` // of the last entry, in both kinds
}

func (e entry) position() position { return position{Seq: e.seq, Millis: e.millis} }

func (p position) byTime() bool { return p.Seq == 0 && p.Millis != 0 }

// plus moves by seqs, or by milliseconds.
func (p position) plus(n int64) position {
	if p.byTime() {
		return position{Millis: p.Millis + n}
	}
	return position{Seq: p.Seq + n}
}

// minus is the inverse of plus.
func (p position) minus(other position) int64 {
	if p.byTime() {
		return p.Millis - other.Millis
	}
	return p.Seq - other.Seq
}

func (p position) String() string {
	if p.byTime() {
		return time.UnixMilli(p.Millis).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	return strconv.FormatInt(p.Seq, 10)
}

// cursor is the stored form of a place. Seqs mean nothing at another directory.
type cursor struct {
	Directory uint32 `json:"directory"`
	position
	Polled position `json:"polled,omitzero"` // stored up to Version6: the place after which only a stream had shown operations
	Floor  int64    `json:"floor,omitempty"` // the time after which a late operation is still looked for
	// Rested is when, in Unix milliseconds by our clock, the burst of requests is whole again. The next reader may have the same address.
	Rested int64 `json:"rested,omitempty"`
	// Wary is until when, by the same clock, no single page ends a round trip, since the directory has cut one short.
	Wary int64 `json:"wary,omitempty"`
}

func (c cursor) encode() string {
	text, _ := json.Marshal(c) // numbers always encode
	return string(text)
}

// decodeCursor returns the zero value, which is the start of any feed, for what it cannot read.
func decodeCursor(text string) (c cursor) {
	if json.Unmarshal([]byte(text), &c) != nil {
		return cursor{}
	}
	return c
}

// Before returns a cursor that lies safely before a moment, at any directory.
func Before(moment time.Time) string {
	return cursor{position: position{Millis: moment.UnixMilli()}}.encode()
}
