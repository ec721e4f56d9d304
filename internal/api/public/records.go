package public

import (
	"encoding/json"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"github.com/cespare/xxhash/v2"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/atproto/cbor"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/role/backfill"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// listMemory is about the most that a page of records takes.
	listMemory = 4 * memory.MiB
	// An answer of over smallAnswer is sent as a block is, since a slow reader could hold its memory.
	smallAnswer = 64 << 10
)

// mountRecords lets many work at once, since most of a lookup is the wait for a call to the leader that all share.
func (a archive) mountRecords(mux *http.ServeMux, backend web.Backend) {
	atOnce := min(memory.Shares().Total/32/listMemory, 128)
	records, lists := newGate(8*atOnce, 100_000, 1024), newGate(atOnce, 10_000, int(8*atOnce))
	mux.Handle("/xrpc/com.atproto.repo.getRecord", AnyOrigin(http.MethodGet, a.erasable(records.guard(backend, a.getRecord))))
	mux.Handle("/xrpc/com.atproto.repo.listRecords", AnyOrigin(http.MethodGet, a.erasable(lists.guard(backend, a.listRecords))))
}

type record struct {
	URI   string          `json:"uri"`
	CID   string          `json:"cid"`
	Value json.RawMessage `json:"value"`
	Note  string          `json:"note,omitempty"`
}

type recordList struct {
	Records []record `json:"records"`
	Cursor  string   `json:"cursor,omitempty"`
}

func repoOf(c *web.Call) string {
	repo := c.Query("repo")
	if !strings.HasPrefix(repo, "did:") {
		_, err := syntax.ParseHandle(repo)
		c.Require(err != nil, "repo must be a DID, since this relay does not resolve handles: %.80q is a handle", repo)
	}
	return c.DID(repo)
}

func collectionOf(c *web.Call) string {
	collection := c.Query("collection")
	c.Require(event.ValidPath([]byte(collection+"/key")), "collection must be an NSID, such as app.bsky.feed.post")
	return collection
}

func keyOf(c *web.Call) string {
	key := c.Query("rkey")
	c.Require(event.ValidPath([]byte("a.b.c/"+key)), "rkey must be a record's key")
	return key
}

func lookupRefusal(err error) error {
	if account, refused := errors.AsType[backfill.UnservedError](err); refused {
		return unserved(account.Known, account.Status)
	}
	switch {
	case errors.Is(err, backfill.ErrOwed):
		return web.Errorf(http.StatusServiceUnavailable, "RecordsOwed", "%v", err)
	case errors.Is(err, backfill.ErrUnfit):
		return web.Errorf(http.StatusBadRequest, "RecordNotKept", "%v", err)
	}
	return refusal(err)
}

func (a archive) getRecord(c *web.Call) any {
	did, collection, key, wanted := repoOf(c), collectionOf(c), keyOf(c), c.Query("cid")
	if wanted != "" {
		_, err := syntax.ParseCID(wanted)
		c.Require(err == nil, "cid must be a CID")
	}
	if !c.OK() {
		return nil
	}
	value, err := a.Get(c.Context(), did, collection, key)
	if err != nil {
		return lookupRefusal(err)
	} else if value == nil || wanted != "" && wanted != cid.Sum(value).String() {
		return web.Errorf(http.StatusBadRequest, "RecordNotFound", "Could not locate record: at://%s/%s/%s", did, collection, key)
	}
	defer work.Enter(work.Replay).Leave()
	return a.encoded(describeRecord(did, collection, backfill.Record{Key: key, Value: value}))
}

func (a archive) listRecords(c *web.Call) any {
	asked := backfill.Listing{DID: repoOf(c), Collection: collectionOf(c), Cursor: c.Query("cursor"), Limit: c.Number("limit", 50, 1, 100)}
	reverse := c.Query("reverse")
	asked.Descending = reverse != "true"
	c.Require(reverse == "" || reverse == "true" || reverse == "false", "reverse must be true or false")
	if !c.OK() {
		return nil
	}
	found, cursor, err := a.List(c.Context(), asked)
	if err != nil {
		return lookupRefusal(err)
	}
	turn := work.Enter(work.Replay)
	defer func() { turn.Leave() }()
	list := recordList{Records: make([]record, len(found)), Cursor: cursor} // even on the last page, as the reference PDS has it
	for i, r := range found {
		turn = turn.Spend(len(r.Value))
		list.Records[i] = describeRecord(asked.DID, asked.Collection, r)
	}
	return a.encoded(list)
}

// describeRecord gives one with no JSON form as the feeds do.
func describeRecord(did, collection string, r backfill.Record) record {
	described := record{URI: "at://" + did + "/" + collection + "/" + r.Key, CID: cid.Sum(r.Value).String()}
	var err error
	described.Value, err = cbor.AppendJSON(make([]byte, 0, 2*len(r.Value)), r.Value, event.MaxSwelling*len(r.Value)+event.SpareJSONBytes)
	if err != nil {
		described.Value, described.Note = []byte("{}"), err.Error()
	}
	return described
}

// encoded does the work of an answer while its caller has a core.
func (a archive) encoded(value any) any {
	answer, err := json.Marshal(value)
	if err != nil {
		return err
	}
	if len(answer) > smallAnswer {
		return a.download(jsonType, blockPatience, func(keep keepFunc) error {
			keep(answer, xxhash.Sum64(answer))
			answer = nil // it may have gone to the disk
			return nil
		})
	}
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(downloadTime)) // as in web.Send
		w.Header().Set("Content-Type", jsonType)
		w.Header().Set("Cache-Control", "no-store")
		_, _ = w.Write(answer) // a client that has gone needs nothing
	})
}
