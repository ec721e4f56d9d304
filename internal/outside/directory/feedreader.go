package directory

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/system/wait"
)

const (
	// heartbeat is the time between round trips that nobody asks for. Within a limit it doubles with each, up to idleGap.
	heartbeat, idleGap = time.Second, 100 * time.Second
	// maxBacklog is how many accounts' changes are gathered before they are emitted.
	maxBacklog = 250_000
)

// feedReader is the one goroutine that decides what to ask of the feed. Requests run
// beside it and come back as events.
type feedReader struct {
	client *Client
	feed   *Feed
	emit   func(Update)
	report func(Status)
	events chan func(now time.Time)

	sources []*source
	source  *source // the one in use
	// newest is the latest time on an emitted entry. A source that has nothing so late is trailing.
	newest  int64
	backlog map[string]entry // by DID
	// overruled has entries that only date a visit, until the one that overrules each has come.
	overruled        map[string]entry
	taken            int
	wentBack         bool  // and no update has said so
	found            int64 // the time of the operation at which the place was last found
	status, reported Status

	poll  poll
	early *rate.Limiter // of polls that a late event brings forward
}

func newFeedReader(c *Client, feed *Feed, saved cursor, emit func(Update), report func(Status)) *feedReader {
	f := &feedReader{client: c, feed: feed, emit: emit, report: report, events: make(chan func(time.Time), pageSize), backlog: map[string]entry{}, overruled: map[string]entry{}}
	f.early = rate.NewLimiter(rate.Every(earlyEvery), earlyBurst)
	if saved.Directory != 0 { // whichever gave it, no other may be followed before it is as far
		f.newest = saved.Millis
	}
	for _, x := range c.exporters {
		s := &source{exporter: x}
		x.following.Store(false) // other leaders may have read further since
		s.resume(cursor{}, 0)
		if x.id == saved.Directory {
			s.resume(saved, saved.Millis)
			x.inherit(saved.Rested)
			s.room.Inherit(time.UnixMilli(saved.Wary), time.Now())
			f.source, f.status.Proven = s, saved.position != position{}
		} else if saved.Millis != 0 {
			s.seekTo = saved.Millis - rewind.Milliseconds()
		}
		// A poll that begins at it shows it anyway. A cursor that no directory gave, or that is at its floor, is at no operation.
		if (s.at.Seq == 0 || s.at != saved.position) && saved.Directory != 0 && saved.Millis > saved.Floor {
			s.owed = saved.Millis
		}
		f.sources = append(f.sources, s)
	}
	f.source, f.reported = cmp.Or(f.source, f.sources[0]), f.status
	return f
}

func (f *feedReader) run(ctx context.Context) {
	defer f.client.trusted.CloseIdle()
	timer := time.NewTimer(0)
	for {
		select {
		case <-ctx.Done():
			return
		case event := <-f.events:
			event(time.Now())
			for range len(f.events) {
				(<-f.events)(time.Now())
			}
		case <-f.feed.wake:
		case <-timer.C:
		}
		f.tell()
		timer.Reset(f.tendPolls(ctx, time.Now()))
		f.tell()
	}
}

// send has the feedReader's goroutine run an event, unless ctx has ended by then.
func (f *feedReader) send(ctx context.Context, event func(now time.Time)) {
	wait.Send(ctx, f.events, func(now time.Time) {
		if ctx.Err() == nil {
			event(now)
		}
	})
}

func (f *feedReader) tell() {
	status := f.status
	status.Paced, status.Wary = f.source.limited() && !status.Absent, f.source.room.Wary(time.Now())
	if status != f.reported {
		f.reported = status
		f.report(status)
	}
}

