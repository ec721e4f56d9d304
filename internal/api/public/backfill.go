package public

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/cespare/xxhash/v2"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/api/wire"
	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/records"
	"driftwood.example/driftwood/internal/role/backfill"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/places"
)

const (
	// A download may take downloadTime, and a second for each leastRate bytes.
	downloadTime, leastRate = 30 * time.Second, 16 << 10
	// One that has taken nothing for stallTime gives its memory to another that waits.
	stallTime = 5 * time.Second
	// One that has waited so long for memory goes to the disk. A backfill has many blocks, and no plan calls for a segment.
	blockPatience, segmentPatience = 20 * time.Millisecond, 2 * stallTime
	mostSpooled                    = 2048 * memory.MiB
	// planMemory is about what a full page takes while it is made.
	planMemory = 4 * memory.MiB
)

// archive serves the kept records.
type archive struct {
	*backfill.Server
	sending, spooled *places.Places // one for each byte, in memory and on the disk
}

// mountBackfill lets downloads wait for their turn however long that takes, since one client skips a block that is refused.
func mountBackfill(mux *http.ServeMux, backend web.Backend, server *backfill.Server) {
	a := archive{server, places.New(int(memory.Shares().Total/32), stallTime), places.New(int(min(memory.Shares().Total, mostSpooled)), stallTime)}
	plans, blocks, segments := newGate(min(32, memory.Shares().Total/32/planMemory), 200, 512), newGate(0, 0, 1024), newGate(0, 0, 64)
	mount := func(verb, method string, handler http.Handler) {
		mux.Handle("/xrpc/"+jetstream.Namespace+method, AnyOrigin(verb, backend.Gate.Guard(access.Backfill, handler)))
	}
	mount(http.MethodPost, "planSnapshot", plans.paced(backend, a.planSnapshot))
	mount(http.MethodGet, "getBlock", blocks.bounded(a.erasable(backend.Handle(a.getBlock))))
	mount(http.MethodGet, "getSegment", segments.bounded(a.erasable(backend.Handle(a.getSegment))))
	a.mountRecords(mux, backend)
	mux.Handle(prefix+"listReposByCollection", AnyOrigin(http.MethodGet, apart(backend, a.rescans, a.listReposByCollection)))
}

// erasable lets a redaction end an answer. It breaks the connection, since one client skips a block that is refused.
func (a archive) erasable(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer a.Answering(func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) })() // as in web.Send
		next.ServeHTTP(w, r)
	})
}

func refusal(err error) error {
	status, name := http.StatusServiceUnavailable, wire.Unavailable
	switch {
	case errors.Is(err, backfill.ErrOff):
		status, name = http.StatusNotImplemented, "MethodNotImplemented"
	case errors.Is(err, backfill.ErrNotKept):
		status, name = http.StatusBadRequest, "CollectionNotKept"
	case errors.Is(err, backfill.ErrTooOld):
		status, name = http.StatusBadRequest, "CursorTooOld"
	case errors.Is(err, backfill.ErrFuture):
		status, name = http.StatusBadRequest, "FutureCursor"
	case errors.Is(err, backfill.ErrUnreadable):
		err = backfill.ErrUnreadable
	case errors.Is(err, backfill.ErrTooLarge):
		status, name = http.StatusBadRequest, "InvalidRequest"
	}
	return web.Errorf(status, name, "%s", web.WithoutAddresses(err.Error()))
}

func selectionOf(r *jetstream.PlanRequest) (s records.Selection, err error) {
	if _, err := filter.New(jetstream.Options{WantedDIDs: r.DIDs, WantedCollections: r.Collections, Kinds: r.Kinds}); err != nil {
		return s, web.Invalid("%v", err)
	}
	wants := func(kind string) bool { return len(r.Kinds) == 0 || slices.Contains(r.Kinds, kind) }
	if s.Collections = model.Patterns(r.Collections).Disjoint(); len(s.Collections) == 0 && wants("commit") {
		s.Collections = model.Patterns{model.AllCollections}
	}
	for _, kind := range []string{"identity", "account", "sync"} {
		if wants(kind) {
			s.Others = append(s.Others, "#"+kind)
		}
	}
	if r.Shard != "" {
		s.Shard, err = model.ParseShard(r.Shard)
	}
	if err != nil {
		return s, web.Invalid("%v", err)
	}
	return s, nil
}

