package wire

import "fmt"

// Window describes the segments in which the retention window is kept.
type Window struct {
	Rewritten     int64 `json:"rewritten"` // the events up to this seq are in segments
	Segments      int   `json:"segments"`
	Events        int64 `json:"events"`
	Bytes         int64 `json:"bytes"` // of one copy
	Archived      int   `json:"archived"`
	ArchivedBytes int64 `json:"archivedBytes"`
	// WaitingSeconds is the age of the oldest event that is in no segment yet.
	WaitingSeconds float64  `json:"waitingSeconds"`
	Problems       []string `json:"problems,omitempty"`
	Backups        Backups  `json:"backups,omitzero"`
	// AwaitsAdoption is set while the relay cannot know that no other needs its bucket.
	AwaitsAdoption bool `json:"awaitsAdoption,omitempty"`
	// Lost spans the events at which rewriting has stopped, because no store has them, or else those that the archive lacks.
	Lost Seqs `json:"lost,omitzero"`
	// LostDoubt says why some of those may yet be read. LostKeptFiles counts the missing files of kept records.
	LostDoubt     string `json:"lostDoubt,omitempty"`
	LostKeptFiles int    `json:"lostKeptFiles,omitempty"`
	// Surveying is set until the stores and the archive have said what they hold.
	Surveying bool `json:"surveying,omitempty"`
	// Missing counts the segments that the archive lacks. Events leaves theirs out.
	Missing       int   `json:"missing,omitempty"`
	MissingEvents int64 `json:"missingEvents,omitempty"`
	// ParkedUnavailable counts the extents with no copy on a live store that hold only parked commits, which their hosts can give again.
	ParkedUnavailable int `json:"parkedUnavailable,omitempty"`
	// UnknownFiles were written by another history, such as the one that a restore went back from. Every copy counts.
	UnknownFiles int   `json:"unknownFiles,omitempty"`
	UnknownBytes int64 `json:"unknownBytes,omitempty"`
	// ReplacedFiles are kept because a backup within the retention names them. Every copy counts.
	ReplacedFiles int   `json:"replacedFiles,omitempty"`
	ReplacedBytes int64 `json:"replacedBytes,omitempty"`
	// Redactions have been made, and so many of them Erased. Erasing says what the next waits for.
	Redactions uint64 `json:"redactions"`
	Erased     uint64 `json:"erased"`
	Erasing    string `json:"erasing,omitempty"`
	// Unerasable says what keeps the erasure from ending.
	Unerasable string `json:"unerasable,omitempty"`
}

// Seqs is those above After, up to Last.
type Seqs struct {
	After int64 `json:"after"`
	Last  int64 `json:"last"`
}

func (s Seqs) String() string { return fmt.Sprintf("seqs %d to %d", s.After+1, s.Last) }

const seqsLayout = "%d-%d"

// Name is the first and the last, as skip-lost takes them.
func (s Seqs) Name() string { return fmt.Sprintf(seqsLayout, s.After+1, s.Last) }

// ParseSeqs reverses Name.
func ParseSeqs(name string) (s Seqs, valid bool) {
	_, err := fmt.Sscanf(name, seqsLayout, &s.After, &s.Last)
	if s.After--; err != nil || s.Name() != name || s.After < 0 || s.Last <= s.After {
		return Seqs{}, false
	}
	return s, true
}

// LostRecords names the missing files of kept records to skip-lost.
const LostRecords = "records"

// GivenUp is all that a skip-lost has given up.
type GivenUp struct {
	Seqs
	Doubt     string `json:"doubt,omitempty"`
	KeptFiles int    `json:"keptFiles,omitempty"`
}

// FilesNotKept is the name in the gzip header of a backup that the relay could not note, so that it may delete the files which that lists.
const FilesNotKept = "files-not-kept"
