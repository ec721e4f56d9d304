package model

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
)

// Payload is the stored form of a batch's events. Each is a header of three
// little-endian uint32s (frame length, offset of the seq, shard key) and then
// the canonical frame with the seq's value left out.
type Payload []byte

const payloadHeader = 12

// ErrBadPayload reports a payload whose lengths do not add up.
var ErrBadPayload = errors.New("malformed payload")

// StoredEvent is one event of a payload. Its frame is Before, a seq, and After.
type StoredEvent struct {
	Before, After []byte
	ShardKey      uint32
}

// ShardKey is the first four bytes of the DID's SHA-256, big-endian.
func ShardKey(did string) uint32 {
	sum := sha256.Sum256([]byte(did))
	return binary.BigEndian.Uint32(sum[:])
}

// Append adds an event. Now stands in for a missing or malformed time.
func (p Payload) Append(ev *event.Event, now time.Time) Payload {
	start := len(p)
	p, slot := ev.AppendCanonical(append(p, make([]byte, payloadHeader)...), now)
	binary.LittleEndian.PutUint32(p[start:], uint32(len(p)-start-payloadHeader))
	binary.LittleEndian.PutUint32(p[start+4:], uint32(slot))
	binary.LittleEndian.PutUint32(p[start+8:], ShardKey(ev.DID))
	return p
}

// Next splits off the first event, without copying.
func (p Payload) Next() (StoredEvent, Payload, error) {
	if len(p) < payloadHeader {
		return StoredEvent{}, nil, ErrBadPayload
	}
	length, slot := int(binary.LittleEndian.Uint32(p)), int(binary.LittleEndian.Uint32(p[4:]))
	body := p[payloadHeader:]
	if length > len(body) || slot > length {
		return StoredEvent{}, nil, ErrBadPayload
	}
	return StoredEvent{Before: body[:slot], After: body[slot:length], ShardKey: binary.LittleEndian.Uint32(p[8:])}, body[length:], nil
}

// Narrow returns a copy in which the events outside a cover have no frame. They
// keep their places and their shard keys, so order records fit it as before.
func (p Payload) Narrow(cover Cover) (Payload, error) {
	var parts [][]byte
	var empty [payloadHeader - 4]byte
	for len(p) > 0 {
		stored, rest, err := p.Next()
		if err != nil {
			return nil, err
		}
		if cover.Has(stored.ShardKey) {
			parts = append(parts, p[:len(p)-len(rest)])
		} else {
			parts = append(parts, empty[:], p[len(empty):payloadHeader])
		}
		p = rest
	}
	return bytes.Join(parts, nil), nil
}