// cover ends a round trip. What it brought goes first.
func (f *feedReader) cover(began time.Time) {
	f.flush()
	f.feed.served(began)
	if at := f.source.at; at != (position{}) {
		f.source.followed.Store(&at)
		f.source.following.Store(true)
	}
	if f.status.Problem != "" && f.source.failures == 0 {
		f.client.log.Info("reading the directory's changes again", "url", f.source.url)
		f.status.Problem, f.status.Spared = "", false
	}
	f.status.Unanswered, f.status.CatchingUp = time.Time{}, false
	if began.After(f.status.Covered) {
		f.status.Covered = began
	}
}

// take adds an entry to the backlog, if it is new.
func (f *feedReader) take(e entry) (isNew bool) {
	if !f.source.advance(&e) {
		return false
	}
	f.taken++
	e.order, e.Since = f.taken, e.millis
	if earlier, overruled := f.overruled[e.DID]; overruled {
		e.follow(&earlier)
	} else if earlier, several := f.backlog[e.DID]; several {
		e.follow(&earlier)
	}
	switch delete(f.overruled, e.DID); {
	case !e.nullified:
		f.backlog[e.DID] = e
	case len(f.overruled) < maxBacklog:
		f.overruled[e.DID] = e
	}
	if len(f.backlog) >= maxBacklog && !f.trailing() {
		f.flush()
	}
	return true
}

// follow makes an entry stand for an earlier one of its account too.
func (e *entry) follow(earlier *entry) {
	e.Several, e.WasAway, e.First = true, earlier.WasAway, earlier.First
	if e.Identity.Host == earlier.Identity.Host {
		e.Since = earlier.Since
	} else {
		e.WasAway = true
		e.First.Leave(earlier.Identity, earlier.Since, e.millis)
	}
}

func (f *feedReader) trailing() bool { return f.source.newest < f.newest }

// flush emits the backlog.
func (f *feedReader) flush() {
	s := f.source
	if s.at == s.settled.position && !s.unsaved && len(f.backlog) == 0 {
		return
	}
	// A wait for the log is no silence of the directory's.
	f.reported.Unanswered = time.Time{}
	f.report(f.reported)
	began := time.Now()

	if f.wentBack {
		f.wentBack = false
		f.emit(Update{WentBack: true, Kept: time.UnixMilli(f.found)})
	}
	entries := slices.SortedFunc(maps.Values(f.backlog), func(a, b entry) int { return a.order - b.order })
	for ; len(entries) > pageSize; entries = entries[pageSize:] {
		f.emit(Update{Changes: changesOf(entries[:pageSize])})
	}
	s.forget()
	next := s.cursor()
	next.Rested = s.rested()
	if s.room.Wary(began) {
		next.Wary = s.room.WaryUntil().UnixMilli()
	}
	f.emit(Update{Changes: changesOf(entries), Cursor: next.encode()})

	s.settledNewest = s.newest
	s.settled, s.unsaved, f.newest, f.backlog, f.status.Proven = s.cursor(), false, s.newest, map[string]entry{}, true
	if !f.status.Unanswered.IsZero() {
		f.status.Unanswered = f.status.Unanswered.Add(time.Since(began))
	}
}

func changesOf(entries []entry) (changes []Change) {
	for _, e := range entries {
		changes = append(changes, e.Change)
	}
	return changes
}

// use turns to another source. What the last one brought and was not emitted may be out of date, and is dropped.
func (f *feedReader) use(next *source) {
	f.source.following.Store(false)
	f.poll.cancel()
	if stop := f.source.witness.stop; stop != nil {
		stop()
	}
	f.source.resume(f.source.settled, f.newest)
	f.source.prepareAt = time.Now().Add(preferGap)
	clear(f.backlog)
	if next.emitted.Millis < f.newest {
		next.emitted = position{Millis: f.newest}
	}
	if next.at == (position{}) && f.newest != 0 {
		next.seekTo = f.newest - rewind.Milliseconds()
	}
	if next.newest < f.newest && !f.wentBack {
		next.owed = f.newest
	}
	f.source, f.poll = next, poll{}
}
