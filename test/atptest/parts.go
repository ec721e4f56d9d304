package atptest

import (
	"time"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
)

// RevAt returns the lowest TID of a microsecond.
func RevAt(t time.Time) tid.TID { return tid.TID(t.UnixMicro()) << 10 }

// Load fills an archive from one CAR.
func Load(archive *car.Archive, data []byte) error {
	loads := []car.Load{{Archive: archive, Data: data}}
	car.LoadAll(loads)
	return loads[0].Err
}

// AppendWithoutProof appends what follows the seq in a canonical frame, less a
// commit's proof. What stands before the seq does not change.
func AppendWithoutProof(dst, before, after []byte) []byte {
	var p event.Parts
	if !p.Load(before, after) {
		return append(dst, after...)
	}
	return p.AppendWithoutProof(dst)
}
