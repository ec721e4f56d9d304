//go:build regress

package record

import (
	"cmp"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/test/harness"
	"driftwood.example/driftwood/test/record"
)

// change is a record's part of a message, a line or an answer.
type change struct {
	Rev, Operation, Collection, Rkey, CID string
	Record                                struct{ Text string }
}

// message has the fields of both of Jetstream's versions, and of a backfill's lines.
type message struct {
	change
	Type         string `json:"$type"`
	Kind, DID    string
	Seq, Cursor  int64
	TimeUS       int64 `json:"time_us"`
	Commit, Sync change
	Identity     struct{ Handle string }
	Account      record.Content
	Payload      *message
	Error, Info  any
}

func (m message) row() record.Row {
	_, kind, _ := strings.Cut(m.Type, "#")
	c := cmp.Or(m.Commit, m.Sync, m.change)
	row := record.Row{Seq: m.Cursor, Kind: cmp.Or(m.Kind, kind), DID: m.DID, Rev: c.Rev, Handle: m.Identity.Handle, Status: m.Account.Status, Active: m.Account.Active}
	if row.Kind == "" { // a backfill's line
		row.Kind = c.Operation
	}
	if c.Rkey != "" {
		row.Kind = record.Commit
		row.Op = record.Op{Action: c.Operation, Path: c.Collection + "/" + c.Rkey}
		row.CID = checkedCID(row.Path, c.CID, c.Record.Text)
	}
	return row
}

// checkedCID spoils a CID that is not of its record.
func checkedCID(path, claimed, text string) string {
	sum, _ := cid.V1Builder{Codec: cid.DagCBOR, MhType: multihash.SHA2_256}.Sum(block(path, text)) // the hash is known
	if claimed == "" || claimed == sum.String() {
		return claimed
	}
	return "not " + claimed
}

// stream starts a consumer of records. Once a restore has it refused, it begins anew.
func (r *run) stream(s record.Stream, query string, nodes ...*harness.Node) {
	var index, history int
	var cursor int64
	begin := func() {
		s.History, index, cursor = len(r.Restores), len(r.Streams), 0
		r.Streams = append(r.Streams, s)
	}
	refused := func(text string) {
		r.note(func() {
			if strings.Contains(text, "CursorTooOld") || strings.Contains(text, "OutdatedCursor") {
				assert.Less(r.t, r.Streams[index].History, len(r.Restores), "%s was refused with no restore: %s", s.Name, text)
				begin()
			}
		})
	}
	r.note(begin)
	r.consume(nodes, func(n *harness.Node, silence time.Duration) {
		opened := func() {
			if n.Follows == "" { // a follower may not yet know of a restore
				r.note(func() { history = len(r.Restores) })
			}
		}
		refused(r.listen(fmt.Sprint(n.URL, query, "&cursor=", cursor), "", silence, opened, func(text []byte) {
			var m message
			assert.NoError(r.t, json.Unmarshal(text, &m), s.Name)
			if m = *cmp.Or(m.Payload, &m); m.Error != nil {
				refused(string(text))
			} else if row := m.row(); row.DID != "" && row.Kind != "info" {
				cursor = max(m.Seq, m.TimeUS) + 1
				r.note(func() {
					got := &r.Streams[index]
					got.Rows, got.History = append(got.Rows, row), max(got.History, history)
				})
			}
		}))
	})
}

// backfill runs the command, and returns its last seq for a later one to go on from.
func (r *run) backfill(s *record.Stream, n *harness.Node, cursor int64) (int64, error) {
	args := []string{"backfill", "--json", posts}
	if cursor > 0 {
		args = append(args, fmt.Sprint("--cursor=", cursor))
	}
	output, err := n.Try(r.t, args...)
	if err != nil {
		return cursor, fmt.Errorf("backfill: %s", output[max(0, len(output)-300):])
	}
	for line := range strings.Lines(output) {
		if m := (message{}); json.Unmarshal([]byte(line), &m) == nil && m.DID != "" {
			s.Rows, cursor = append(s.Rows, m.row()), m.Seq
		}
	}
	return cursor, nil
}

func (r *run) listRepos() map[string]record.Event {
	listed := map[string]record.Event{}
	for cursor := ""; ; {
		var page struct {
			Cursor string
			Repos  []harness.ListedRepo
		}
		require.NoError(r.t, harness.Call(r.t, pick(r.random, r.nodes...).URL, "", "com.atproto.sync.listRepos?limit=1000&cursor="+cursor, nil, &page))
		for _, repo := range page.Repos {
			listed[repo.DID] = record.Event{Content: record.Content{CID: repo.Head, Active: repo.Active, Status: repo.Status}}
		}
		if cursor = page.Cursor; cursor == "" {
			return listed
		}
	}
}

// offerForLookup hands an event to a client that is idle, at the moment of its receipt. Some clients take only the rare statuses.
func (r *run) offerForLookup(e record.Event) {
	select {
	case r.seen[e.Kind] <- e:
	default:
	}
}

// lookUp starts clients that ask one node about what the feed has just shown.
func (r *run) lookUp(n *harness.Node) {
	for _, kind := range []string{record.Commit, record.Commit, record.Commit, record.Commit, record.Status} {
		random := rand.New(rand.NewPCG(r.random.Uint64(), 0))
		r.clients.Go(func() {
			for pace.Sleep(r.recording, time.Duration(random.Int64N(int64(20*time.Millisecond)))) == nil {
				select {
				case e := <-r.seen[kind]:
					r.ask(n, e, random.IntN(2) == 0)
				case <-r.recording.Done():
				}
			}
		})
	}
}

// statuses are those that a lookup's errors stand for. Any other error is a failure, which the promise allows.
var statuses = map[string]string{"": "", "RecordNotFound": "", "RepoNotFound": "deleted", "RepoDeactivated": "deactivated", "RepoSuspended": "suspended", "RepoTakendown": "takendown"}

func (r *run) ask(n *harness.Node, e record.Event, forOne bool) {
	collection, rkey := posts, ""
	if len(e.Ops) > 0 {
		collection, rkey, _ = strings.Cut(e.Ops[0].Path, "/")
	}
	l := record.Lookup{URL: n.URL, Prefix: collection + "/", Seen: e, Records: map[string]string{}}
	method := "listRecords?limit=100"
	if forOne && rkey != "" {
		method, l.Prefix = "getRecord?rkey="+rkey, l.Prefix+rkey
	}
	type entry struct {
		URI, CID string
		Value    struct{ Text string }
	}
	var answer struct {
		entry
		Records []entry
		Error   string
	}
	response, err := (&http.Client{Timeout: 20 * time.Second}).Get(fmt.Sprintf("%s/xrpc/com.atproto.repo.%s&repo=%s&collection=%s", n.URL, method, e.DID, collection))
	if err != nil {
		return
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(&answer) != nil {
		return
	}
	status, answered := statuses[answer.Error]
	for _, found := range append(answer.Records, answer.entry) {
		if path, ok := strings.CutPrefix(found.URI, "at://"+e.DID+"/"); ok {
			l.Records[path] = checkedCID(path, found.CID, found.Value.Text)
		}
	}
	l.Status, l.Answered = status, r.now()
	r.note(func() {
		if answered {
			r.Lookups = append(r.Lookups, l)
		} else {
			r.failedLookups[answer.Error]++
		}
	})
}
