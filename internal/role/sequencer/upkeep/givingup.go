package upkeep

import (
	"context"
	"fmt"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// lostFiles is both what the status shows and what GiveUp gives up, so that the two cannot differ.
type lostFiles struct {
	control.Loss
	stopped              model.SeqRange // without what the missing segments cover of its start
	missing, keptObjects []model.Segment
	keptFiles            []model.ExtentID
}

// lostFiles needs mu.
func (l *Leader) lostFiles() lostFiles {
	stopped, short := l.stoppedAt(), l.shortfall()
	lost := lostFiles{stopped: stopped.SeqRange, keptObjects: short.kept, keptFiles: l.missedKept.awaited(l.Now())}
	lost.SeqRange, lost.KeptFiles = stopped.SeqRange, len(lost.keptObjects)+len(lost.keptFiles)
	switch span := short.span(); {
	case span.Last == 0:
	case stopped.Last == 0:
		lost.SeqRange, lost.missing = span, short.segments
	case span.After <= stopped.Last && stopped.After <= span.Last:
		lost.SeqRange, lost.missing = model.SeqRange{After: min(span.After, stopped.After), Last: max(span.Last, stopped.Last)}, short.segments
	}
	for _, s := range lost.missing {
		if s.After <= lost.stopped.After && lost.stopped.After < s.Last {
			lost.stopped.After = s.Last
		}
	}
	lost.Doubt = l.doubt(&lost, stopped.listed)
	return lost
}

// doubt is "" for what a restore is bound to lack: the events of lost stores, and those that have expired since the backup.
func (l *Leader) doubt(lost *lostFiles, listed bool) string {
	for s := range l.State.SegmentsAbove(lost.stopped.After) {
		if s.After >= lost.stopped.Last {
			break
		} else if s.Archived && !l.orphans.unlisted(s.ID) {
			return "the bucket still lists some, and fails to give them whole"
		}
	}
	isRetained := func(s model.Segment) bool { return l.Now().Sub(time.UnixMicro(s.LastMicros)) < l.Retention() }
	switch {
	case listed:
		return "the files of some are still there, and are damaged or cannot be read"
	case slices.ContainsFunc(lost.missing, isRetained):
		return "the bucket lacks some that have not expired, as an unfinished copy of it would"
	}
	return ""
}

// within leaves out what an operator has not agreed to.
func (lost lostFiles) within(consent *control.Consent) (lostFiles, error) {
	switch named := consent.Events; {
	case consent.OnlyKept && lost.KeptFiles == 0:
		return lost, fmt.Errorf("%w: no file of kept records counts as lost", control.ErrUnsafe)
	case consent.OnlyKept:
		return lostFiles{Loss: control.Loss{KeptFiles: lost.KeptFiles}, keptObjects: lost.keptObjects, keptFiles: lost.keptFiles}, nil
	case consent.BeyondDoubt && lost.Doubt != "":
		return lost, fmt.Errorf("%w: %s", control.ErrUnsafe, lost.Doubt)
	case named.Last == 0:
		return lost, nil
	case lost.Last > 0 && !named.Includes(lost.SeqRange):
		return lost, fmt.Errorf("%w: the lost events are now among seqs %d to %d: see driftwood cluster status", control.ErrUnsafe, lost.After+1, lost.Last)
	}
	lost.KeptFiles, lost.keptObjects, lost.keptFiles = 0, nil, nil
	return lost, nil
}

// GiveUp answers control.GiveUp.
func (l *Leader) GiveUp(_ context.Context, consent *control.Consent) (*control.Loss, error) {
	l.mu.Lock()
	shown := l.lostFiles()
	l.mu.Unlock()
	lost, err := shown.within(consent)
	if err != nil {
		return nil, err
	} else if lost.Last == 0 && lost.KeptFiles == 0 {
		return nil, whyNoneIsLost(l.State.Summary())
	}
	if err := l.forgo(slices.Concat(lost.missing, lost.keptObjects)); err != nil {
		return nil, err
	}
	if err := l.giveUpKept(lost.keptFiles); err != nil {
		return nil, err
	}
	if lost.stopped.After < lost.stopped.Last {
		_, err = l.Commit(&state.Command{Segment: &state.SegmentChange{GiveUp: &lost.stopped}})
	}
	return &lost.Loss, err
}

func whyNoneIsLost(summary *state.Summary) error {
	if absent := absentStores(summary); len(absent) > 0 {
		return fmt.Errorf("%w: no event counts as lost while the store %s has yet to return since the restore: %s", control.ErrUnsafe, absent[0].Addr, absent[0].Advice())
	}
	return fmt.Errorf("%w: no store reports events that are lost from every store; if one that has them is down for good, run cluster drain on it first", control.ErrUnsafe)
}
