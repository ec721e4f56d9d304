package directory

import (
	"encoding/json"
	"strconv"
	"time"
)

// place is a point in the feed: just after a seq or, in a directory that has no
// seqs, just after a time. The zero value is the start of either kind.
type place struct {
	Seq    int64 `json:"seq,omitempty"`
	Millis int64 `json:"time,omitempty"` // of the last entry, in both kinds
}

func (e entry) place() place { return place{Seq: e.seq, Millis: e.millis} }

func (p place) byTime() bool { return p.Seq == 0 && p.Millis != 0 }

// plus moves by seqs, or by milliseconds.
func (p place) plus(n int64) place {
	if p.byTime() {
		return place{Millis: p.Millis + n}
	}
	return place{Seq: p.Seq + n}
}

func (p place) String() string {
	if p.byTime() {
		return time.UnixMilli(p.Millis).UTC().Format("2006-01-02T15:04:05.000Z")
	}
	return strconv.FormatInt(p.Seq, 10)
}

// cursor is the stored form of a place. Seqs mean nothing at another directory.
type cursor struct {
	Directory uint32 `json:"directory"`
	place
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
	return cursor{place: place{Millis: moment.UnixMilli()}}.encode()
}
