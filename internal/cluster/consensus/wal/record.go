package wal

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"

	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/consensus/core"
)

// A record is a header and then its body in CBOR. The header is the magic and
// five little-endian uint32s: the format's version, the body's length, how much
// of the segment was durable when the record was written, the body's checksum,
// and a checksum of all that together with the record's place.
const (
	magic      = "\xd7log"
	version    = 1
	headerSize = len(magic) + 5*4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

type header struct{ version, length, durable, checksum uint32 }

// body is one group of changes.
type body struct {
	// Oldest is the first segment that is still needed.
	Oldest uint64
	// Previous is the length of the segment before, in a segment's first record.
	Previous int `cbor:",omitempty"`
	Changes  []change
}

type change struct {
	_       struct{} `cbor:",toarray"`
	Base    *core.Base
	Reset   bool
	Entries []entry
	State   *core.State
}

type entry struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
	Type        pb.EntryType
	Data        []byte
}

func changeOf(c core.Change) change {
	stored := change{Base: c.Base, Reset: c.Reset, State: c.State, Entries: make([]entry, len(c.Entries))}
	for i, e := range c.Entries {
		stored.Entries[i] = entry{Term: e.GetTerm(), Index: e.GetIndex(), Type: e.GetType(), Data: e.GetData()}
	}
	return stored
}

func (e entry) raft() *pb.Entry {
	return &pb.Entry{Term: new(e.Term), Index: new(e.Index), Type: e.Type.Enum(), Data: e.Data}
}

// position is where a record begins.
type position struct {
	segment uint64
	offset  int
}

func (p position) checksum(head []byte) uint32 {
	where := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, p.segment), uint64(p.offset))
	return crc32.Update(crc32.Checksum(head, castagnoli), castagnoli, where)
}

func encodeRecord(at position, durable int, b any) []byte {
	data := codec.Marshal(b)
	return append(header{version, uint32(len(data)), uint32(durable), crc32.Checksum(data, castagnoli)}.encode(at), data...)
}

func (h header) encode(at position) []byte {
	head := []byte(magic)
	for _, field := range []uint32{h.version, h.length, h.durable, h.checksum} {
		head = binary.LittleEndian.AppendUint32(head, field)
	}
	return binary.LittleEndian.AppendUint32(head, at.checksum(head))
}

func headerAt(segment []byte, at position) (header, bool) { return headerIn(segment[at.offset:], at) }

func headerIn(head []byte, at position) (header, bool) {
	if len(head) < headerSize {
		return header{}, false
	}
	field := func(i int) uint32 { return binary.LittleEndian.Uint32(head[len(magic)+4*i:]) }
	return header{field(0), field(1), field(2), field(3)}, field(4) == at.checksum(head[:headerSize-4])
}

// bodyAt returns the body that follows a header, if it is whole.
func (h header) bodyAt(segment []byte, at position) ([]byte, bool) {
	rest := segment[at.offset+headerSize:]
	if int(h.length) > len(rest) {
		return nil, false
	}
	return rest[:h.length], h.describes(rest[:h.length])
}

func (h header) describes(body []byte) bool { return crc32.Checksum(body, castagnoli) == h.checksum }

// wasDurable reports whether a later record shows that the bytes at bad had been
// synced. That tells damage from a write that a crash cut short.
func wasDurable(segment []byte, bad position) bool {
	for at := bad; ; at.offset++ {
		skip := bytes.Index(segment[at.offset:], []byte(magic))
		if skip < 0 {
			return false
		}
		at.offset += skip
		if h, ok := headerAt(segment, at); ok && int(h.durable) > bad.offset {
			return true
		}
	}
}
