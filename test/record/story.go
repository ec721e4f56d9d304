package record

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// Story tells all that the record has of an account, by time.
func (r *Record) Story(did string) string {
	type line struct {
		at   Time
		text string
	}
	var lines []line
	tell := func(at Time, format string, args ...any) {
		lines = append(lines, line{at, fmt.Sprintf("%9.3f ", at.Seconds()) + fmt.Sprintf(format, args...)})
	}
	a := r.Accounts[did]
	for _, c := range a.Changes {
		tell(c.At, "the directory changes, moved: %t", c.Moved)
	}
	for _, w := range a.Writes {
		tell(w.At, "host %d: #%s %s%s%s at %d, %s", w.Host, w.Kind, w.Rev, w.Handle, w.Status, w.Seq, w.Fate)
	}
	for _, t := range a.Takedowns {
		tell(t.Impose.From, "a takedown")
		tell(t.Lift.From, "the takedown is lifted")
	}
	for _, restore := range r.Restores {
		tell(restore.At, "a restore to seq %d", restore.Seq)
	}
	for _, e := range r.Feed {
		if e.DID == did {
			tell(e.At, "    the feed: #%s %s%s%s at %d", e.Kind, e.Rev, e.Handle, e.Status, e.Seq)
		}
	}
	slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })
	var story strings.Builder
	for _, l := range lines {
		fmt.Fprintln(&story, l.text)
	}
	for _, s := range r.Streams {
		for _, row := range s.Rows {
			if row.DID == did && s.Form != Version1 {
				fmt.Fprintf(&story, "%s, history %d: %s %s %s %s%s%s\n", s.Name, s.History, row.Kind, row.Rev, row.Action, row.Path, row.Handle, row.Status)
			}
		}
	}
	return story.String()
}
