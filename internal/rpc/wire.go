package rpc

import (
	"google.golang.org/grpc/mem"

	"driftwood.example/driftwood/internal/codec"
)

// wireCodec puts messages on the wire in the relay's own encoding.
type wireCodec struct{}

func (wireCodec) Name() string { return "cbor" }

func (wireCodec) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(codec.Marshal(v))}, nil
}

func (wireCodec) Unmarshal(data mem.BufferSlice, v any) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	return codec.Unmarshal(buffer.ReadOnlyData(), v)
}
