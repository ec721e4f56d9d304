package wal

import (
	"encoding/binary"
	"hash/crc32"
	"os"

	"driftwood.example/driftwood/internal/codec"
	"driftwood.example/driftwood/internal/frames"
)

// A body is the length of its CBOR, the CBOR, and then each entry's data, which is written without a copy.
func recordParts(at place, durable int, b body) [][]byte {
	outline := codec.Marshal(b)
	parts := [][]byte{append(binary.LittleEndian.AppendUint32(nil, uint32(len(outline))), outline...)}
	for _, c := range b.Changes {
		for _, e := range c.Entries {
			parts = append(parts, e.Data)
		}
	}
	h := header{version: version, durable: uint32(durable)}
	for _, part := range parts {
		h.length, h.checksum = h.length+uint32(len(part)), crc32.Update(h.checksum, castagnoli, part)
	}
	parts[0] = append(h.encode(at), parts[0]...)
	return parts
}

func decodeBody(encoded []byte, b *body) error {
	end := 4 + binary.LittleEndian.Uint32(encoded)
	err, rest := codec.Unmarshal(encoded[4:end], b), encoded[end:]
	for _, c := range b.Changes {
		for i, e := range c.Entries {
			c.Entries[i].Data, rest = rest[:e.Size], rest[e.Size:]
		}
	}
	return err
}

// writeParts appends a record, and returns its length. The log is the only copy
// of the frames, so each segment stays open for history after it has been removed.
func (l *Log) writeParts(at place, b body, sync bool) (length int, err error) {
	if l.history == nil || l.history.Name() != l.path(at.segment) {
		if l.history, err = os.Open(l.path(at.segment)); err != nil {
			return 0, err
		}
	}
	for i, part := range recordParts(at, l.durable, b) {
		if err := writeRecord(l.file, part, at.offset+length, false); err != nil {
			return 0, err
		}
		if i > 0 {
			frames.Logged(part, l.history, at.offset+length)
		}
		length += len(part)
	}
	if sync {
		err = l.file.SyncData()
	}
	return length, err
}
