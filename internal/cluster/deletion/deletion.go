// Package deletion has the one rule by which a file leaves the stores or the bucket:
//
//	it has expired, or
//	it is replaced, and no backup within the retention names it, or
//	it is erased on an operator's word.
//
// It finds out none of those facts, and deletes nothing. A caller may keep a file that the rule lets go, never the reverse.
package deletion

// Backup is what the backups within the retention have to do with a file. To the bucket, the state
// from which a relay has started is a backup too, unless something vouches that no other relay has it.
type Backup uint8

const (
	// NamesNot is for a file that this relay has replaced, or given up unfinished, and that no such backup lists.
	NamesNot Backup = iota
	// NamesEvents is for a named file whose events are all in the files that have replaced it.
	NamesEvents
	// NamesRecords is for a named file of kept records. No later file is sure to have its rows.
	NamesRecords
	// MayName is for a file that another history has written, whose backups this one knows nothing of.
	MayName
)

// File is what is known of one that the state does not list. The zero value is kept.
type File struct {
	// Expired is set if all its events are older than the window.
	Expired bool
	// Replaced is set once the relay is sure to read nothing from it.
	Replaced bool
	Backup   Backup
	// Redacted is set if it may hold what an operator has had redacted.
	Redacted bool
	// AwaitsWord is set for an object of the bucket while an erasure there waits for an operator's word.
	AwaitsWord bool
	// RoomWanted is set if its store is short of room for the feed.
	RoomWanted bool
}

// Verdict is what becomes of a file.
type Verdict uint8

const (
	Keep Verdict = iota
	// Search has the file written again without what is redacted, if it has any of that, and only then deleted.
	Search
	Delete
)

// Judge applies the rule. The feed takes the room of a replaced file, unless a backup is known to have records in that file alone.
func Judge(f File) Verdict {
	switch {
	case f.Expired:
		return Delete
	case !f.Replaced, f.AwaitsWord:
		return Keep
	case f.Backup == NamesNot:
		return Delete
	case f.RoomWanted && f.Backup != NamesRecords:
		return Delete
	case !f.Redacted:
		return Keep
	case f.Backup == NamesEvents: // the erasure leaves its other events in the files that have replaced it
		return Delete
	}
	return Search
}
