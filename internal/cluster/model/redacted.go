package model

import (
	"encoding/binary"
	"time"

	"driftwood.example/driftwood/internal/atproto/event"
)

// Redacted is what a redaction leaves of an account's event. Most feeds never had a message for a piece, so none gets one.
func Redacted(did string, piece bool, at time.Time) StoredEvent {
	if piece {
		return StoredEvent{Before: []byte(event.PieceMark), After: (&event.Piece{Part: event.Erased, DID: did}).Append(nil), ShardKey: ShardKey(did)}
	}
	frame, slot := event.NewAccount(did, false, "takendown").AppendCanonical(nil, at)
	return StoredEvent{Before: frame[:slot], After: frame[slot:], ShardKey: ShardKey(did)}
}

// With erased set, the offset of the seq is the length of a DID, which is all that is left in the frame. That needs Version6.
const erased, erasedPiece = 1 << 30, 1 << 29

// Erase overwrites the first event, which must be sound, so that it reads as Redacted and keeps its length.
// It returns the part that is no longer read, which is empty if there was no room.
func (p Payload) Erase(did string, piece bool) (unread []byte) {
	frame, slot := p[payloadHeader:][:binary.LittleEndian.Uint32(p)], uint32(erased|len(did))
	if len(did) >= len(frame) {
		return nil
	} else if piece {
		slot |= erasedPiece
	}
	binary.LittleEndian.PutUint32(p[4:], slot)
	clear(frame)
	return frame[copy(frame, did):]
}

// readErased gives no time. The state that reads one has the redaction too, which puts that in.
func readErased(frame []byte, slot uint32) (StoredEvent, error) {
	length := int(slot &^ (erased | erasedPiece))
	if length > len(frame) {
		return StoredEvent{}, ErrBadPayload
	}
	return Redacted(string(frame[:length]), slot&erasedPiece != 0, time.UnixMicro(0)), nil
}
