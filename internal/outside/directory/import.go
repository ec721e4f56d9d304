package directory

import (
	"context"
	"encoding/json"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"driftwood.example/driftwood/internal/cluster/model"
)

// So many pages are fetched and parsed at once from a server that sets no limit.
const pagesPerCore, mostPages = 2, 32

// Import reads the whole feed, or what follows an earlier Import's cursor, with the requests that
// following it leaves spare. It returns nil at the feed's end, or at the feedReader's place. After an error, call it again.
func (c *Client) Import(ctx context.Context, text string, emit func(Update) error) (err error) {
	saved := decodeImportCursor(text)
	if x := c.exporterOf(saved.cursor); x != nil {
		return (&importer{x, saved.position, saved.Partial, emit}).run(ctx)
	}
	for _, x := range c.exporters {
		if err = (&importer{exporter: x, emit: emit}).run(ctx); !isAbsent(err) {
			break
		}
	}
	return err
}

// ImportProgress gives the date of the last operation that an import has read, and about how many are left. Each is zero if unknown.
func (c *Client) ImportProgress(text string) (through time.Time, left int64) {
	saved := decodeCursor(text)
	x := c.exporterOf(saved)
	if x == nil || saved.Millis == 0 {
		return time.Time{}, 0
	}
	if followed := x.followed.Load(); followed != nil && saved.Seq != 0 {
		left = max(followed.Seq-saved.Seq, 0)
	}
	return time.UnixMilli(saved.Millis), left
}

// exporterOf is nil for the cursor of another directory.
func (c *Client) exporterOf(saved cursor) *exporter {
	if i := slices.IndexFunc(c.exporters, func(x *exporter) bool { return x.id == saved.Directory }); i >= 0 {
		return c.exporters[i]
	}
	return nil
}

type importCursor struct {
	cursor
	// Partial says that the import began at a Mark, and so lacks the earlier operations of the accounts that it meets.
	Partial bool `json:"partial,omitempty"`
}

func (c importCursor) encode() string {
	text, _ := json.Marshal(c) // numbers always encode
	return string(text)
}

func decodeImportCursor(text string) (c importCursor) {
	if json.Unmarshal([]byte(text), &c) != nil {
		return importCursor{}
	}
	return c
}

// importer is one call of Import at one server.
type importer struct {
	*exporter
	after   position
	partial bool
	emit    func(Update) error
}

// fetched is the answer to a request for a page.
type fetched struct {
	page []entry
	err  error
}

// run asks ahead where it may. A full page spans at least pageSize seqs, so full pages that begin so far apart
// leave nothing out, though they may overlap.
func (m *importer) run(ctx context.Context) error {
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var ahead []chan fetched
	replays := rate.Sometimes{Every: pagesBetweenReplays}
	for unasked, parallel := m.after, 1; ; {
		for ; len(ahead) < parallel; unasked = unasked.plus(pageSize) {
			from, answer := unasked, make(chan fetched, 1)
			ahead = append(ahead, answer)
			requests.Go(func() {
				page, err := m.spareReader(ctx)(from, pageSize)
				answer <- fetched{page, err}
			})
		}
		got := <-ahead[0]
		ahead = ahead[1:]
		if got.err != nil {
			return got.err
		}
		more, err := m.take(got.page)
		if more && err == nil && m.limited() && len(got.page) >= leastPageLimit && !m.after.byTime() {
			replays.Do(func() { more, err = m.replay(ctx) })
		}
		if err != nil || !more {
			return err
		}
		if len(got.page) < pageSize || m.after.byTime() || m.limited() {
			ahead, unasked, parallel = nil, m.after, 1
		} else {
			unasked.Seq, parallel = max(unasked.Seq, m.after.Seq), min(pagesPerCore*runtime.GOMAXPROCS(0), mostPages)
		}
	}
}

// take emits the page that follows the importer's place, and reports whether another is needed.
func (m *importer) take(page []entry) (more bool, err error) {
	next, more := placeAfter(m.after, page)
	if cut := cutBy(page); cut != nil && !more { // it has only what an earlier page had, and so shows no end
		return false, fmt.Errorf("read /export after %s: %w", m.after, cut)
	}
	if m.following.Load() && next.minus(*m.followed.Load()) >= 0 { // a busy feed has no empty page
		more = false
	}
	update := Update{Changes: importedChanges(page, m.tracedAfter())}
	if more {
		update.Cursor = importCursor{cursor{Directory: m.id, position: next}, m.partial}.encode()
	}
	m.after = next
	return more, m.emit(update)
}

// tracedAfter is the Unix milliseconds after which an operation may hide a past. A host's replay may reach behind a recent one.
func (m *importer) tracedAfter() int64 {
	if m.partial {
		return 0
	}
	return time.Now().Add(-model.ReplayWindow).UnixMilli()
}

// importedChanges marks the accounts whose audit log must be read at their first event, since an import keeps no dates:
// it shows them as having left their host and come back. Those are the ones with an overruled operation, or with one after a time.
func importedChanges(page []entry, tracedAfter int64) (changes []Change) {
	for _, e := range page {
		switch away := (Change{DID: e.DID, Identity: model.Unusable}); {
		case e.nullified:
			changes = append(changes, away)
		case e.Amended > tracedAfter:
			changes = append(changes, e.Change, away, e.Change)
		default:
			changes = append(changes, e.Change)
		}
	}
	return changes
}
