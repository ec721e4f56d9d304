package plan

import (
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// earlyBackup is the longest wait for the first backup, and for the one after an erasure. An older one restores more slowly.
const earlyBackup = 10 * time.Minute

// Backups describes those in the bucket.
func Backups(s *state.Summary, every time.Duration, now time.Time) control.BackupStatus {
	saved := s.Replaced.Saved
	switch {
	case every == 0 || s.Archive == 0:
		return control.BackupStatus{}
	case saved.Micros == 0:
		return control.BackupStatus{Every: every, Age: s.Now}
	}
	return control.BackupStatus{Every: every, Age: now.Sub(time.UnixMicro(saved.Micros)).Abs(), Bytes: saved.Bytes}
}

// BackupDue is false while another relay may have the bucket, since a restore would take this one's backup for that one's.
func BackupDue(s *state.Summary, every time.Duration, now time.Time) bool {
	status, saved := Backups(s, every, now), s.Replaced.Saved
	switch {
	case status.Every == 0 || s.Contest != (model.Contest{}) || s.Replaced.Apart:
		return false
	case saved.Micros == 0 || saved.Erased < s.Bounds.Redactions.Erased:
		return status.Age >= min(every, earlyBackup)
	}
	return status.Age >= every
}
