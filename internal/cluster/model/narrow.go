package model

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/klauspost/compress/s2"

	"driftwood.example/driftwood/internal/atproto/event"
)

// unproved is set in the offset of the seq if the commit's proof has been left out. No stored event has it.
// If it is compressed, it is an S2 block with the leanDictionary, and may have shrunk by up to maxLeanShrink.
const unproved, maxLeanShrink = 1 << 28, 4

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
	parts                  event.Parts
	narrow                 Payload
	expanded, lean, packed []byte
}

var cutters = sync.Pool{New: func() any { return new(cutter) }}

// appendLean appends an event without its proof, or as it is if that is no longer.
func (c *cutter) appendLean(dst, whole Payload) Payload {
	ev, _, err := whole.NextIn(&c.expanded)
	if err != nil || !c.parts.Load(ev.Before, ev.After) {
		return append(dst, whole...)
	}
	c.lean = c.parts.AppendWithoutProof(append(c.lean[:0], ev.Before...))
	c.packed = leanDictionary.Encode(c.packed[:cap(c.packed)], c.lean) //nolint:staticcheck // MinLZ, its successor, has no dictionaries
	frame, slot := c.packed, uint32(len(ev.Before))|unproved|compressed
	if len(frame)*maxLeanShrink < len(c.lean) {
		frame, slot = c.lean, slot&^compressed
	}
	if payloadHeader+len(frame) >= len(whole) {
		return append(dst, whole...)
	}
	dst = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, uint32(len(frame))), slot)
	return append(binary.LittleEndian.AppendUint32(dst, ev.ShardKey), frame...)
}

// leanDictionary has what most commits have in common, which is a third of one without its proof. It is part of Version9.
var leanDictionary = s2.MakeDict([]byte(""+
	"\xa4dtextelangs\x81bene$typerapp.bsky.feed.postereply\xa2droot\xa2ccidx;bafyreifparent\xa2ccidx;bafyreieembedfimagesfrecordhmimeTypejimage/jpeg"+
	"app.bsky.feed.repost/3\xa3e$typeuapp.bsky.graph.followgsubjectx did:plc:app.bsky.graph.follow/3factionfdeletedprev\xd8*X%\x00\x01q\x12 "+
	"\xa2atg#commitbop\x01\xaccops\x81\xa3ccid\xd8*X%\x00\x01q\x12 dpathx app.bsky.feed.like/3factionfcreatecrevm3"+
	"cseqdrepox did:plc:dtimex\x1820Zeblobs\x80esincem3fblocksY:\xa2eroots\x81\xd8*X%\x00\x01q\x12 gversion\x01"+
	"\xa3e$typerapp.bsky.feed.likegsubject\xa2ccidx;bafyreicurixFat://did:plc:/app.bsky.feed.post/3icreatedAtx\x1820Z\xe0\x01\x01q\x12 "+
	"\xa6cdidx did:plc:crevm3csigX@ddata\xd8*X%\x00\x01q\x12 dprev\xf6gversion\x03fcommit\xd8*X%\x00\x01q\x12 "+
	"frebase\xf4ftooBig\xf4hprevData\xd8*X%\x00\x01q\x12 ........"), nil)