func (a archive) planSnapshot(c *web.Call) any {
	request := web.StrictBody[jetstream.PlanRequest](c)
	c.Require(c.URL.RawQuery == "", "a plan takes its filters in the body, and none in the URL")
	seqs := model.SeqRange{After: request.AfterSeq, Last: *cmp.Or(request.BeforeSeq, new(control.NoEnd))}
	selection, err := selectionOf(&request)
	c.Check(err)
	c.Require(seqs.After >= 0 && seqs.Last > seqs.After, "afterSeq must be at least 0, and beforeSeq above it")
	if !c.OK() {
		return nil
	}
	plan, err := a.Plan(c.Context(), selection, seqs, request.DIDs...)
	if err != nil {
		return refusal(err)
	}
	answer := jetstream.Plan{SealedTipSeq: plan.Tip, PlannedThroughSeq: plan.Through, Lacking: plan.Lacking, Segments: make([]jetstream.PlannedSegment, len(plan.Names))}
	for i, name := range plan.Names {
		text := name.String()
		answer.Segments[i] = jetstream.PlannedSegment{
			Name: text, Index: i, Checksum: fmt.Sprintf("%016x", xxhash.Sum64String(text)), MinSeq: name.Cuts[0] + 1, MaxSeq: name.Cuts[name.Blocks()],
			Mode: "blocks", Blocks: []jetstream.BlockRange{{Last: name.Blocks() - 1}},
		}
		answer.Stats.BlocksMatched += name.Blocks()
	}
	answer.Stats.SegmentsExamined, answer.Stats.SegmentsMatched, answer.Stats.Entries = len(plan.Names), len(plan.Names), len(plan.Names)
	return answer
}

var errNoSegment = web.Errorf(http.StatusNotFound, "SegmentNotFound", "give a name that planSnapshot has given")

func (a archive) getBlock(c *web.Call) any {
	name, index := records.ParseName(c.Query("segment")), c.Number("blockIndex", -1, 0, math.MaxInt32)
	switch {
	case name == nil || !c.OK():
		return errNoSegment
	case index >= name.Blocks():
		return web.Errorf(http.StatusNotFound, "BlockNotFound", "the segment has %d blocks", name.Blocks())
	}
	return a.download(binaryType, blockPatience, func(keep keepFunc) error {
		return a.Block(c.Context(), name, index, func(frame []byte) { keep(frame, xxhash.Sum64(frame)) })
	})
}

func (a archive) getSegment(c *web.Call) any {
	name := records.ParseName(c.Query("name"))
	if name == nil {
		return errNoSegment
	}
	return a.download(binaryType, segmentPatience, func(keep keepFunc) error { return a.Segment(c.Context(), name, keep) })
}

const binaryType, jsonType = "application/octet-stream", "application/json; charset=utf-8"

type keepFunc = func(data []byte, checksum uint64)

// download takes the memory for sending before that for making is given back, so that no bytes wait outside both.
func (a archive) download(contentType string, patience time.Duration, produce func(keepFunc) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		endBy := func(deadline time.Time) { _ = http.NewResponseController(w).SetWriteDeadline(deadline) } // as in web.Send
		var body *io.SectionReader
		var file *os.File
		var place *places.Place
		err := produce(func(data []byte, checksum uint64) {
			body = io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
			w.Header().Set("ETag", fmt.Sprintf(`"%016x"`, checksum))
			evict := func() { endBy(time.Now()) }
			waiting, cancel := context.WithTimeout(r.Context(), patience)
			defer cancel()
			if place, _ = a.sending.TakeMany(waiting, cap(data), evict); place != nil || r.Context().Err() != nil {
				return
			}
			if file, place = a.spool(data, evict); place != nil {
				body = io.NewSectionReader(file, 0, body.Size())
			} else {
				place, _ = a.sending.TakeMany(r.Context(), cap(data), evict)
			}
		})
		if place == nil {
			web.Fail(w, refusal(cmp.Or(err, r.Context().Err())))
			return
		}
		defer place.Leave()
		defer file.Close()
		endBy(time.Now().Add(downloadTime + time.Duration(body.Size()/leastRate)*time.Second))
		w.Header().Set("Content-Type", contentType)
		w.Header().Set("Cache-Control", "no-store") // a delete or a redaction changes it
		http.ServeContent(w, r, "", time.Time{}, struct {
			io.Reader
			io.Seeker
		}{place.Reading(body), body})
	}
}

