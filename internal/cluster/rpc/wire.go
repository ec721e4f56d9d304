package rpc

import (
	"bytes"
	"encoding/binary"
	"errors"

	"google.golang.org/grpc/mem"

	"driftwood.example/driftwood/internal/cluster/codec"
)

// Attached is a message whose big byte slices travel beside its CBOR. The
// sender does not copy them, and the receiver copies each once, into memory of
// its own. Tag those fields `cbor:"-"`, and implement it on the pointer type.
type Attached interface {
	// Attachments points to the fields. The receiver calls it after decoding the
	// rest of the message, which must therefore settle how many there are.
	Attachments() []*[]byte
}

const lengthSize = 4

var errBadAttachments = errors.New("a message's attachments do not match its length")

// wireCodec puts messages on the wire in the relay's own encoding. An Attached
// one is its CBOR and then its attachments, each after its length.
type wireCodec struct{}

func (wireCodec) Name() string { return "cbor" }

func (wireCodec) Marshal(v any) (mem.BufferSlice, error) {
	body := codec.Marshal(v)
	attached, ok := v.(Attached)
	if !ok {
		return mem.BufferSlice{mem.SliceBuffer(body)}, nil
	}
	parts := appendPart(nil, body)
	for _, field := range attached.Attachments() {
		parts = appendPart(parts, *field)
	}
	return parts, nil
}

func appendPart(parts mem.BufferSlice, part []byte) mem.BufferSlice {
	parts = append(parts, mem.SliceBuffer(binary.LittleEndian.AppendUint32(nil, uint32(len(part)))))
	if len(part) == 0 {
		return parts
	}
	return append(parts, mem.SliceBuffer(part))
}

func (wireCodec) Unmarshal(data mem.BufferSlice, v any) error {
	attached, ok := v.(Attached)
	if !ok {
		buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
		defer buffer.Free()
		return codec.Unmarshal(buffer.ReadOnlyData(), v)
	}
	reader := data.Reader()
	defer reader.Close()
	body, err := readPart(reader)
	if err != nil {
		return err
	}
	if err := codec.Unmarshal(body, v); err != nil {
		return err
	}
	for _, field := range attached.Attachments() {
		if *field, err = readPart(reader); err != nil {
			return err
		}
	}
	if reader.Remaining() > 0 {
		return errBadAttachments
	}
	return nil
}

func readPart(reader *mem.Reader) ([]byte, error) {
	length, err := take(reader, lengthSize)
	if err != nil {
		return nil, err
	}
	return take(reader, int(binary.LittleEndian.Uint32(length)))
}

func take(reader *mem.Reader, n int) ([]byte, error) {
	if n == 0 {
		return nil, nil
	}
	pieces, err := reader.Peek(n, nil)
	if err != nil {
		return nil, errBadAttachments
	}
	joined := bytes.Join(pieces, nil) // unlike make, it does not clear the memory first
	_, err = reader.Discard(n)
	return joined, err
}
