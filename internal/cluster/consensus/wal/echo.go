package wal

import (
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/system/volume"
)

// Damage to the last synced record, or to the block in which it begins, would look like a write that a crash cut
// short: no later record vouches for it. So those bytes are written twice, under the one sync. Their echo begins at the
// first block behind the log's end, where later records overwrite it, and where any release sees only a torn end.
//
// An echo has a record's header, with the offset of what it repeats in place of the durable length.
// Its checksum is for the negative of its place, so that it is never taken for a record.
const blockSize = 4096

func blockBefore(offset int) int { return offset / blockSize * blockSize }

func blockAfter(offset int) int { return blockBefore(offset + blockSize - 1) }

// end is the last bytes of the open segment.
type end struct {
	data   []byte
	from   int // where data begins
	synced int // how much of data the echo repeats
	echoAt int
}

// write appends a record to a segment's file, and returns the new end. After an error the old one is still good.
func (e end) write(file vfs.File, at position, record []byte, sync bool) (end, error) {
	if _, err := file.WriteAt(record, int64(at.offset)); err != nil {
		return e, err
	}
	e.data = append(e.data, record...)
	if sync {
		from := blockBefore(at.offset)
		e.data, e.from = e.data[from-e.from:], from
		e.synced = len(e.data)
	}
	if behind := blockAfter(at.offset + len(record)); sync || behind > e.echoAt {
		echo := e.data[:e.synced]
		head := header{version, uint32(len(echo)), uint32(e.from), crc32.Checksum(echo, castagnoli)}.encode(position{at.segment, -behind})
		// A full disk must not stop the log for the echo's sake.
		if _, err := file.WriteAt(slices.Concat(head, echo), int64(behind)); err != nil && !volume.IsFull(err) {
			return e, err
		}
		e.echoAt = behind
	}
	if sync {
		return e, file.SyncData()
	}
	return e, nil
}

// echoed returns a segment's bytes as the echoes behind a bad record have them, or nil if there is none.
func echoed(segment []byte, bad position) (mended []byte) {
	for offset := blockAfter(bad.offset + 1); offset < len(segment); offset += blockSize {
		h, ok := headerIn(segment[offset:], position{bad.segment, -offset})
		if !ok {
			continue
		}
		if echo, ok := h.bodyAt(segment, position{bad.segment, offset}); ok && int(h.durable) < offset {
			if mended == nil {
				mended = slices.Clone(segment)
			}
			copy(mended[h.durable:], echo)
		}
	}
	return mended
}
