//go:build regress

package record

import (
	"bytes"
	"cmp"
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
	"testing"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/sim/network/socket"
	"driftwood.example/driftwood/test/atptest"
)

type object = map[string]any

func serve(t *testing.T, handler http.HandlerFunc) (url string) {
	server := httptest.NewUnstartedServer(handler)
	server.Config.BaseContext = func(net.Listener) context.Context { return t.Context() }
	server.Start()
	t.Cleanup(server.Close)
	return strings.Replace(server.URL, "127.0.0.1", "localhost", 1)
}

// log is a stream's messages, whose seqs count from 1. It is safe for concurrent use.
type log struct {
	mu       sync.Mutex
	messages [][]byte
	readers  socket.Wakers
	backAt   time.Time // before which it has no readers
}

func (l *log) add(message func(seq int64) []byte) []byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.messages = append(l.messages, message(int64(len(l.messages)+1)))
	l.readers.Wake()
	return l.messages[len(l.messages)-1]
}

func (l *log) after(seq int) [][]byte {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.messages[min(seq, len(l.messages)):]
}

func (l *log) goDown(length time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.backAt = time.Now().Add(length)
	l.readers.Wake()
}

func (l *log) state() (down, read bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return time.Now().Before(l.backAt), len(l.readers) > 0
}

func (l *log) stream(w http.ResponseWriter, r *http.Request, op ws.OpCode) {
	l.mu.Lock()
	wake := l.readers.Add()
	cursor, err := strconv.Atoi(r.FormValue("cursor"))
	if err != nil {
		cursor = len(l.messages)
	}
	l.mu.Unlock()
	socket.Stream{Wake: wake, Fenced: true, Fill: func(batch *socket.Batch) socket.Step {
		if down, _ := l.state(); down {
			return socket.End
		}
		for _, message := range l.after(cursor) {
			if batch.Len() > socket.BatchBytes {
				break
			}
			batch.Add(op, message)
			cursor++
		}
		return socket.Continue
	}}.Serve(w, r)
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.readers, wake)
}

// directory has documents, audit logs, and a change feed to poll or to stream.
type directory struct {
	url string
	log
	documents, audits map[string][]byte // under the log's lock
}

func newDirectory(t *testing.T) *directory {
	d := &directory{documents: map[string][]byte{}, audits: map[string][]byte{}}
	d.url = serve(t, d.answer)
	return d
}

func (d *directory) publish(repo *atptest.Account, h *host) {
	d.add(func(seq int64) []byte {
		earlier, prev := d.audits[repo.DID], "null"
		if earlier != nil {
			earlier, prev = append(slices.Clip(earlier), ','), `"earlier"`
		}
		line := fmt.Appendf(nil, `{"type":"sequenced_op","seq":%d,"cid":"op%[1]d","did":%q,"createdAt":%q,"operation":{"type":"plc_operation","prev":%s,`+
			`"verificationMethods":{"atproto":%q},"services":{"atproto_pds":{"type":"AtprotoPersonalDataServer","endpoint":%q}}}}`,
			seq, repo.DID, time.Now().UTC().Format("2006-01-02T15:04:05.000Z"), prev, repo.Key, h.url)
		d.documents[repo.DID], d.audits[repo.DID] = repo.Document(h.url), append(earlier, line...)
		return line
	})
}

func (d *directory) answer(w http.ResponseWriter, r *http.Request) {
	did, audit := strings.CutSuffix(r.URL.Path[1:], "/log/audit")
	d.mu.Lock()
	document, operations := d.documents[did], d.audits[did]
	d.mu.Unlock()
	switch after, err := strconv.Atoi(r.FormValue("after")); {
	case r.URL.Path == "/export/stream":
		d.stream(w, r, ws.OpText)
	case r.URL.Path == "/export" && err != nil:
		http.Error(w, "after must be a seq", http.StatusBadRequest)
	case r.URL.Path == "/export":
		count, _ := strconv.Atoi(r.FormValue("count"))
		lines := d.after(after)
		_, _ = w.Write(bytes.Join(lines[:min(len(lines), cmp.Or(count, 10), 1000)], []byte("\n")))
	case document == nil:
		http.NotFound(w, r)
	case audit:
		fmt.Fprintf(w, "[%s]", operations)
	default:
		_, _ = w.Write(document)
	}
}

// host answers from its repositories, where harness.Host answers from its stream. So its stream can leave a commit out.
type host struct {
	number int
	url    string
	log
	accounts map[string]*account // those of all hosts
}

func (h *host) answer(w http.ResponseWriter, r *http.Request) {
	method := r.URL.Path[strings.LastIndex(r.URL.Path, ".")+1:]
	status, body := http.StatusOK, any(object{"did": "did:web:localhost", "availableUserDomains": []string{".test"}})
	switch down, _ := h.state(); {
	case down:
		status, body = http.StatusBadGateway, object{"error": "UpstreamFailure"}
	case method == "subscribeRepos":
		h.stream(w, r, ws.OpBinary)
		return
	case method == "listRepos":
		body = object{"repos": h.list()}
	case method != "describeServer":
		status, body = h.answerFor(h.accounts[cmp.Or(r.FormValue("did"), r.FormValue("repo"))], method)
	}
	w.WriteHeader(status)
	if export, ok := body.([]byte); ok {
		_, _ = w.Write(export)
	} else {
		_ = json.NewEncoder(w).Encode(body)
	}
}

func (h *host) list() (repos []any) {
	for _, a := range h.accounts {
		if status, entry := h.answerFor(a, "getRepoStatus"); status == http.StatusOK {
			repos = append(repos, entry)
		}
	}
	return repos
}

func (h *host) answerFor(a *account, method string) (int, any) {
	if a != nil {
		a.mu.Lock()
		defer a.mu.Unlock()
	}
	if a == nil || a.copies[h] == nil || a.copies[h].Head.Rev == 0 || a.copies[h].status == "deleted" {
		return http.StatusBadRequest, object{"error": "RepoNotFound"}
	}
	repo := a.copies[h]
	head, rev := repo.Head.Commit.String(), repo.Head.Rev.String()
	switch {
	case method == "getRepoStatus" && repo.status == "":
		return http.StatusOK, object{"did": repo.DID, "head": head, "rev": rev, "active": true}
	case method == "getRepoStatus":
		return http.StatusOK, object{"did": repo.DID, "head": head, "rev": rev, "active": false, "status": repo.status}
	case repo.status != "":
		return http.StatusBadRequest, object{"error": "Repo" + strings.ToUpper(repo.status[:1]) + repo.status[1:]}
	case method == "getLatestCommit":
		return http.StatusOK, object{"cid": head, "rev": rev}
	case method == "getRepo", method == "getRecord":
		return http.StatusOK, repo.Export(0)
	}
	return http.StatusNotImplemented, object{"error": "MethodNotImplemented"}
}
