package backfill

import (
	"context"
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
	doubted bool // one may have been, before this keeper met it
}

// doubling is the size of the entries' rows in a file of the log.
type doubling struct {
	last, bytes int64
}

// rationing decides which records of the log are left out at the budget. Their deaths are kept all the same.
// It keeps all until a step begins. It is not safe for concurrent use.
type rationing struct {
	leader *control.Client
	// eased is the room for commits. It does not count the rows that entries have doubled, since the next purge takes those.
	room, eased model.KeptRoom
	doubled     []doubling
	// refetches is set while accounts have lately been made to owe their records for the files' sake.
	refetches bool
	unkept    map[string]bool // with whether hidden rows may make up for that
	// entries are as of the step's beginning, and changed has those of the step, which may yet fail.
	step    model.SeqRange
	entries *lru.Cache[string, entryState]
	changed map[string]entryState
}

func newRationing(leader *control.Client) *rationing {
	entries, _ := lru.New[string, entryState](rememberedEntries) // fails only for a size below 1
	return &rationing{leader: leader, entries: entries, changed: map[string]entryState{}}
}

// beginStep takes the room for the next file.
func (r *rationing) beginStep(room model.KeptRoom, k *model.Keeping) {
	r.room, r.unkept = room, map[string]bool{}
	// A step that has failed lies beyond Through.
	r.doubled = slices.DeleteFunc(r.doubled, func(d doubling) bool { return d.last <= k.Clean || d.last > k.Through })
	if room.Budget == 0 {
		r.doubled = nil
	}
	var doubled int64
	for _, d := range r.doubled {
		doubled += d.bytes
	}
	r.eased = room.Beside(doubled)
	r.refetches = k.Through-k.LostThrough < refetchTime.Microseconds()
	switch k.Seq {
	case r.step.After:
	case r.step.Last:
		for did, entry := range r.changed {
			r.entries.Add(did, entry)
		}
	default: // another keeper has been at work
		r.entries.Purge()
	}
	r.step, r.changed = model.SeqRange{After: k.Seq, Last: k.Seq}, map[string]entryState{}
}

// endStep comes before its change is sent. It takes how many of its file's Bytes are rows of entries.
func (r *rationing) endStep(last model.Seq, files []model.KeptFile, entryBytes int64) {
	r.step.Last = last
	if entryBytes > 0 && len(files) > 0 {
		f := &files[0]
		r.doubled = append(r.doubled, doubling{f.Last, int64(f.Size) * entryBytes / int64(f.Bytes)})
	}
}

// takesPiece is called once for each. An entry's opening hides the account's older rows, so one that began with room goes on
// beyond the budget. It also reports whether no record of the entry has been left out before.
func (r *rationing) takesPiece(ctx context.Context, p *event.Piece, seq model.Seq) (takes, whole bool, err error) {
	if p.Repeats || p.Outdates || p.Unproved { // no part of an entry
		return !r.room.IsFull(), true, nil
	}
	entry, known := r.changed[p.DID]
	if !known {
		entry, known = r.entries.Get(p.DID)
	}
	if !known || p.Part == event.Opening {
		entry = entryState{hadRoom: !r.room.IsFull() || r.refetches}
	}
	if !known && p.Part != event.Opening {
		entry.doubted, err = r.mayBeCut(ctx, p.DID, seq)
	}
	r.changed[p.DID] = entry
	return entry.hadRoom && !entry.cut && !r.room.IsExhausted(), !entry.cut && !entry.doubted, err
}

// mayBeCut takes a piece of an entry whose opening lies in an earlier file. A cut leaves the account unkept and spared, until another entry is due.
func (r *rationing) mayBeCut(ctx context.Context, did string, seq model.Seq) (bool, error) {
	reply, err := control.CallOrGiveUp(ctx, r.leader, control.Debts, &control.DebtsRequest{DIDs: []string{did}})
	if err != nil {
		return false, err
	}
	debtor := &reply.Debtors[0]
	return debtor.Unkept || debtor.Spared || debtor.Cause >= seq, nil
}

// leaveOut notes that an account lacks a record, which may be one of its entry's, or repeat a hidden row.
func (r *rationing) leaveOut(did string, ofEntry, repeats bool) {
	r.unkept[did] = r.unkept[did] || ofEntry || repeats
	if ofEntry {
		r.changed[did] = entryState{cut: true}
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