// spool puts a download on the disk, since slow readers may hold the memory for half an hour. It gives nil if there is no room.
func (a archive) spool(data []byte, evict func()) (*os.File, *places.Place) {
	place := a.spooled.TryTakeMany(len(data), evict)
	if place == nil {
		return nil, nil
	}
	file, err := a.Scratch()
	if err == nil {
		_, err = file.Write(data)
	}
	if err != nil {
		_ = file.Close() // it has no name
		place.Leave()
		return nil, nil
	}
	return file, place
}

type member struct {
	DID string `json:"did"`
}

type memberList struct {
	Cursor  string            `json:"cursor,omitempty"`
	Repos   []member          `json:"repos"`
	Lacking jetstream.Lacking `json:"lacking,omitzero"`
}

func parseMembersCursor(cursor string) (backfill.MembersCursor, error) {
	seqText, rest, _ := strings.Cut(cursor, "-")
	listingText, restoredText, _ := strings.Cut(rest, "-")
	seq, badSeq := strconv.ParseUint(cmp.Or(seqText, "0"), 10, 63)
	listing, badListing := strconv.ParseUint(cmp.Or(listingText, "0"), 10, 32)
	restored, badRestored := strconv.ParseUint(cmp.Or(restoredText, "0"), 10, 63)
	return backfill.MembersCursor{Seq: int64(seq), Listing: uint32(listing), Restored: int64(restored)}, errors.Join(badSeq, badListing, badRestored)
}

func formatMembersCursor(p backfill.MembersCursor) string {
	if p.Restored == 0 {
		return fmt.Sprint(p.Seq, "-", p.Listing)
	}
	return fmt.Sprint(p.Seq, "-", p.Listing, "-", p.Restored)
}

func (a archive) rescans(r *http.Request) bool {
	query := r.URL.Query()
	place, err := parseMembersCursor(query.Get("cursor"))
	return err == nil && place.Seq > 0 && a.Rescans(query.Get("collection"), place)
}

func (a archive) listReposByCollection(c *web.Call) any {
	collection, limit := c.Query("collection"), c.Number("limit", 500, 1, 2000)
	_, err := syntax.ParseNSID(collection)
	c.Require(err == nil, "collection must be an NSID, such as app.bsky.feed.post")
	place, err := parseMembersCursor(c.Query("cursor"))
	c.Require(err == nil, "cursor must be the one that the last page gave")
	if !c.OK() {
		return nil
	}
	page, err := a.Members(c.Context(), collection, place, limit)
	if err != nil {
		return refusal(err)
	}
	answer := memberList{Repos: wire.List(page.DIDs, func(did string) member { return member{did} }), Lacking: page.Lacking}
	if next := page.Next; next.Listing != 0 {
		answer.Cursor = formatMembersCursor(next)
	}
	return answer
}

func (a archive) describe(c *web.Call) any {
	page := c.AccountQuery()
	state, owed := web.Ask(c, control.ListKept, control.KeptQuery{}), web.Ask(c, control.ListOwed, page)
	kept, importing := state.Patterns()
	answer := wire.Backfill{
		Kept: append([]string{}, kept...), Importing: append([]string{}, importing...), Imported: state.Import.Accounts, Accounts: owed.Accounts,
		Rows: state.Rows, Bytes: state.Size, Unfit: a.Unfit(c.Context(), state, kept), UnlistedHosts: state.Lacking.Hosts,
		Owed: state.Lacking.Accounts - state.Unkept, OwedDIDs: append([]string{}, owed.DIDs...), Budget: state.Room.Budget, Unkept: state.Unkept,
	}
	hosts := *web.Ask(c, control.ListUnlisted, model.HostID(c.Number("hostCursor", 0, 0, math.MaxInt32)))
	if len(hosts) >= page.Limit {
		hosts, answer.HostCursor = hosts[:page.Limit], int64(hosts[page.Limit-1].ID)
	}
	answer.UnlistedHostnames = wire.List(hosts, func(h model.Host) string { return h.Name })
	if len(kept) > 0 {
		answer.Behind = state.Bounds.Count(state.Seq, state.Bounds.Head)
	}
	if len(owed.DIDs) == page.Limit {
		answer.Cursor = owed.DIDs[page.Limit-1]
	}
	return answer
}
