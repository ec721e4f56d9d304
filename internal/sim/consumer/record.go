package consumer

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"driftwood.example/driftwood/internal/sim/frame"
	"driftwood.example/driftwood/internal/sim/record"
)

const (
	// DigestSpan is the number of seqs that one Digest covers.
	DigestSpan = 1024
	// arrivalGrain, in microseconds, bounds the number of arrival marks. An event is timed at most this much too late.
	arrivalGrain = 1000
	maxNotes     = 20
	maxSamples   = 512
	maxReserved  = 32 << 20 // messages
)

// Names in error and #info frames.
const (
	OutdatedCursor  = "OutdatedCursor"
	FutureCursor    = "FutureCursor"
	ConsumerTooSlow = "ConsumerTooSlow"
)

// Digest sums up the frames with seqs in [Index*DigestSpan, (Index+1)*DigestSpan).
type Digest struct {
	Index, Count int64
	Sum          uint64
}

// Digests are in rising order.
type Digests []Digest

// Add adds a frame whose seq is above all earlier ones.
func (d *Digests) Add(seq int64, hash uint64) {
	if n := len(*d); n == 0 || (*d)[n-1].Index != seq/DigestSpan {
		*d = append(*d, Digest{Index: seq / DigestSpan})
	}
	last := &(*d)[len(*d)-1]
	last.Count++
	last.Sum += hash
}

// Mark says that the events after the previous mark, up to Seq, had arrived by Time, in Unix microseconds.
type Mark struct{ Seq, Time int64 }

// Takedown is an account event with the status takendown. DID is a frame.HashDID, and Arrived is on the consumer's clock.
type Takedown struct {
	Seq, Arrived int64
	DID, Hash    uint64
}

// Span is a stretch of time in Unix microseconds.
type Span struct{ From, To int64 }

// Status is the small part of a record, for watching a run.
type Status struct {
	First, Last int64
	// Frames and Commits count messages. Bytes is their length, and Wire that before decompression.
	Frames, Commits, Bytes, Wire int64
	Connections                  int
	// Ended names the error frame that ended the consumer for good.
	Ended string
	// LastFailure is why the last connection ended.
	LastFailure string
}

// Record is all that one consumer saw. Apart from a witness's Events it takes under 5 KB for each second.
type Record struct {
	Spec Spec
	Status
	// After is the cursor that the consumer started from, and -1 if it had none.
	After int64
	// Passed is the seq of the last notice of progress, and LastTime the time_us of the last message.
	Passed, LastTime int64
	// Takedowns are left out of Digests, since a redaction puts one in the place of any event.
	Takedowns []Takedown
	// Trimmed says that the relay announced, before the first event, that older ones are gone.
	Trimmed bool
	// Dialled, FirstAt and EndedAt are in Unix microseconds.
	Dialled, FirstAt, EndedAt int64
	// FirstJoined and Joined are when it first and last connected with no cursor.
	FirstJoined, Joined int64
	// LongestGap is the longest time between losing a connection and the next event.
	LongestGap Span
	// Return is from the end of its last time away until it was connected again.
	Return Span
	// Edge is the URL that it last connected to, and Worker the address of the process that ran it.
	Edge, Worker string
	// TooSlow counts ConsumerTooSlow errors.
	TooSlow int
	// Broken holds examples of frames that were unreadable or out of order.
	Broken  []string
	Digests Digests
	// Marks holds varint differences between arrival marks. LastMark is the one still open.
	Marks    []byte
	LastMark Mark
	// Clock is how far the consumer's clock was ahead of the coordinator's, in microseconds. Arrivals corrects for it.
	Clock int64
	// Only witnesses have these. DIDs is keyed by frame.HashDID, and Samples holds whole commits spread over the run.
	Events  []frame.Event
	DIDs    map[uint64]string
	Samples [][]byte
	// Only the records witness has Lines.
	Lines []frame.Line

	closedMark   Mark
	markOpened   int64
	sampleStride int64
}

// NewRecord returns the record of a consumer that has seen nothing.
func NewRecord(spec Spec) *Record {
	r := &Record{Spec: spec, After: -1, DIDs: map[uint64]string{}, sampleStride: 1}
	if spec.Cursor != nil {
		r.After = *spec.Cursor
	}
	// To grow a slice of millions takes up to a second, which would count as the relay's latency.
	room := min(spec.Expected+spec.Expected/4, maxReserved)
	if spec.Witness {
		r.Events = make([]frame.Event, 0, room)
	}
	if spec.RecordsWitness {
		r.Lines = make([]frame.Line, 0, room)
	}
	return r
}

// Position is the seq up to which the relay has sent, or claims to have filtered, everything.
func (r *Record) Position() int64 { return max(r.Last, r.Passed) }

