package record

import (
	"fmt"
	"slices"
	"time"
)

const (
	// These are from docs/public-relay.md.
	overdraft      = 8 * time.Second
	revocationTime = time.Second
)

func (j *judge) checkReaders() {
	j.first = map[int64]Frame{}
	highest := make([]int64, len(j.histories))
	for _, r := range j.Readers {
		for _, c := range r.Connections {
			for _, f := range c.Frames {
				first, known := j.first[f.Seq]
				if known && first.Hash != f.Hash {
					j.find(SameReplay, "", "%s got other bytes at seq %d from %s", r.Name, f.Seq, c.URL)
				} else if !known || f.At < first.At {
					j.first[f.Seq] = f
				}
				if !c.Follower {
					highest[c.History] = max(highest[c.History], f.Seq)
				}
			}
		}
	}
	for i, h := range j.histories {
		for k := 1; k < len(h); k++ {
			if h[k].Seq <= h[k-1].Seq {
				j.find(SeqsRise, "", "%v follows %v", h[k], h[k-1])
			}
		}
		if i > 0 {
			if later := h.after(j.Restores[i-1].Seq); len(later) > 0 && later[0].Seq <= highest[i-1] {
				j.find(SeqsRise, "", "%v follows a restore, before which a reader had seq %d", later[0], highest[i-1])
			}
		}
	}
	for _, r := range j.Readers {
		j.checkReader(r)
	}
}

func (j *judge) checkReader(r Reader) {
	var reached int64
	for _, c := range r.Connections {
		c.Cursor = min(c.Cursor, reached) // from a cursor that a quota named, it must get what follows its last event
		if reached = c.Cursor; len(c.Frames) > 0 {
			reached = c.Frames[len(c.Frames)-1].Seq
		}
		if err := j.follows(c, c.History); err != nil && !j.followsAsAFollowerMay(c) {
			j.find(NoSkip, "", "%s at %s from %v: %v", r.Name, c.URL, c.Opened, err)
		}
		if _, kept := j.resume(c.History, reached); kept && (c.Error == "OutdatedCursor" || c.Error == "FutureCursor") {
			j.find(KeptCursor, "", "%s got %s for seq %d from %s at %v", r.Name, c.Error, reached, c.URL, c.Opened)
		}
		j.checkQuota(r, c)
		j.Counts["frames compared"] += len(c.Frames)
		if c.Follower {
			j.Counts["frames from a follower"] += len(c.Frames)
		}
		if c.Error != "" {
			j.Counts["ended by "+c.Error]++
		}
	}
	if rest, kept := j.resume(len(j.Restores), reached); r.Revoked == 0 && (len(rest) > 0 || !kept) {
		j.find(ReadersEnd, "", "%s is at seq %d, and lacks %d events", r.Name, reached, len(rest))
	}
}

// resume returns a history's events after a cursor, and whether it has kept that: the cursor is 0, an event's seq or a backup's.
func (j *judge) resume(history int, cursor int64) (rest []Event, kept bool) {
	h := j.histories[history]
	rest = h.after(cursor)
	isBackups := slices.ContainsFunc(j.Restores, func(r Restore) bool { return r.Seq == cursor })
	return rest, cursor == 0 || isBackups || len(rest) < len(h) && h[len(h)-len(rest)-1].Seq == cursor
}

// follows checks that a connection had exactly the events after its cursor. A history that a restore ended may have had more than the Feed shows.
func (j *judge) follows(c Connection, history int) error {
	want, kept := j.resume(history, c.Cursor)
	undone := history < len(j.Restores)
	for i, f := range c.Frames {
		switch {
		case i == len(want) && undone && c.Frames[len(c.Frames)-1].Seq < j.firstSeqOf(history+1):
			return nil
		case !kept:
			return fmt.Errorf("it was served after seq %d, which the feed does not have", c.Cursor)
		case i == len(want):
			return fmt.Errorf("it got seq %d, beyond the feed's end", f.Seq)
		case f.Seq != want[i].Seq:
			return fmt.Errorf("it got seq %d in place of %d", f.Seq, want[i].Seq)
		}
	}
	return nil
}

func (j *judge) firstSeqOf(history int) int64 {
	if later := j.histories[history].after(j.Restores[history-1].Seq); len(later) > 0 {
		return later[0].Seq
	}
	return 1 << 62
}

// followsAsAFollowerMay allows for one that has yet to hear of a restore.
func (j *judge) followsAsAFollowerMay(c Connection) bool {
	return c.Follower && c.History > 0 && c.Opened < j.Restores[c.History-1].At+5*time.Minute && j.follows(c, c.History-1) == nil
}

func (j *judge) checkQuota(r Reader, c Connection) {
	var bytes int64 // before the frame, since one may overdraw
	for _, f := range c.Frames {
		if r.Revoked > 0 && j.first[f.Seq].At > r.Revoked+revocationTime {
			j.find(Quota, "", "%s got seq %d from %s at %v, with a key that was revoked at %v", r.Name, f.Seq, c.URL, f.At, r.Revoked)
			return
		}
		if r.Rate > 0 && f.At < r.RateLifted {
			if float64(bytes) > float64(r.Rate)*(f.At-c.Opened+overdraft).Seconds() {
				j.find(Quota, "", "%s got %d bytes from %s in %v, at a rate of %d", r.Name, bytes, c.URL, f.At-c.Opened, r.Rate)
				return
			}
			j.Counts["frames within a rate"]++
		}
		bytes += int64(f.Size)
	}
}
