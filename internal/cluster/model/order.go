package model

import (
	"iter"
	"time"

	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/codec"
)

// Seq is an event's position in the relay's feed.
type Seq = int64

// OrderRecord gives consecutive seqs to consecutive events of one payload.
// Each record starts where the one before it ends, except where the seq has jumped.
type OrderRecord struct {
	_     struct{} `cbor:",toarray"`
	First Seq
	Count uint32
	Skip  uint32 // events in the payload before the first one of this record
	// Time is log time: how long the cluster had run when the record was made.
	Time time.Duration
	// The payload is at Location or, for an event that the relay wrote itself, in Inline.
	Location Location
	Inline   Payload
	// Micros is the first event's time in Unix microseconds, or 0 in a record of Version1.
	Micros int64
	// Widths count the events' ops, each of which has a time of its own. Events past its end have one.
	Widths []byte
	// Since is set for a single commit that was stored without one, or goes out as a #sync. Pass it to StoredEvent.WithSince.
	Since tid.TID
	// KiB is the size of the events if they are less than half of the payload, as commits are that were parked. It needs Version9.
	KiB uint32 `cbor:"-"`
}

// Part is consecutive events of a payload.
type Part struct {
	_           struct{} `cbor:",toarray"`
	Location    Location
	Skip, Count uint32
}

// Part is where the record's events are, unless they are inline.
func (r *OrderRecord) Part() Part { return Part{Location: r.Location, Skip: r.Skip, Count: r.Count} }

// BytesAfter is about how much more is read for the record, given the one before it.
func (r *OrderRecord) BytesAfter(previous *OrderRecord) int64 {
	switch {
	case r.KiB > 0:
		return int64(r.KiB) << 10
	case r.Location == previous.Location && previous.KiB == 0:
		return int64(len(r.Inline))
	}
	return int64(r.Location.Length) + int64(len(r.Inline))
}

// Last is the seq of the record's last event.
func (r OrderRecord) Last() Seq { return r.First + Seq(r.Count) - 1 }

// Times yields the seq of each of the record's events, and its time in Unix microseconds.
func (r *OrderRecord) Times(dating Dating) iter.Seq2[Seq, int64] {
	return func(yield func(Seq, int64) bool) {
		micros, step := r.Micros, dating.SpacedFrom.Step(r.First)
		for i := range int(r.Count) {
			seq := r.First + Seq(i)
			if r.Micros == 0 {
				micros = dating.Micros(seq)
			}
			if !yield(seq, micros) {
				return
			}
			if i < len(r.Widths) {
				micros += step * int64(r.Widths[i])
			} else {
				micros += step
			}
		}
	}
}

// EndMicros is just above the time of the record's last op.
func (r *OrderRecord) EndMicros(dating Dating) int64 {
	if r.Micros == 0 {
		return dating.EndMicros(r.Last())
	}
	ops := int64(r.Count)
	for _, width := range r.Widths {
		ops += int64(width) - 1
	}
	return r.Micros + dating.SpacedFrom.Step(r.First)*(ops-1) + 1
}

// EndsAlone reports whether the record has no op a microsecond before its last.
func (r *OrderRecord) EndsAlone(dating Dating) bool {
	return dating.SpacedFrom.Step(r.First) > 1 || r.Micros > 0 && r.Count == 1 && len(r.Widths) == 0
}

// timedRecord is an OrderRecord without its methods, sizedRecord one with its KiB, and untimedRecord one of Version1.
type (
	timedRecord OrderRecord
	sizedRecord struct {
		_      struct{} `cbor:",toarray"`
		Record *timedRecord
		KiB    uint32
	}
	untimedRecord struct {
		_           struct{} `cbor:",toarray"`
		First       Seq
		Count, Skip uint32
		Time        time.Duration
		Location    Location
		Inline      Payload
	}
)

// MarshalCBOR implements cbor.Marshaler.
func (r *OrderRecord) MarshalCBOR() ([]byte, error) {
	if r.KiB != 0 {
		return codec.Marshal(&sizedRecord{Record: (*timedRecord)(r), KiB: r.KiB}), nil
	} else if r.Micros != 0 {
		return codec.Marshal((*timedRecord)(r)), nil
	}
	return codec.Marshal(&untimedRecord{First: r.First, Count: r.Count, Skip: r.Skip, Time: r.Time, Location: r.Location, Inline: r.Inline}), nil
}

// UnmarshalCBOR implements cbor.Unmarshaler.
func (r *OrderRecord) UnmarshalCBOR(data []byte) error {
	const arrayOfTwo, arrayOfSix = 0x82, 0x86
	if r.KiB = 0; data[0] == arrayOfTwo {
		sized := sizedRecord{Record: (*timedRecord)(r)}
		err := codec.Unmarshal(data, &sized)
		r.KiB = sized.KiB
		return err
	} else if data[0] != arrayOfSix {
		return codec.Unmarshal(data, (*timedRecord)(r))
	}
	var old untimedRecord
	err := codec.Unmarshal(data, &old)
	*r = OrderRecord{First: old.First, Count: old.Count, Skip: old.Skip, Time: old.Time, Location: old.Location, Inline: old.Inline}
	return err
}
