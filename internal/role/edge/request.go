package edge

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
)

// leastTimeCursor divides the records feed's cursors into seqs and times.
const leastTimeCursor = 1e15

// subscription is what a consumer asked for, but for its filter, which can change.
type subscription struct {
	cursor       cursor
	shard        model.Shard
	form         render.Form
	deflate      deflateWish
	requireHello bool
}

// selection is the part of the log that the consumer needs.
func (s *subscription) selection() model.Selection {
	selection := model.Selection{Cover: model.CoverOf(s.shard)}
	if s.form.Records {
		selection.Detail = model.WithoutProofs
	}
	return selection
}

// request is a parsed HTTP request.
type request struct {
	subscription
	filter *filter.Filter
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

func parseRequest(r *http.Request, form render.Form) (request, *refusal) {
	if r.Method != http.MethodGet {
		return request{}, &refusal{http.StatusMethodNotAllowed, "InvalidRequest", "the feed takes only GET"}
	}
	parsed := request{subscription: subscription{form: form}}
	query, err := parseQuery(r.URL.RawQuery)
	if err == nil {
		err = cmp.Or(parsed.readCursor(query), parsed.readShard(query), parsed.readFilter(query), parsed.readCompression(query, r.Header))
	}
	switch {
	case err != nil:
		return parsed, invalid("%v", err)
	case form.V2 && query.Has("zstdDictionary"):
		return parsed, &refusal{http.StatusBadRequest, "UnknownZstdDictionary", "this relay has no dictionary: use permessage-deflate"}
	case !strings.EqualFold(r.Header.Get("Upgrade"), "websocket"):
		return parsed, &refusal{http.StatusUpgradeRequired, "InvalidRequest", "the feed is a WebSocket: connect with ws:// or wss://, over HTTP/1.1"}
	}
	return parsed, nil
}

// parseQuery goes a parameter at a time, since url.ParseQuery takes fewer than a full filter has.
func parseQuery(raw string) (url.Values, error) {
	query := url.Values{}
	for parameter := range strings.SplitSeq(raw, "&") {
		one, err := url.ParseQuery(parameter)
		if err != nil {
			return nil, fmt.Errorf("the query is malformed: %w", err)
		}
		for name, values := range one {
			query[name] = append(query[name], values...)
		}
	}
	for _, name := range []string{"cursor", "shard", "compress", "requireHello", "maxMessageSizeBytes"} {
		if len(slices.Compact(query[name])) > 1 {
			return nil, fmt.Errorf("%s may be given once", name)
		}
	}
	return query, nil
}

func (r *request) readCursor(query url.Values) error {
	text := query.Get("cursor")
	if !query.Has("cursor") || (r.form.Records && text == "") {
		return nil
	}
	value, err := strconv.ParseUint(text, 10, 63)
	r.cursor.value = int64(value)
	switch {
	case err != nil && r.form.Records:
		return fmt.Errorf("cursor must be a time in microseconds, a seq, or 0 for the oldest event, but is %.40q", text)
	case err != nil:
		return fmt.Errorf("cursor must be a seq, or 0 for the oldest event, but is %.40q", text)
	case value == 0:
		r.cursor.kind = fromOldest
	case !r.form.Records:
		r.cursor.kind = afterSeq
	case value < leastTimeCursor:
		r.cursor.kind = fromSeq
	default:
		r.cursor.kind = fromTime
	}
	return nil
}

func (r *request) readShard(query url.Values) (err error) {
	if query.Has("shard") {
		r.shard, err = model.ParseShard(query.Get("shard"))
	}
	return err
}

func (r *request) readFilter(query url.Values) (err error) {
	if r.form.V2 {
		return r.readFilterV2(query)
	}
	options := jetstream.Options{WantedDIDs: query["wantedDids"]}
	if r.form.Records {
		options.WantedCollections = query["wantedCollections"]
		options.MaxMessageSizeBytes, _ = strconv.Atoi(query.Get("maxMessageSizeBytes")) // as in Jetstream, a bad value means no limit
		r.requireHello = query.Get("requireHello") == "true"
	} else if query.Has("wantedCollections") {
		return errors.New("wantedCollections would break the chains of subscribeRepos: use /subscribe")
	}
	r.filter, err = filter.New(options)
	return err
}

func (r *request) readCompression(query url.Values, header http.Header) error {
	switch asked := query.Get("compress"); {
	case r.form.Records && !r.form.V2 && (asked == "true" || strings.Contains(header.Get("Socket-Encoding"), "zstd")):
		r.form.Compression, r.deflate = render.Zstd, declineDeflate
	case asked == "deflate":
		r.deflate = alwaysDeflate
	case asked == "false":
		r.deflate = declineDeflate
	case asked != "" && (!r.form.Records || r.form.V2): // Jetstream reads any other value as none
		return fmt.Errorf("compress must be deflate, false or, on /subscribe, true for zstd, but is %.40q", asked)
	}
	return nil
}
