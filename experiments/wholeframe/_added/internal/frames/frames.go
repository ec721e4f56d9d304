// Package frames puts payloads inside Raft entries, and finds them there again.
// It is process-wide, which spares the patch from threading it through every role.
package frames

import (
	"bytes"
	"encoding/binary"

	"driftwood.example/driftwood/internal/model"
)

// An entry with a payload is a zero byte (a command starts with its version), the
// session, the batch's number and the command's length, then the command and the payload.
const headerSize = 1 + 8 + 4 + 4

// sessionBit keeps the extent ids that stand for sessions apart from real ones.
const sessionBit = 1 << 62

// Locate names a batch's payload. A repeated batch has the same name and bytes.
func Locate(session model.Session, number uint64, size int) model.Location {
	if size == 0 {
		return model.Location{}
	}
	return model.Location{Extent: model.ExtentID(session | sessionBit), Offset: uint32(number), Length: uint32(size)}
}

// Wrap returns the entry for a command and its batch's payload.
func Wrap(command []byte, b *model.Batch) []byte {
	if b == nil || len(b.Payload) == 0 {
		return command
	}
	head := binary.LittleEndian.AppendUint64(make([]byte, 1, headerSize), uint64(b.Session))
	head = binary.LittleEndian.AppendUint32(head, uint32(b.Number))
	head = binary.LittleEndian.AppendUint32(head, uint32(len(command)))
	return bytes.Join([][]byte{head, command, b.Payload}, nil)
}

// Unwrap splits an entry without copying.
func Unwrap(entry []byte) (command, payload []byte, at model.Location) {
	if len(entry) == 0 || entry[0] != 0 {
		return entry, nil, at
	}
	end := headerSize + int(binary.LittleEndian.Uint32(entry[13:]))
	session, number := binary.LittleEndian.Uint64(entry[1:]), binary.LittleEndian.Uint32(entry[9:])
	return entry[headerSize:end], entry[end:], Locate(model.Session(session), uint64(number), len(entry)-end)
}
