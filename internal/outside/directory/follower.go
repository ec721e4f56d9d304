package directory

import (
	"context"
	"encoding/json"
	"hash/crc32"
	"maps"
	"time"

	"driftwood.example/driftwood/internal/outside/outbound"
)

const (
	leastPollGap = 20 * time.Millisecond
	// heartbeat is the time between round trips that no Sync asks for.
	heartbeat = time.Second
	// mostRetryGap is short because the relay is degraded until the directory is back.
	mostRetryGap = 500 * time.Millisecond
	// overlap is read again in a feed that pages by time, where an operation can
	// appear after one with a later time.
	overlap = time.Second
	// rewind is read again when the place is found by time. It covers the
	// difference between two clocks, and what a cache hides from lookups.
	rewind = time.Hour
)

// cursor is the stored form of a place. Seqs mean nothing at another directory.
type cursor struct {
	Directory uint32 `json:"directory"`
	place
}

func (c cursor) encode() string {
	text, _ := json.Marshal(c) // numbers always encode
	return string(text)
}

// Before returns a cursor that lies safely before a moment, at any directory.
func Before(moment time.Time) string {
	return cursor{place: place{Millis: moment.UnixMilli()}}.encode()
}

// follower is the one goroutine that reads the feed. It polls until a stream has
// caught up with the polls, and again whenever the stream fails.
type follower struct {
	*Client
	feed *Feed
	emit func(Update)

	at     place
	seekTo int64            // if not 0, at must first be found from this time
	recent map[string]int64 // times of the entries within overlap, by CID

	longestPage int
	lastPoll    time.Time
	pollTook    time.Duration
	pollGap     time.Duration
	failures    int
	retryAt     time.Time

	link     *link // nil if there is no stream
	redialAt time.Time
	redials  int
}

func newFollower(c *Client, feed *Feed, text string, emit func(Update)) *follower {
	f := &follower{Client: c, feed: feed, emit: emit, recent: map[string]int64{}, longestPage: leastPageLimit, pollGap: leastPollGap}
	var saved cursor
	switch {
	case text == "":
		f.seekTo = time.Now().Add(-rewind).UnixMilli()
	case text == FromStart:
	case json.Unmarshal([]byte(text), &saved) != nil:
		c.log.Warn("the directory's cursor is unreadable; reading its feed from the start", "cursor", text)
	case saved.Directory == f.directoryID():
		f.at = saved.place
	default:
		f.seekTo = saved.Millis - rewind.Milliseconds()
	}
	return f
}

func (f *follower) directoryID() uint32 { return crc32.ChecksumIEEE([]byte(f.url)) }

func (f *follower) run(ctx context.Context) {
	defer f.trusted.CloseIdle()
	timer := time.NewTimer(0)
	for {
		var arrivals <-chan arrival
		if f.link != nil {
			arrivals = f.link.arrivals
		}
		select {
		case <-ctx.Done():
			return
		case first := <-arrivals:
			f.receive(first)
		case <-f.feed.wake:
		case <-timer.C:
		}
		if f.link != nil && f.link.checked && f.link.seq >= f.at.Seq {
			timer.Reset(f.ping())
		} else {
			timer.Reset(f.pollIfDue(ctx))
		}
	}
}

// pollIfDue returns how long to wait before it is called again.
func (f *follower) pollIfDue(ctx context.Context) time.Duration {
	ticket, waiting := f.feed.tickets()
	opened := f.link != nil && f.link.socket != nil
	gap := heartbeat
	if waiting || f.failures > 0 || (opened && !f.link.checked) {
		gap = f.pollGap
	}
	if wait := max(gap-time.Since(f.lastPoll), time.Until(f.retryAt)); wait > 0 {
		return wait
	}
	f.lastPoll = time.Now()
	err := f.findPlace(ctx)
	if err == nil {
		err = f.catchUp(ctx)
	}
	switch {
	case ctx.Err() != nil:
	case err != nil:
		f.failed(err)
	default:
		f.succeeded(ticket)
		if opened {
			f.link.checked = true
		} else if f.link == nil && !f.at.byTime() && time.Now().After(f.redialAt) {
			f.link = f.dial(ctx, f.at)
		}
	}
	return 0
}

func (f *follower) failed(err error) {
	if f.failures++; f.failures == 1 {
		f.log.Warn("cannot read the directory's changes", "error", err)
	}
	f.feed.setProblem(err.Error())
	asked := outbound.RetryAfter(err)
	if asked > 0 {
		f.pollGap = min(2*f.pollGap, heartbeat)
	}
	f.retryAt = time.Now().Add(max(asked, min(time.Duration(f.failures)*leastPollGap, mostRetryGap)))
}

func (f *follower) succeeded(ticket uint64) {
	if f.failures > 0 {
		f.log.Info("reading the directory's changes again")
	}
	f.failures, f.pollGap = 0, max(leastPollGap, f.pollGap-f.pollGap/100)
	f.feed.hear()
	f.feed.setProblem("")
	f.feed.serve(ticket)
}

func (f *follower) findPlace(ctx context.Context) error {
	if f.seekTo == 0 {
		return nil
	}
	at, err := f.seek(ctx, f.seekTo)
	if err != nil {
		return err
	}
	f.at, f.seekTo = at, 0
	f.publish(nil)
	return nil
}

// catchUp polls until the directory has no more.
func (f *follower) catchUp(ctx context.Context) error {
	after, parallel := f.at, 1
	if after.byTime() {
		after = after.plus(-overlap.Milliseconds())
	}
	for {
		began := time.Now()
		pages, err := f.pages(ctx, after, parallel)
		f.pollTook = time.Since(began)
		for _, page := range pages {
			f.apply(page)
		}
		if err != nil {
			return err
		}
		// Directories end pages at different lengths, so only a page shorter than
		// another is surely the last.
		last := pages[len(pages)-1]
		if len(last) < f.longestPage {
			return nil
		}
		f.longestPage = max(f.longestPage, len(last))
		end := last[len(last)-1].place()
		// The rest of a page's last millisecond may be on the next page.
		if end.byTime() && end.Millis-1 > after.Millis {
			end = end.plus(-1)
		}
		if after, parallel = end, 1; len(last) == pageSize && !end.byTime() {
			parallel = parallelPages
			f.feed.setProblem("catching up, now at operation " + end.String())
		}
	}
}

// apply emits the entries that are new.
func (f *follower) apply(entries []entry) {
	var changes []Change
	for _, e := range entries {
		_, seen := f.recent[e.cid]
		switch {
		case e.seq > f.at.Seq:
			f.at = e.place()
		case e.seq == 0 && !seen:
			f.at = place{Millis: max(f.at.Millis, e.millis)}
			f.recent[e.cid] = e.millis
		default:
			continue
		}
		if !e.nullified {
			changes = append(changes, e.Change)
		}
	}
	maps.DeleteFunc(f.recent, func(_ string, millis int64) bool { return millis < f.at.Millis-overlap.Milliseconds() })
	if len(changes) > 0 {
		f.publish(changes)
	}
}

func (f *follower) publish(changes []Change) {
	f.feed.hear()
	f.emit(Update{Changes: changes, Cursor: cursor{f.directoryID(), f.at}.encode()})
}
