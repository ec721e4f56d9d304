package storage

import (
	"cmp"
	"errors"
	"math"
	"time"

	"github.com/RaduBerinde/btreemap"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// The state records which replaced files a backup names, for the rule of package deletion. A file that is listed now and was
// begun before the newest backup is in that backup, which also lasts the longest. So no earlier backup need be remembered.

// Backup is a moment of which a copy of the state lies elsewhere. It is zero once that is older than the retention.
type Backup struct {
	At         time.Duration // log time, and never 0
	LastExtent model.ExtentID
}

// Names takes a file that the state lists.
func (b Backup) Names(id model.ExtentID) bool { return id <= b.LastExtent }

// Backups are the copies of the state whose files must stay. They need Version8.
type Backups struct {
	Newest Backup `cbor:",omitzero"`
	// InBucket is the newest that the relay has begun to save itself. It is for a restore from the bucket alone, so the stores keep nothing for it.
	InBucket Backup `cbor:",omitzero"`
	// Saved is the newest of those that is whole.
	Saved model.SavedBackup `cbor:",omitzero"`
	// Start is the last that nothing vouched for, if the relay had a bucket. Its disk may be an image, whose original shares only the bucket.
	Start Backup `cbor:",omitzero"`
	// Unvouched is set from such a start until an operator says that no other relay needs the bucket.
	Unvouched bool `cbor:",omitempty"`
	// Apart is set once a redaction is applied meanwhile. That cannot be undone, so the rulings then stay out of
	// the bucket's branch 0, which an image's original would apply unasked.
	Apart bool `cbor:",omitempty"`
}

// ReplacedFile is one that the state no longer lists, and that a backup names.
type ReplacedFile struct {
	ID      model.ExtentID
	History uint64 `cbor:",omitempty"` // in the name of its object
	// Backup, InBucket and Start are the At of those that name it, or 0.
	Backup, InBucket, Start time.Duration `cbor:",omitempty"`
	// Last is the seq of its newest event, if it has any.
	Last model.Seq `cbor:",omitempty"`
	// Redactions are those that it is free of.
	Redactions uint64 `cbor:",omitempty"`
	// Kept is set for a file of kept records. OnStores is its size, unless it is in the bucket.
	Kept     bool   `cbor:",omitempty"`
	OnStores uint32 `cbor:",omitempty"`
	// Rewritten is set if an erasure has made it of one holder's copy of such a file, whose OnStores goes on counting for it.
	Rewritten bool `cbor:",omitempty"`
}

// Replaced is the backups and their replaced files as of one entry. The zero value has none.
type Replaced struct {
	Backups
	// KeptOnStores is the size of one copy of those that have kept records, and are on the stores.
	KeptOnStores int64
	// KeptReleased changes whenever the last backup of such a file, wherever it is, expires. It is this process's own count.
	KeptReleased uint64

	files *btreemap.BTreeMap[model.ExtentID, ReplacedFile]
}

// File gives the zero value for one that no backup names.
func (r *Replaced) File(id model.ExtentID) ReplacedFile {
	if r.files == nil {
		return ReplacedFile{}
	}
	_, file, _ := r.files.Get(id)
	return file
}

// replaced is what the machine changes.
type replaced struct {
	Replaced
	oldest    time.Duration // no file's backup is older, so that most ticks look at none
	published *btreemap.BTreeMap[model.ExtentID, ReplacedFile]
}

// Replaced returns what later entries leave as it is.
func (m *Machine) Replaced() Replaced {
	if m.replaced.published == nil {
		m.replaced.published = m.replaced.files.Clone()
	}
	now := m.replaced.Replaced
	now.files = m.replaced.published
	return now
}

func (m *Machine) loadReplaced() error {
	const degree = 32
	m.replaced = replaced{Replaced: Replaced{files: btreemap.New[model.ExtentID, ReplacedFile](degree, cmp.Compare)}}
	return errors.Join(
		m.DB.Get(ledger.BackupsRow.Key(), ledger.Into(&m.replaced.Backups)),
		ledger.EachRow(m.DB.Reader, ledger.Replaced.Key(), nil, func(_ []byte, file *ReplacedFile) bool {
			m.replaced.set(*file)
			return true
		}),
	)
}

func (f *ReplacedFile) isNamed() bool { return f.Backup != 0 || f.InBucket != 0 || f.Start != 0 }

func (f *ReplacedFile) room() int64 {
	if f.Backup == 0 {
		return 0
	}
	return int64(f.OnStores)
}

func (r *replaced) set(file ReplacedFile) {
	before := r.File(file.ID)
	r.KeptOnStores += file.room() - before.room()
	r.published = nil
	if !file.isNamed() {
		if before.Kept {
			r.KeptReleased++
		}
		r.files.Delete(file.ID)
		return
	}
	r.files.ReplaceOrInsert(file.ID, file)
	r.noteAge(file)
}

func (r *replaced) noteAge(file ReplacedFile) {
	for _, at := range []time.Duration{file.Backup, file.InBucket, file.Start} {
		r.oldest = min(r.oldest, cmp.Or(at, r.oldest))
	}
}

func (m *Machine) storeReplaced(file ReplacedFile) {
	m.replaced.set(file)
	key := ledger.Replaced.ByNumber(uint64(file.ID))
	if file.isNamed() {
		m.Write.Blind.Set(key, codec.Marshal(&file))
	} else {
		m.Write.Blind.Delete(key)
	}
}

func (m *Machine) changeBackups(change func(*Backups)) {
	backups := m.replaced.Backups
	change(&backups)
	if backups != m.replaced.Backups {
		m.replaced.Backups = backups
		m.Write.Blind.Set(ledger.BackupsRow.Key(), codec.Marshal(&backups))
	}
}

func (m *Machine) backupOfNow() Backup {
	return Backup{At: max(m.Totals.Now, 1), LastExtent: m.Totals.LastExtent}
}

// NoteNewRedaction takes one that the state did not have at its start.
func (m *Machine) NoteNewRedaction() {
	m.changeBackups(func(b *Backups) { b.Apart = b.Unvouched })
}

// vouch takes an operator's word that no other relay needs the bucket.
func (m *Machine) vouch() {
	m.changeBackups(func(b *Backups) { b.Start, b.Unvouched, b.Apart = Backup{}, false, false })
	m.forgetBackups(0, math.MaxInt64)
}

// noteReplaced comes with each file that leaves the lists before it has expired. One that never goes to the bucket is kept only for an operator's backup.
func (m *Machine) noteReplaced(file ReplacedFile, mayBeInBucket bool) {
	if m.replaced.Newest.Names(file.ID) {
		file.Backup = m.replaced.Newest.At
	}
	if mayBeInBucket && m.replaced.InBucket.Names(file.ID) {
		file.InBucket = m.replaced.InBucket.At
	}
	if mayBeInBucket && m.replaced.Start.Names(file.ID) {
		file.Start = m.replaced.Start.At
	}
	if file.isNamed() {
		m.storeReplaced(file)
	}
}

// reissueReplaced gives an id for what an erasure makes of a file of kept records.
func (m *Machine) reissueReplaced(file ReplacedFile) model.ExtentID {
	m.Totals.LastExtent++
	file.ID, file.OnStores, file.Rewritten = m.Totals.LastExtent, 0, true
	m.storeReplaced(file)
	return file.ID
}

// expireBackups forgets those that are older than the retention.
func (m *Machine) expireBackups(retention time.Duration) {
	cutoff := m.Totals.Now - retention
	m.changeBackups(func(b *Backups) {
		for _, backup := range []*Backup{&b.Newest, &b.InBucket, &b.Start} {
			if backup.At < cutoff {
				*backup = Backup{}
			}
		}
	})
	if m.replaced.oldest < cutoff {
		m.forgetBackups(cutoff, cutoff)
	}
}

// forgetBackups takes the backups and the starts that are older than two log times off every file.
func (m *Machine) forgetBackups(backupsBefore, startsBefore time.Duration) {
	m.replaced.oldest = math.MaxInt64
	for _, before := range m.replaced.files.Clone().Ascend(btreemap.Min[model.ExtentID](), btreemap.Max[model.ExtentID]()) {
		file := before
		if file.Backup < backupsBefore {
			file.Backup = 0
		}
		if file.InBucket < backupsBefore {
			file.InBucket = 0
		}
		if file.Start < startsBefore {
			file.Start = 0
		}
		if file != before {
			m.storeReplaced(file)
		} else {
			m.replaced.noteAge(file)
		}
	}
}
