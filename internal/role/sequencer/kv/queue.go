package kv

import (
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// Queue is the first byte of the keys of a queue. The rest is a big-endian count of the bytes that it has ever had.
	// Its values get tables of their own, so that they are written once and freed whole.
	Queue     = 'J'
	queueSpan = 32 << 20
)

func queueKey(position uint64) []byte { return binary.BigEndian.AppendUint64([]byte{Queue}, position) }

// tableEnd returns the key before which a table that begins at start must end.
func tableEnd(start []byte) (_ pebble.SpanPolicy, end []byte, _ error) {
	switch {
	case len(start) == 0 || start[0] < Queue:
		end = queueKey(0)
	case start[0] == Queue && len(start) == len(queueKey(0)):
		end = queueKey(binary.BigEndian.Uint64(start[1:])/queueSpan*queueSpan + queueSpan)
	}
	return pebble.SpanPolicy{}, end, nil
}

// FreeQueue has the room of the queue's deleted start given back soon. Pebble would wait until it had hundreds of tables.
func (d *DB) FreeQueue(before uint64) { d.deleted.Put(before) }

func (d *DB) freeQueue(ctx context.Context) {
	for ends := d.deleted.Wait(ctx); ends != nil; ends = d.deleted.Wait(ctx) {
		_ = d.db.Compact(ctx, queueKey(0), queueKey(ends[len(ends)-1]-1), false) // or the next one does it
	}
}
