package backfill

import (
	"maps"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
)

const (
	// rememberedEntries is far more than are under way at once.
	rememberedEntries = 1 << 14
	// A step of the log ends at about stepUnkept accounts, which one entry of Raft names.
	stepUnkept = 4096
	// refetchTime is how long the entries that the room has called for may take to open.
	refetchTime = fetchTime
)

// entryState is how the records of an account's latest entry have fared.
type entryState struct {
	hadRoom bool // at its opening, or when it was called for
	cut     bool // one was left out
}

// rationing decides which records of the log are left out at the budget. Their deaths are kept all the same.
// The zero value keeps all. It is not safe for concurrent use.
type rationing struct {
	room model.KeptRoom
	// refetches is set while accounts have lately been made to owe their records for the files' sake.
	refetches bool
	entries   *lru.Cache[string, entryState]
	unkept    map[string]bool // with whether its entry was cut
}

func newRationing() *rationing {
	entries, _ := lru.New[string, entryState](rememberedEntries) // fails only for a size below 1
	return &rationing{entries: entries}
}

// beginStep takes the room for the next file.
func (r *rationing) beginStep(room model.KeptRoom, k *model.Keeping) {
	r.room, r.unkept = room, map[string]bool{}
	r.refetches = k.Through-k.LostThrough < refetchTime.Microseconds()
}

// takesPiece is called once for each. An entry's opening hides the account's older rows, so one that began with room goes on
// beyond the budget. It also reports whether no record of the entry has been left out before.
func (r *rationing) takesPiece(p *event.Piece) (takes, whole bool) {
	if r.entries == nil || p.Repeats {
		return !r.room.IsFull(), true
	}
	entry, known := r.entries.Get(p.DID)
	if !known || p.Part == event.Opening {
		entry = entryState{hadRoom: !r.room.IsFull() || r.refetches}
		r.entries.Add(p.DID, entry)
	}
	return entry.hadRoom && !entry.cut && !r.room.IsExhausted(), !entry.cut
}

// leaveOut notes that an account lacks a record, which may be one of its entry's.
func (r *rationing) leaveOut(did string, ofEntry bool) {
	r.unkept[did] = r.unkept[did] || ofEntry
	if ofEntry {
		r.entries.Add(did, entryState{cut: true})
	}
}

// note adds the step's accounts to its change. The spare rows of a cut entry may yet make up the tree, if the host fails later.
func (r *rationing) note(change *control.KeptChange) {
	change.Unkept = slices.Sorted(maps.Keys(r.unkept))
	for _, did := range change.Unkept {
		if r.unkept[did] {
			change.Spared = append(change.Spared, did)
		}
	}
}
