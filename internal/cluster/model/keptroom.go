package model

import (
	"cmp"
	"math"
)

// The parts of the budget for kept records.
const (
	// An import leaves one part in sparePart for the records that are written meanwhile. As much must be free before the unkept ones are fetched.
	sparePart = 8
	// Digests may always take one part in digestPart. Beyond that they only borrow room, and give it back.
	digestPart = 16
)

// KeptRoom decides what may be added to the kept files. Its sizes are of one copy. The zero value has no limit.
type KeptRoom struct {
	// No new record is kept beyond Budget. What takes the place of older rows may go on up to Most, since those leave only afterwards.
	Budget, Most int64
	// Stores is all that the window and the files for backups leave, or 0 if that has no limit.
	Stores int64
	// Records and Digests are the sizes of the files.
	Records, Digests int64
}

// KeptRefusal is an import that did not fit. It is tried again once there is room for Need.
type KeptRefusal struct {
	Patterns Patterns
	Need     int64
}

// Of returns the same limits for files of a size, of which so much is digests.
func (r KeptRoom) Of(size, digests int64) KeptRoom {
	r.Records, r.Digests = size-digests, digests
	return r
}

// Used is what counts against the budget.
func (r KeptRoom) Used() int64 { return r.Records + min(r.Digests, r.Budget/digestPart) }

// Free is what the budget has left.
func (r KeptRoom) Free() int64 { return r.below(r.Budget) }

func (r KeptRoom) below(limit int64) int64 {
	if r.Budget == 0 {
		return math.MaxInt64
	}
	return max(limit-r.Used(), 0)
}

// IsFull reports that new records are left out.
func (r KeptRoom) IsFull() bool { return r.Free() == 0 }

// IsExhausted reports that even an entry which was begun with room is cut short.
func (r KeptRoom) IsExhausted() bool { return r.below(r.Most) == 0 }

// IsShort reports that the budget is nearly used up.
func (r KeptRoom) IsShort() bool { return !r.Takes(0) }

// Takes reports whether so many more bytes leave the budget its spare part.
func (r KeptRoom) Takes(bytes int64) bool { return bytes < r.below(r.Budget-r.Budget/sparePart) }

// TakesImported is Takes for an import's files.
func (r KeptRoom) TakesImported(k *Keeping, bytes int64) bool {
	if k.ImportsAfterLoss() {
		return r.Stores == 0 || bytes < r.below(r.Stores)
	}
	return r.Takes(bytes)
}

// TakesRewritten reports whether files of a size may be written again although a backup keeps the old ones.
// That must not bring the records near their budget.
func (r KeptRoom) TakesRewritten(bytes int64) bool {
	return r.Stores == 0 || bytes <= r.Stores-min(r.Budget, r.Used()+2*r.Budget/sparePart)
}

// During returns the room while the kept records stand so. An import after a loss has them twice, until it ends.
func (r KeptRoom) During(k *Keeping) KeptRoom {
	if k.ImportsAfterLoss() {
		r.Budget = min(r.Most, cmp.Or(r.Stores, r.Most))
	}
	return r
}

// Beside returns the room while so many bytes are there twice.
func (r KeptRoom) Beside(doubled int64) KeptRoom {
	r.Budget = min(r.Budget+doubled, r.Most)
	return r
}

// TakesDigest reports whether one of up to so many bytes may be made.
func (r KeptRoom) TakesDigest(bytes int64) bool {
	return r.Budget == 0 || r.Digests+bytes <= r.Budget/digestPart || r.Records+r.Digests+bytes <= r.Budget/2
}

// DropsDigests reports that the records need the room which the digests have borrowed. Those are made again from the records.
func (r KeptRoom) DropsDigests() bool {
	return r.Budget > 0 && r.Digests > r.Budget/digestPart && r.Records+r.Digests > r.Budget-r.Budget/sparePart
}

// MayRefetch reports whether the unkept accounts have room. An account's rows are there twice until its old ones are purged,
// and nothing says how large it is.
func (r KeptRoom) MayRefetch() bool {
	const largeAccount = 1 << 30
	return !r.IsShort() && r.below(r.Most) >= min(r.Records, largeAccount)
}

// Refetches is how many unkept accounts are to owe their records next. It takes the number of all accounts, and of those that
// owe theirs already, each of which is likely to need the mean size. One always goes, since a dead host's debts stay for good.
func (r KeptRoom) Refetches(accounts, owing int64) int64 {
	if !r.MayRefetch() {
		return 0
	}
	mean := r.Records/max(accounts, 1) + 1
	return max(r.Free()/mean-owing, 1)
}

// Admit returns those of the wanted patterns that are to be kept now, and those whose import is refused for lack of room.
// A first import is never refused here, since it takes nothing from a backfill. It waits at the budget.
func (r KeptRoom) Admit(k *Keeping, wanted Patterns) (admitted, refused Patterns) {
	kept, importing := k.Patterns()
	for _, pattern := range wanted {
		if kept.Cover(pattern) {
			admitted = append(admitted, pattern)
		} else {
			refused = append(refused, pattern)
		}
	}
	var widened Patterns
	for _, pattern := range kept {
		if refused.Cover(pattern) {
			widened = append(widened, pattern)
		}
	}
	admitted = append(admitted, widened...).Disjoint()

	var need int64
	if len(widened) == len(kept) { // all the rows are imported a second time
		need = r.Records
	}
	if len(k.Refused.Patterns) > 0 && refused.CoverAll(k.Refused.Patterns) {
		need = max(need, k.Refused.Need)
	}
	servesNone := len(kept) == len(importing) && len(k.Former) == 0
	switch {
	case len(refused) == 0 || len(admitted) == 0 || servesNone:
		return wanted, nil
	case k.ImportsAfterLoss(): // it could not be taken back, so it is judged once that has ended
		return admitted, nil
	case r.Takes(need):
		return wanted, nil
	}
	return admitted, refused
}