// Add records a frame that arrived at now, in Unix microseconds.
func (r *Record) Add(data []byte, now int64) (frame.Header, error) {
	h, err := r.Spec.readHeader(data)
	switch {
	case err != nil:
		return h, r.broken("after seq %d: %w", r.Last, err)
	case h.Info == OutdatedCursor && r.Frames == 0:
		r.Trimmed = true
	case h.Seq == 0 || h.Seq <= r.Spec.After || r.Spec.Until > 0 && h.Seq > r.Spec.Until:
	case r.Spec.Records && h.Time <= r.LastTime:
		_ = r.broken("time_us %d came after %d, at seq %d", h.Time, r.LastTime, h.Seq)
	case h.Kind == 0:
		r.Passed, r.LastTime = h.Seq, h.Time
	// Each op of a commit is a message of its own in the records feed.
	case h.Seq <= max(r.Passed, r.After) || h.Seq < r.Last || h.Seq == r.Last && !r.Spec.Records:
		_ = r.broken("seq %d came after %d", h.Seq, max(r.Position(), r.After))
	default:
		r.addEvent(h, data, now)
	}
	return h, nil
}

func (r *Record) addEvent(h frame.Header, data []byte, now int64) {
	if r.Frames == 0 {
		r.First, r.FirstAt = h.Seq, now
	}
	r.Last, r.LastTime = h.Seq, h.Time
	r.Frames++
	r.Bytes += int64(len(data))
	if h.Kind == record.Commit {
		r.Commits++
	}
	hash := frame.Hash(data)
	if did, takenDown := r.takedown(h); takenDown {
		r.Takedowns = append(r.Takedowns, Takedown{Seq: h.Seq, Arrived: now, DID: did, Hash: hash})
	} else {
		r.Digests.Add(h.Seq, hash)
	}
	r.mark(Mark{h.Seq, now})
	if r.Spec.Witness {
		r.witness(h, data, hash)
	}
	if r.Spec.RecordsWitness {
		r.witnessLine(h, hash)
	}
}

// takedown passes over a message that it cannot read, which then fails to match the witness's.
func (r *Record) takedown(h frame.Header) (did uint64, takenDown bool) {
	if h.Kind != record.Account || !bytes.Contains(h.Body, []byte(frame.TakenDown)) {
		return 0, false
	}
	if r.Spec.Records {
		line, err := frame.ReadLine(h)
		return line.DID, err == nil && line.TakenDown && !line.Active
	}
	event, _, err := frame.ReadEvent(h)
	return event.DID, err == nil && event.TakenDown && !event.Active
}

func (r *Record) witnessLine(h frame.Header, hash uint64) {
	line, err := frame.ReadLine(h)
	if err != nil {
		_ = r.broken("seq %d: %w", h.Seq, err)
	}
	line.Hash = hash
	r.Lines = append(r.Lines, line)
}

func (r *Record) mark(m Mark) {
	if m.Time-r.markOpened >= arrivalGrain {
		r.Marks = binary.AppendVarint(r.Marks, r.LastMark.Seq-r.closedMark.Seq)
		r.Marks = binary.AppendVarint(r.Marks, r.LastMark.Time-r.closedMark.Time)
		r.closedMark, r.markOpened = r.LastMark, m.Time
	}
	r.LastMark = m
}

// Arrivals yields the marks in order.
func (r *Record) Arrivals(yield func(Mark) bool) {
	var m Mark
	for rest := r.Marks; len(rest) > 0; {
		seq, n := binary.Varint(rest)
		moment, k := binary.Varint(rest[max(n, 0):])
		if n <= 0 || k <= 0 {
			return
		}
		rest, m = rest[n+k:], Mark{m.Seq + seq, m.Time + moment}
		if !yield(Mark{m.Seq, m.Time - r.Clock}) {
			return
		}
	}
	yield(Mark{r.LastMark.Seq, r.LastMark.Time - r.Clock})
}

func (r *Record) witness(h frame.Header, data []byte, hash uint64) {
	event, did, err := frame.ReadEvent(h)
	if err != nil {
		_ = r.broken("seq %d: %w", h.Seq, err)
	}
	event.Hash = hash
	r.Events = append(r.Events, event)
	if _, known := r.DIDs[event.DID]; !known {
		r.DIDs[event.DID] = string(did)
	}
	if h.Kind != record.Commit || r.Commits%r.sampleStride != 0 {
		return
	}
	r.Samples = append(r.Samples, slices.Clone(data))
	if len(r.Samples) == maxSamples {
		kept := make([][]byte, 0, maxSamples)
		for i := 1; i < maxSamples; i += 2 {
			kept = append(kept, r.Samples[i])
		}
		r.Samples, r.sampleStride = kept, 2*r.sampleStride
	}
}

func (r *Record) broken(format string, args ...any) error {
	err := fmt.Errorf(format, args...)
	if len(r.Broken) < maxNotes {
		r.Broken = append(r.Broken, err.Error())
	}
	return err
}
