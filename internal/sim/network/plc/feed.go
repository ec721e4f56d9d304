package plc

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"sort"
	"strconv"
	"sync"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/sim/network/socket"
)

const (
	maxPage = 1000
	// linesPerWorker spreads a page's public keys over several cores.
	linesPerWorker = 125
)

// genesisTime is the createdAt of the first operation. Each later account's is a millisecond on.
var genesisTime = time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)

// published returns the changes that a poll shows, and those that a stream does.
func (d *Directory) published() (polled, streamed []change) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.changes, d.changes[:d.streamed]
}

// page returns up to count entries after a seq, and the seq of the last one looked at.
func (d *Directory) page(changes []change, after uint64, count int) (lines [][]byte, last uint64) {
	type entry struct {
		change
		seq uint64
		to  int
	}
	var entries []entry
	for last = after; len(entries) < count && last < d.accounts+uint64(len(changes)); last++ {
		if last >= d.accounts {
			entries = append(entries, entry{changes[last-d.accounts], last + 1, len(entries)})
		} else if first, ok := d.first(uint32(last)); ok {
			entries = append(entries, entry{first, last + 1, len(entries)})
		}
	}
	lines = make([][]byte, len(entries))
	var workers sync.WaitGroup
	for chunk := range slices.Chunk(entries, linesPerWorker) {
		workers.Go(func() {
			for _, e := range chunk {
				lines[e.to] = e.exportLine(d.ring, e.seq)
			}
		})
	}
	workers.Wait()
	return lines, last
}

// pageByDate has no seqs, as at the public directory, and so shows a change as soon as lookups do.
func (d *Directory) pageByDate(after time.Time, count int) (lines [][]byte) {
	after = after.Add(time.Millisecond - 1) // dates have whole milliseconds
	var later []change
	for account := uint64(max(0, after.Sub(genesisTime).Milliseconds())); account < d.accounts && len(later) < count; account++ {
		if first, ok := d.first(uint32(account)); ok && first.at.After(after) {
			later = append(later, first)
		}
	}
	d.mu.Lock()
	accepted := d.accepted
	d.mu.Unlock()
	accepted = accepted[sort.Search(len(accepted), func(i int) bool { return accepted[i].at.After(after) }):]
	for _, c := range append(later, accepted[:min(len(accepted), count-len(later))]...) {
		lines = append(lines, c.exportLine(d.ring, 0))
	}
	return lines
}

func (d *Directory) export(w http.ResponseWriter, r *http.Request) {
	if !d.admitExport(w, r) {
		return
	}
	count, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("count"), "10"))
	if err != nil || count < 1 {
		http.Error(w, "count must be a positive number", http.StatusBadRequest)
		return
	}
	var lines [][]byte
	after := r.URL.Query().Get("after")
	if seq, err := strconv.ParseUint(after, 10, 63); err == nil {
		changes, _ := d.published()
		lines, _ = d.page(changes, seq, min(count, maxPage))
	} else if date, err := time.Parse(time.RFC3339, after); err == nil {
		lines = d.pageByDate(date, min(count, maxPage))
	} else {
		http.Error(w, "after must be a seq or a date", http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/jsonlines")
	_, _ = w.Write(bytes.Join(lines, []byte("\n"))) // It fails only if the client has left.
}

func (d *Directory) stream(w http.ResponseWriter, r *http.Request) {
	text := r.URL.Query().Get("cursor")
	cursor, err := strconv.ParseUint(text, 10, 63)
	if text != "" && err != nil {
		http.Error(w, "the cursor must be a seq", http.StatusBadRequest)
		return
	}
	d.mu.Lock()
	newest, wake := d.accounts+uint64(len(d.changes)), d.wakers.Add()
	d.mu.Unlock()
	defer func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.wakers, wake)
	}()
	if text == "" {
		cursor = newest
	}
	future := cursor > newest
	fill := func(batch *socket.Batch) socket.Step {
		if future {
			batch.Add(ws.OpClose, ws.NewCloseFrameBody(ws.StatusNormalClosure, "FutureCursor"))
			return socket.End
		}
		if trouble := d.currentTrouble(); trouble.Down || trouble.StreamDown {
			return socket.End
		} else if trouble.Stalled {
			return socket.Continue
		}
		var lines [][]byte
		_, changes := d.published()
		lines, cursor = d.page(changes, cursor, maxPage)
		for _, line := range lines {
			batch.Add(ws.OpText, line)
		}
		return socket.Continue
	}
	socket.Stream{Fill: fill, Wake: wake, Fenced: true, PingDelay: func() time.Duration { return d.currentTrouble().Slow }}.Serve(w, r)
}
