package pds

import (
	"cmp"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"driftwood.example/driftwood/internal/sim/network/mst"
	"driftwood.example/driftwood/internal/sim/network/repo"
	"driftwood.example/driftwood/internal/sim/record"
)

var routes = map[string]func(*Host, http.ResponseWriter, *http.Request){
	"/xrpc/com.atproto.sync.subscribeRepos":   (*Host).subscribeRepos,
	"/xrpc/com.atproto.sync.getRepo":          (*Host).getRepo,
	"/xrpc/com.atproto.sync.getLatestCommit":  (*Host).getLatestCommit,
	"/xrpc/com.atproto.sync.getRepoStatus":    (*Host).getRepoStatus,
	"/xrpc/com.atproto.sync.listRepos":        (*Host).listRepos,
	"/xrpc/com.atproto.server.describeServer": (*Host).describeServer,
	"/xrpc/_health":                           (*Host).health,
	"/.well-known/did.json":                   (*Host).webDocument,
}

type object = map[string]any

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // It fails only if the client has left.
}

// writeError answers as the reference host does: every named error is a 400.
func writeError(w http.ResponseWriter, name, message string) {
	writeJSON(w, http.StatusBadRequest, object{"error": name, "message": message})
}

func (h *Host) health(w http.ResponseWriter, _ *http.Request) {
	writeJSON(w, http.StatusOK, object{"version": "driftsim"})
}

func (h *Host) describeServer(w http.ResponseWriter, _ *http.Request) {
	did := "did:web:" + strings.ReplaceAll(h.name, ":", "%3A")
	writeJSON(w, http.StatusOK, object{"did": did, "availableUserDomains": []string{".test"}})
}

func (h *Host) webDocument(w http.ResponseWriter, r *http.Request) {
	switch document := h.shared.Accounts.WebDocument(h.index).(type) {
	case nil:
		http.NotFound(w, r)
	case string: // a page
		_, _ = w.Write([]byte(document))
	default:
		writeJSON(w, http.StatusOK, document)
	}
}

// find returns the account that the request names, or answers with the reason why not.
func (h *Host) find(w http.ResponseWriter, r *http.Request, mustBeActive bool) (Account, bool) {
	account, ok := h.shared.Accounts.Find(h.index, r.URL.Query().Get("did"))
	switch {
	case !ok || account.Status == "deleted":
		writeError(w, "RepoNotFound", "this host has no such repository")
	case mustBeActive && account.Status != "":
		writeError(w, "RepoDeactivated", "the repository is deactivated")
	default:
		return account, true
	}
	return Account{}, false
}

type repoStatus struct {
	DID    string `json:"did"`
	Head   string `json:"head,omitempty"`
	Rev    string `json:"rev,omitempty"`
	Active bool   `json:"active"`
	Status string `json:"status,omitempty"`
}

// named is the repository whose head the host gives.
func (a Account) named() *repo.Repo { return cmp.Or(a.Cached, &a.Repo) }

func (a Account) status() repoStatus {
	status := repoStatus{DID: a.Repo.DID, Rev: a.named().Rev.String(), Active: a.Status == "", Status: a.Status}
	if status.Active && a.SpellsActive {
		status.Status = "active"
	}
	return status
}

func (h *Host) headCID(a Account) string {
	head := a.named().Head(h.shared.Ring)
	return head.CID().String()
}

func (h *Host) getRepoStatus(w http.ResponseWriter, r *http.Request) {
	if account, ok := h.find(w, r, false); ok {
		status := account.status()
		if !status.Active {
			status.Rev = ""
		}
		writeJSON(w, http.StatusOK, status)
	}
}

func (h *Host) getLatestCommit(w http.ResponseWriter, r *http.Request) {
	if account, ok := h.find(w, r, true); ok {
		writeJSON(w, http.StatusOK, object{"cid": h.headCID(account), "rev": account.named().Rev.String()})
	}
}

func (h *Host) listRepos(w http.ResponseWriter, r *http.Request) {
	limit, err := strconv.Atoi(cmp.Or(r.URL.Query().Get("limit"), "500"))
	if err != nil || limit < 1 || limit > 1000 {
		writeError(w, "InvalidRequest", "the limit must be between 1 and 1000")
		return
	}
	position, err := strconv.ParseUint(cmp.Or(r.URL.Query().Get("cursor"), "0"), 10, 31)
	if err != nil {
		writeError(w, "InvalidRequest", "this host did not issue that cursor")
		return
	}
	page, next := h.shared.Accounts.List(h.index, int(position), limit)
	repos := make([]repoStatus, len(page))
	for i, account := range page {
		repos[i] = account.status()
		repos[i].Head = h.headCID(account)
	}
	body := object{"repos": repos}
	if next != 0 {
		body["cursor"] = strconv.Itoa(next)
	}
	writeJSON(w, http.StatusOK, body)
}

func (h *Host) getRepo(w http.ResponseWriter, r *http.Request) {
	var export repo.Export
	if text := r.URL.Query().Get("since"); text != "" {
		since, err := syntax.ParseTID(text)
		if err != nil {
			writeError(w, "InvalidRequest", "since must be a TID")
			return
		}
		export.Since = mst.TID(since.Integer())
	}
	account, ok := h.find(w, r, true)
	if !ok {
		return
	}
	w.Header().Set("Content-Type", "application/vnd.ipld.car")
	counted := h.countExport(w, account.Repo.DID)
	if account.Export != nil {
		account.Export(counted, account, export)
	} else {
		h.shared.WriteExport(counted, account, export)
	}
}

// WriteExport streams an account's repository. If w fails it breaks the connection, so the part cannot pass for the whole.
func (s *Shared) WriteExport(w io.Writer, account Account, export repo.Export) {
	if err := account.Repo.WriteCAR(w, s.Ring, export); err != nil {
		panic(http.ErrAbortHandler)
	}
}

type countingWriter struct {
	http.ResponseWriter
	host   *Host
	export int // among the host's
}

func (h *Host) countExport(w http.ResponseWriter, did string) countingWriter {
	h.shared.Exports.Add(1)
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now().UnixMicro()
	h.exports = append(h.exports, record.Export{DID: did, Host: h.index, From: now, To: now})
	return countingWriter{w, h, len(h.exports) - 1}
}

// Exports returns the host's exports so far, in order of time.
func (h *Host) Exports() []record.Export {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.exports)
}

func (c countingWriter) Write(b []byte) (int, error) {
	c.host.shared.ExportBytes.Add(int64(len(b)))
	if c.host.hasOwnWindow() {
		c.host.shared.GreedyExportBytes.Add(int64(len(b)))
	}
	c.host.mu.Lock()
	export := &c.host.exports[c.export]
	export.To, export.Bytes = time.Now().UnixMicro(), export.Bytes+int64(len(b))
	c.host.mu.Unlock()
	return c.ResponseWriter.Write(b)
}

// Unwrap lets an http.ResponseController flush.
func (c countingWriter) Unwrap() http.ResponseWriter { return c.ResponseWriter }
