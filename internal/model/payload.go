package model

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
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
