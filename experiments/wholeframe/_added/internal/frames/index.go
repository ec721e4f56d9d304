package frames

import (
	"context"
	"io"
	"sync"

	"driftwood.example/driftwood/internal/model"
)

const recentBytes = 256 << 20

// place is where the local log holds a payload.
type place struct {
	recent []byte // shares memory with the Raft entry
	file   io.ReaderAt
	offset int64
}

var index = struct {
	sync.Mutex
	places  map[model.Location]place
	recent  []model.Location
	bytes   int
	changed chan struct{}
}{places: map[model.Location]place{}, changed: make(chan struct{})}

// Logged notes an entry that has been written at an offset of a segment.
func Logged(entry []byte, segment io.ReaderAt, offset int) {
	_, payload, at := Unwrap(entry)
	if len(payload) == 0 {
		return
	}
	index.Lock()
	defer index.Unlock()
	index.places[at] = place{payload, segment, int64(offset + len(entry) - len(payload))}
	index.recent, index.bytes = append(index.recent, at), index.bytes+len(payload)
	for index.bytes > recentBytes {
		oldest := index.recent[0]
		p := index.places[oldest]
		p.recent = nil
		index.places[oldest], index.recent, index.bytes = p, index.recent[1:], index.bytes-int(oldest.Length)
	}
	close(index.changed)
	index.changed = make(chan struct{})
}

// readLocal waits for the payloads to reach this node's log.
func readLocal(ctx context.Context, locations []model.Location) ([][]byte, error) {
	payloads := make([][]byte, len(locations))
	for i, at := range locations {
		p, err := await(ctx, at)
		if payloads[i] = p.recent; err == nil && p.recent == nil {
			payloads[i] = make([]byte, at.Length)
			_, err = p.file.ReadAt(payloads[i], p.offset)
		}
		if err != nil {
			return nil, err
		}
	}
	return payloads, nil
}

func await(ctx context.Context, at model.Location) (place, error) {
	for {
		index.Lock()
		p, ok := index.places[at]
		changed := index.changed
		index.Unlock()
		if ok {
			return p, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return p, ctx.Err()
		}
	}
}
