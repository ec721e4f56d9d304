package edge

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"driftwood.example/driftwood/internal/cluster/model"
)

// The cursors that name no event.
const (
	fromHead   model.Seq = -1
	fromOldest model.Seq = 0
)

// subscription is what a consumer asked for.
type subscription struct {
	cursor model.Seq
	shard  model.Shard
}

// refusal is an answer in place of the upgrade.
type refusal struct {
	status        int
	name, message string
}

func invalid(format string, args ...any) *refusal {
	return &refusal{http.StatusBadRequest, "InvalidRequest", fmt.Sprintf(format, args...)}
}

func unavailable(cause error) *refusal {
	return &refusal{http.StatusServiceUnavailable, "Unavailable", cause.Error()}
}

func (r *refusal) write(w http.ResponseWriter) {
	switch r.status {
	case http.StatusMethodNotAllowed:
		w.Header().Set("Allow", http.MethodGet)
	case http.StatusUpgradeRequired:
		w.Header().Set("Upgrade", "websocket")
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", "1")
	}
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(r.status)
	_ = json.NewEncoder(w).Encode(map[string]string{"error": r.name, "message": r.message}) // the client may have gone
}

func parseRequest(r *http.Request) (subscription, *refusal) {
	if r.Method != http.MethodGet {
		return subscription{}, &refusal{http.StatusMethodNotAllowed, "InvalidRequest", "subscribeRepos takes only GET"}
	}
	sub, refused := parseQuery(r.URL.RawQuery)
	if refused == nil && !strings.EqualFold(r.Header.Get("Upgrade"), "websocket") {
		refused = &refusal{http.StatusUpgradeRequired, "InvalidRequest", "subscribeRepos is a WebSocket: connect with ws:// or wss://, over HTTP/1.1"}
	}
	return sub, refused
}

func parseQuery(raw string) (subscription, *refusal) {
	sub := subscription{cursor: fromHead}
	query, err := url.ParseQuery(raw)
	if err != nil {
		return sub, invalid("the query is malformed: %v", err)
	}
	if len(query["cursor"]) > 1 || len(query["shard"]) > 1 {
		return sub, invalid("cursor and shard may each be given once")
	}
	if query.Has("cursor") {
		cursor, err := strconv.ParseUint(query.Get("cursor"), 10, 63)
		if err != nil {
			return sub, invalid("cursor must be a seq, or 0 for the oldest event, but is %.40q", query.Get("cursor"))
		}
		sub.cursor = model.Seq(cursor)
	}
	if query.Has("shard") {
		if sub.shard, err = model.ParseShard(query.Get("shard")); err != nil {
			return sub, invalid("%v", err)
		}
	}
	return sub, nil
}
