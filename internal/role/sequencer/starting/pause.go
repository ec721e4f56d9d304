package starting

import (
	"context"
	"time"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/system/wait"
)

// Memos prove that the voters' disks are current, but not that nobody has restored the relay elsewhere while they were stopped.
// A pause does not prove that either. So after a short stop the relay goes on as after a pause, unless the archive shows such a restore.

const (
	// longestPause is less than it takes to give a relay up and restore it. After a longer stop, a start waits and jumps as after a reboot.
	longestPause = 10 * time.Minute
	// archivePatience is how long a silent archive holds up a start after a shorter one.
	archivePatience = 2 * time.Second
)

// wasPaused reports whether a start that only memos vouch for may go on.
func (l *Leader) wasPaused() bool {
	s := l.State.Summary()
	restored := len(s.View.Nodes) == 0
	if restored || s.Clocks.Micros != 0 && l.RoughTime().Sub(time.UnixMicro(s.Clocks.Micros)).Abs() > longestPause {
		return false
	}
	ctx, cancel := context.WithTimeout(l.Ctx, archivePatience)
	defer cancel()
	newest, err := l.newestArchived(ctx)
	if err != nil && l.mayHaveArchive(s) {
		l.Log.Warn("going on after a restart, though the archive cannot be read", "problem", err)
		l.archiveUnread.Store(true)
		return true
	}
	return !supersedes(newest, s)
}

// supersedes reports a later history beside which this state has not run. One that it has, such as a rehearsal's, did not stop it then.
func supersedes(newest model.History, s *state.Summary) bool {
	return newest.After(ownHistory(s)) && newest.Seq > s.Contest.Rival
}

// ArchiveUnread reports a start that has gone on without a look at the archive. No rival may be recorded before WatchArchive has judged it.
func (l *Leader) ArchiveUnread() bool { return l.archiveUnread.Load() }

// settle ends a start, once the archive has been seen. After a pause it begins a history with no jump, so that the archive shows a disk
// that was copied during the stop to be old. Its seq is above the ids of all files so far, and below that of any jump that was made
// meanwhile. But it may pass that of a rival's adoption, which it would then hide.
func (l *Leader) settle() error {
	if s := l.State.Summary(); l.paused {
		if _, err := l.Commit(l.Ctx, &state.Command{History: DrawHistory(max(s.History.Seq, s.Head, model.Seq(s.LastExtent)) + 1)}); err != nil {
			return err
		}
	}
	l.Raft.Settle()
	return nil
}

// WatchArchive follows Resume, and returns at once unless that went on without the archive. It reports whether
// that, once it answers, names a later history. The term must then begin again, and will wait for an operator.
func (l *Leader) WatchArchive() (superseded bool) {
	for l.ArchiveUnread() && wait.Sleep(l.Ctx, archiveRetry) {
		newest, err := l.newestArchived(l.Ctx)
		if err != nil {
			continue
		}
		if supersedes(newest, l.State.Summary()) {
			return true
		}
		l.archiveUnread.Store(l.settle() != nil)
	}
	return false
}
