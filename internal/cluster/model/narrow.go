package model

import (
	"bytes"
	"encoding/binary"
	"sync"

	"driftwood.example/driftwood/internal/atproto/event"
)

// unproved is set in the offset of the seq if the commit's proof has been left out. No stored event has it.
const unproved = 1 << 28

// LacksProof reports whether the first event's proof has been left out. Skip must have taken it.
func (p Payload) LacksProof() bool { return binary.LittleEndian.Uint32(p[4:])&unproved != 0 }

// Narrow returns a copy that holds only a selection. The other events have no frame, but keep their
// places and their shard keys, so order records fit it as before.
func (p Payload) Narrow(s Selection) (Payload, error) { return p.NarrowBy(nil, s) }

// NarrowBy is Narrow, given what that returns for the whole feed without proofs. It then expands no event.
func (p Payload) NarrowBy(lean Payload, s Selection) (Payload, error) {
	if lean != nil && len(s.Cover) == 0 && !s.HasProofs() {
		return lean, nil
	}
	c := cutters.Get().(*cutter)
	defer cutters.Put(c)
	var empty [payloadHeader - 4]byte
	for c.narrow = c.narrow[:0]; len(p) > 0; {
		key, rest, err := p.Skip()
		whole, cut := p[:len(p)-len(rest)], lean
		if err == nil && lean != nil {
			_, lean, err = lean.Skip()
		}
		switch p = rest; {
		case err != nil:
			return nil, err
		case !s.Cover.Has(key):
			c.narrow = append(append(c.narrow, empty[:]...), whole[len(empty):payloadHeader]...)
		case s.Proves(key):
			c.narrow = append(c.narrow, whole...)
		case cut != nil:
			c.narrow = append(c.narrow, cut[:len(cut)-len(lean)]...)
		default:
			c.narrow = c.appendLean(c.narrow, whole)
		}
	}
	return bytes.Clone(c.narrow), nil
}

// cutter is the memory that narrowing reuses.
type cutter struct {
	parts            event.Parts
	narrow           Payload
	expanded, packed []byte
}

var cutters = sync.Pool{New: func() any { return new(cutter) }}

// appendLean appends an event without its proof, or as it is if that is no longer.
func (c *cutter) appendLean(dst, whole Payload) Payload {
	ev, _, err := whole.NextIn(&c.expanded)
	if err != nil || !c.parts.Load(ev.Before, ev.After) {
		return append(dst, whole...)
	}
	start := len(dst)
	dst = c.parts.AppendWithoutProof(append(append(dst, whole[:payloadHeader]...), ev.Before...))
	binary.LittleEndian.PutUint32(dst[start:], uint32(len(dst)-start-payloadHeader))
	binary.LittleEndian.PutUint32(dst[start+4:], uint32(len(ev.Before))|unproved)
	if dst = dst.Compress(start, &c.packed); len(dst)-start >= len(whole) {
		return append(dst[:start], whole...)
	}
	return dst
}
