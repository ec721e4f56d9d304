package harness

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/network/socket"
)

func serve(t *testing.T, handler http.Handler) (url string) {
	server := httptest.NewUnstartedServer(handler)
	server.Config.BaseContext = func(net.Listener) context.Context { return t.Context() }
	server.Start()
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
}

// Directory serves DID documents. It has no feed of changes, so the relay learns of one only by asking.
type Directory struct {
	URL string
	// NoLogs has it serve no audit log. Otherwise it serves that of an account which has had only one document, with a Multikey.
	NoLogs    atomic.Bool
	logs      sync.Map
	documents sync.Map
	failures  sync.Map
}

// NewDirectory serves an empty directory until the test ends.
func NewDirectory(t *testing.T) *Directory {
	d := new(Directory)
	d.URL = serve(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		did, audit := strings.CutSuffix(strings.TrimPrefix(r.URL.Path, "/"), "/log/audit")
		answers := &d.documents
		if audit {
			answers = &d.logs
		}
		if audit && d.NoLogs.Load() {
			http.NotFound(w, r)
		} else if end, fails := d.failures.Load(did); fails && time.Now().Before(end.(time.Time)) {
			http.Error(w, "not now", http.StatusInternalServerError)
		} else if answer, ok := answers.Load(did); ok {
			_, _ = w.Write(answer.([]byte))
		} else {
			http.NotFound(w, r)
		}
	}))
	return d
}

// FailUntil answers with an error for one DID.
func (d *Directory) FailUntil(did string, end time.Time) { d.failures.Store(did, end) }

// Publish serves a document from now on.
func (d *Directory) Publish(did string, document []byte) {
	var parsed struct {
		VerificationMethod []struct{ Type, PublicKeyMultibase string }
		Service            []struct{ ServiceEndpoint string }
	}
	d.logs.Delete(did)
	_, amends := d.documents.Swap(did, document)
	if amends || json.Unmarshal(document, &parsed) != nil || len(parsed.VerificationMethod) != 1 || len(parsed.Service) != 1 {
		return
	}
	if parsed.VerificationMethod[0].Type != "Multikey" { // a key in the older form is no did:key
		return
	}
	d.logs.Store(did, fmt.Appendf(nil, `[{"did":%q,"createdAt":%q,"operation":{"type":"create","signingKey":"did:key:%s","service":%q}}]`,
		did, time.Now().Format(time.RFC3339Nano), parsed.VerificationMethod[0].PublicKeyMultibase, parsed.Service[0].ServiceEndpoint))
}

// Host streams the frames that it is given, and answers for each account as they leave it. It is safe for concurrent use.
type Host struct {
	URL, Name string
	// Deaf, while it is set, makes new streams answer no pings.
	Deaf atomic.Bool
	mux  *http.ServeMux

	mu      sync.Mutex
	sent    History
	sentOf  map[string]History // by account
	exports map[string][]byte
	streams socket.Wakers
}

// NewHost serves a host with no accounts until the test ends.
func NewHost(t *testing.T) *Host {
	h := newHost()
	h.listen(t, h.mux)
	return h
}

func newHost() *Host {
	mux := http.NewServeMux()
	h := &Host{mux: mux, sentOf: map[string]History{}, exports: map[string][]byte{}}
	mux.HandleFunc("/xrpc/com.atproto.sync.subscribeRepos", h.subscribe)
	mux.HandleFunc("/xrpc/com.atproto.server.describeServer", func(w http.ResponseWriter, _ *http.Request) {
		reply(w, http.StatusOK, object{"did": "did:web:localhost", "availableUserDomains": []string{".test"}})
	})
	mux.HandleFunc("/xrpc/{method}", h.answerForAccount)
	return h
}

func (h *Host) listen(t *testing.T, handler http.Handler) {
	h.URL = serve(t, handler)
	h.Name = strings.TrimPrefix(h.URL, "http://")
}

// Send puts a frame on the stream. An export, unless it is nil, is what getRepo gives for its account from then on.
func (h *Host) Send(t *testing.T, frame, export []byte) Event {
	t.Helper()
	e, err := Decode(frame)
	require.NoError(t, err)
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sent, h.sentOf[e.DID] = append(h.sent, e), append(h.sentOf[e.DID], e)
	if export != nil {
		h.exports[e.DID] = export
	}
	h.streams.Wake()
	return e
}

// ForgetAllBut has the stream keep only its newest events.
func (h *Host) ForgetAllBut(newest int) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.sent = h.sent[len(h.sent)-newest:]
}

// Sent returns the host's whole stream.
func (h *Host) Sent() History {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clip(h.sent)
}

func (h *Host) subscribe(w http.ResponseWriter, r *http.Request) {
	h.mu.Lock()
	wake, cursor := h.streams.Add(), h.sent.Last().Seq
	h.mu.Unlock()
	defer func() {
		h.mu.Lock()
		defer h.mu.Unlock()
		delete(h.streams, wake)
	}()
	var future bool
	if given, err := strconv.ParseInt(r.FormValue("cursor"), 10, 64); err == nil {
		cursor, future = given, given > cursor
	}
	socket.Stream{Wake: wake, Deaf: h.Deaf.Load(), Fill: func(batch *socket.Batch) socket.Step {
		if future {
			batch.Add(ws.OpBinary, frame.Error("FutureCursor"))
			return socket.End
		}
		for _, e := range h.Sent() {
			if e.Seq > cursor {
				batch.Add(ws.OpBinary, e.Frame)
				cursor = e.Seq
			}
		}
		return socket.Continue
	}}.Serve(w, r)
}

func (h *Host) answerForAccount(w http.ResponseWriter, r *http.Request) {
	h.mu.Lock()
	defer h.mu.Unlock()
	did, method := r.FormValue("did"), strings.TrimPrefix(r.PathValue("method"), "com.atproto.sync.")
	head, status := h.sentOf[did].Of(did, Commit, Sync).Last(), h.sentOf[did].Of(did, Account).Last().Status
	switch {
	case head.Seq == 0 || status == "deleted":
		reply(w, http.StatusBadRequest, object{"error": "RepoNotFound"})
	case method == "getRepoStatus" && status == "":
		reply(w, http.StatusOK, object{"did": did, "active": true, "rev": head.Rev})
	case method == "getRepoStatus":
		reply(w, http.StatusOK, object{"did": did, "active": false, "status": status})
	case status != "":
		reply(w, http.StatusBadRequest, object{"error": "Repo" + strings.ToUpper(status[:1]) + status[1:]})
	case method == "getLatestCommit":
		reply(w, http.StatusOK, object{"cid": head.Head.CID, "rev": head.Head.Rev})
	case (method == "getRepo" || method == "getRecord") && h.exports[did] != nil:
		_, _ = w.Write(h.exports[did])
	default:
		reply(w, http.StatusNotImplemented, object{"error": "MethodNotImplemented"})
	}
}

type object = map[string]any

func reply(w http.ResponseWriter, status int, body object) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body)
}
