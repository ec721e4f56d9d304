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
	if restored || s.Clocks.Micros != 0 && time.Since(time.UnixMicro(s.Clocks.Micros)).Abs() > longestPause {
		return false
	}
	ctx, cancel := context.WithTimeout(l.Ctx, archivePatience)
	defer cancel()
	newest, err := l.newestArchived(ctx)
	if err != nil && l.mayHaveArchive(s) {
		l.Log.Warn("going on after a restart, though the archive cannot be read", "problem", err)
		l.archiveUnread = true
		return true
	}
	return !newest.After(ownHistory(s))
}

// outdateCopies begins a history with no jump. The archive then shows a disk that was copied during the stop to be old.
// Its seq is above the ids of all files so far, and below that of any jump that was made meanwhile.
func (l *Leader) outdateCopies() error {
	s := l.State.Summary()
	if !l.paused {
		return nil
	}
	_, err := l.Commit(l.Ctx, &state.Command{History: DrawHistory(max(s.History.Seq, s.Head, model.Seq(s.LastExtent)) + 1)})
	return err
}

// WatchArchive follows Resume, and returns at once unless that went on without the archive. It reports whether
// that, once it answers, names a later history. The term must then begin again, and will wait for an operator.
func (l *Leader) WatchArchive() (superseded bool) {
	for l.archiveUnread && wait.Sleep(l.Ctx, archiveRetry) {
		newest, err := l.newestArchived(l.Ctx)
		if err != nil {
			continue
		}
		if newest.After(ownHistory(l.State.Summary())) {
			return true
		}
		l.Raft.Settle()
		break
	}
	return false
}
