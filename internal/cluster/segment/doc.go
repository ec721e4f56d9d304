// Package segment is the format in which the sequenced log is kept for the
// retention window. It does no I/O.
//
// A segment is an immutable file of consecutive blocks of events:
//
//	index | shard keys | locator | each block's records | each block's proofs | own guide | carried guide
//
// A block's records decode alone, to frames without proofs. With its proofs they
// decode to the exact frames that were added. Every part has its own checksum.
// The records are in small pages. A Guide gives the seqs of events, and the locator their pages. Formats 1 and 2 have none of these.
//
// Half of a frame is hashes, which no compressor can shrink or should spend time
// on. So a part keeps them apart from its text, and only the text is compressed.
// The hash of a block that is in the same frame is not stored at all: the decoder
// computes it again.
package segment

import (
	"errors"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
)

// ErrCorrupt reports bytes that are not what was written.
var ErrCorrupt = errors.New("the segment is damaged")

// Event is a stored event with its place in the log.
type Event struct {
	Seq  model.Seq
	Time time.Duration // log time
	Wall int64         // Unix microseconds
	model.StoredEvent
}
