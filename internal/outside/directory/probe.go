package directory

import (
	"context"
	"errors"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/cluster/beat"
	"driftwood.example/driftwood/internal/outside/directory/room"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/backoff"
	"driftwood.example/driftwood/internal/system/work"
)

// This file gathers what package room goes by: old pages, and the stream.

const (
	// roomyGap takes the place of pollGap while one request makes a round trip. Every tenth poll then has a probe
	// beside it, which makes 449 requests in five minutes.
	roomyGap                = 7 * beat.Calm
	probeGap, leastProbeGap = 7 * time.Second, 2 * time.Second
	// probeDepth is how many times its length a probe begins behind our place, since seqs have gaps.
	probeDepth = 4
	// A stream that lacks what polls have had for streamPatience is opened again.
	streamPatience = 30 * time.Second
)

var streamRest = backoff.Doubling{First: 10 * time.Second, Most: time.Hour}

// mayTrustPages is false where requests are free, since the proof that needs no assumption is then quick too.
func (s *source) mayTrustPages() bool { return s.limited() && s.at.Seq != 0 }

// news is how many entries a poll should bring.
func (s *source) news() float64 { return s.flow.opsIn(s.scaled(roomyGap)) }

// onePollWillDo reports that the next page should end a round trip.
func (s *source) onePollWillDo(now time.Time) bool {
	return s.mayTrustPages() && s.room.Holds(1+int(s.news()), now)
}

// expectsRoom reports that a page is the best next request, as it is for the first event after a rest.
func (f *feedReader) expectsRoom(now time.Time) bool {
	return f.source.onePollWillDo(now) || f.wanted() && f.source.room.Renews(now)
}

// probeRoom asks for an old page beside a poll, if one is due. No event waits for it.
func (f *feedReader) probeRoom(ctx context.Context, now time.Time) {
	s := f.source
	s.room.Gap = max(s.scaled(probeGap), leastProbeGap)
	if !s.mayTrustPages() || s.at.Seq < room.Least || !f.wanted() {
		return
	}
	// A page that was too long has cost a second request, for which the next waits, and is then longer still.
	count := s.room.Probe(max(s.news(), s.flow.opsIn(now.Sub(s.flow.read))), now)
	if count == 0 {
		return
	}
	place := s.at.Seq
	after := position{Seq: max(0, place-int64(probeDepth*float64(count)*s.flow.seqsPerOp()))}
	go func() {
		old, err := s.askOld(ctx, after, count, place)
		f.send(ctx, func(time.Time) {
			if err != nil {
				s.room.Lost()
				return
			}
			f.servedOld(s, old)
		})
	}()
}

func (x *exporter) askOld(ctx context.Context, after position, count int, place int64) (room.Old, error) {
	if err := x.awaitTurn(ctx); err != nil {
		return room.Old{}, err
	}
	asked := time.Now()
	page, err := x.page(ctx, work.Live, after, count)
	return oldPage(page, count, place, asked), err
}

// oldPage describes the answer to a request for count entries. One that ends just before our place may only be from a server that trails.
func oldPage(page []entry, count int, place int64, asked time.Time) room.Old {
	old := room.Old{Entries: len(page), Asked: asked}
	if len(page) > 0 && len(page) < count && cutBy(page) == nil {
		old.Short = page[len(page)-1].seq < place-int64(count/probeDepth)
	}
	return old
}

// noteOld lets a page of the import serve as a probe.
func (x *exporter) noteOld(page []entry, count int, asked time.Time) {
	followed := x.followed.Load()
	if followed == nil || followed.Seq == 0 || count < room.Least {
		return
	}
	if old := oldPage(page, count, followed.Seq, asked); old.Short || old.Entries >= room.Least {
		x.old.Store(&old)
	}
}

func (f *feedReader) servedOld(s *source, old room.Old) {
	if s.room.Served(old) {
		f.turnWary(s)
	}
}

// judgePage reports whether a page that has been taken ends a round trip. Its last entries are its news.
func (f *feedReader) judgePage(page []entry, news int) bool {
	s, p := f.source, &f.poll
	if !s.mayTrustPages() {
		return false
	}
	judged := room.Page{Entries: len(page), Whole: cutBy(page) == nil, Last: s.at.Seq, Streamed: p.streamed, Asked: p.began, Took: p.took}
	if news > 0 && page[len(page)-news].millis != 0 && page[len(page)-1].millis != 0 {
		judged.Oldest, judged.Newest = time.UnixMilli(page[len(page)-news].millis), time.UnixMilli(page[len(page)-1].millis)
	}
	verdict := s.room.Judge(judged)
	if verdict == room.Broken {
		f.turnWary(s)
	}
	return verdict == room.Ends
}

// turnWary needs no list of the accounts that moved meanwhile: their changes come with the next pages, and each has its new host asked for its head.
func (f *feedReader) turnWary(s *source) {
	s.unsaved = true
	f.client.log.Warn("the directory has begun to cut its pages short, so an old host may have been relayed for some seconds; "+
		"accounts that moved are checked at their new hosts, and events wait longer for an hour", "url", s.url)
}

// witness is the state of a source's stream, which can only speak against a page, or bring a poll forward.
type witness struct {
	stop     context.CancelFunc // nil unless it is open, or opening
	failures int
	retryAt  time.Time
	// It had reached our place at level.
	level time.Time
}

// tendWitness keeps the stream open where polls are scarce.
func (f *feedReader) tendWitness(ctx context.Context, now time.Time) {
	s, w := f.source, &f.source.witness
	switch {
	case w.stop != nil && s.streamed.Load() >= s.at.Seq:
		w.level = now
	case w.stop != nil && now.Sub(w.level) > streamPatience && s.flow.opsIn(streamPatience) > 1:
		w.stop()
	case w.stop == nil && !now.Before(w.retryAt) && s.mayTrustPages() && s.spares(2):
		streaming, stop := context.WithCancel(ctx)
		w.stop, w.level = stop, now
		go func() {
			defer stop()
			s.listen(streaming, f.feed)
			f.send(ctx, func(ended time.Time) {
				if ended.Sub(now) > 2*streamPatience {
					w.failures = 0
				}
				w.failures++
				w.stop, w.retryAt = nil, ended.Add(streamRest.After(w.failures))
			})
		}()
	}
}

// listen notes the stream's last seq until it ends.
func (x *exporter) listen(ctx context.Context, feed *Feed) {
	defer x.streamed.Store(0)
	if x.awaitTurn(ctx) != nil {
		return
	}
	socket, err := x.client.trusted.OpenSocket(ctx, string(x.url)+"/export/stream")
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	for {
		kind, message, err := socket.Receive(outbound.Allocate)
		if err != nil && !errors.Is(err, outbound.ErrUnreadable) {
			return
		}
		var operation struct {
			Seq int64
			DID string
		}
		if err == nil && kind != ws.OpPong && decode(message, &operation) == nil && operation.Seq > 0 {
			x.streamed.Store(operation.Seq)
			feed.heardOf(operation.DID)
		}
	}
}
