package mux

import (
	"encoding/binary"
	"errors"
	"math"

	"driftwood.example/driftwood/internal/system/gather"
)

// Protocol names this format in the TLS handshake. Another format needs another name.
const Protocol = "driftwood/1"

const (
	// MaxMessage is the most bytes in a message.
	MaxMessage = math.MaxInt32
	// maxBody is the most in a frame. Other calls have their turn between the frames of a longer message.
	maxBody = gather.Size - 1<<10
	// window is how many bytes of a call may be unread before its sender waits. A message counts messageCost more.
	window, messageCost = 16 << 20, 256
)

type kind uint8

const (
	kindOpen    kind = iota + 1 // its body is the call's name, and its number the milliseconds that it may take, or 0
	kindMessage                 // its body begins a message, and its number is that one's length
	kindLast                    // likewise, and the call ends with that message
	kindMore                    // its body goes on with the message
	kindEnd                     // its body is a Failure's text, or empty
	kindRead                    // its number is the cost of the messages that have been read since the last one
	kindPing
	kindPong
)

// header precedes each frame's body.
type header struct {
	kind           kind
	call           uint64
	number, length uint32
}

const headerSize = 1 + 8 + 4 + 4

var errBadFrame = errors.New("the peer sent a malformed frame")

func (h header) appendTo(b []byte) []byte {
	b = binary.LittleEndian.AppendUint64(append(b, byte(h.kind)), h.call)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(b, h.number), h.length)
}

func parseHeader(b *[headerSize]byte) (header, error) {
	h := header{kind(b[0]), binary.LittleEndian.Uint64(b[1:]), binary.LittleEndian.Uint32(b[9:]), binary.LittleEndian.Uint32(b[13:])}
	if h.kind < kindOpen || h.kind > kindPong || h.length > maxBody || h.number > MaxMessage {
		return h, errBadFrame
	}
	return h, nil
}
