// Package admit reads what a consumer asks for. Package access decides whether it may have that.
package admit

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"driftwood.example/driftwood/internal/atproto/jetstream"
	"driftwood.example/driftwood/internal/cluster/access"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/filter"
	"driftwood.example/driftwood/internal/role/edge/render"
)

// maxNames bounds a query's parameters, since each new name takes many times its text in memory.
const maxNames = 100

// Cursor is where a consumer asked to start.
type Cursor struct {
	Kind  CursorKind
	Value int64 // as the consumer gave it
}

// CursorKind says what a cursor's value means.
type CursorKind uint8

// The kinds of cursor.
const (
	FromHead CursorKind = iota
	FromOldest
	AfterSeq // as subscribeRepos means a seq
	FromSeq  // as the records feed means one
	FromTime
)

// Subscription is what a consumer asked for, but for its filter, which can change.
type Subscription struct {
	Cursor       Cursor
	Shard        model.Shard
	Form         render.Form
	Deflate      DeflateWish
	RequireHello bool
}

// Selection is the part of the log that the consumer needs.
func (s *Subscription) Selection() model.Selection {
	selection := model.Selection{Cover: model.CoverOf(s.Shard)}
	if s.Form.Records {
		selection.Detail = model.WithoutProofs
	}
	return selection
}

// Request is a parsed HTTP request.
type Request struct {
	Subscription
	Filter *filter.Filter
}

// Parse reads a request for a feed.
func Parse(r *http.Request, form render.Form) (Request, *Refusal) {
	if r.Method != http.MethodGet {
		return Request{}, access.Refuse(http.StatusMethodNotAllowed, "InvalidRequest", "the feed takes only GET")
	}
	parsed := Request{Subscription: Subscription{Form: form}}
	query, err := parseQuery(r.URL.RawQuery)
	if err == nil {
		err = cmp.Or(checkNames(query, form), parsed.readCursor(query), parsed.readTime(query), parsed.readShard(query), parsed.readFilter(query), parsed.readCompression(query, r.Header))
	}
	switch {
	case err != nil:
		return parsed, Invalid("%v", err)
	case query.Has("zstdDictionary") && query.Get("zstdDictionary") != strconv.Itoa(jetstream.DictionaryID):
		return parsed, access.Refuse(http.StatusBadRequest, "UnknownZstdDictionary", "this relay's dictionary has the id %d", jetstream.DictionaryID)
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
		if len(query) > maxNames {
			return nil, fmt.Errorf("the query has over %d different parameters", maxNames)
		}
	}
	for _, name := range []string{"cursor", "fromTime", "zstdDictionary", "shard", "compress", "requireHello", "maxMessageSizeBytes"} {
		if len(slices.Compact(query[name])) > 1 {
			return nil, fmt.Errorf("%s may be given once", name)
		}
	}
	return query, nil
}

func (r *Request) readCursor(query url.Values) error {
	text := query.Get("cursor")
	if text == "" { // stock clients send the name alone when they have no cursor
		return nil
	}
	value, err := strconv.ParseUint(text, 10, 63)
	r.Cursor.Value = int64(value)
	switch {
	case err != nil && r.Form.Records:
		return fmt.Errorf("cursor must be a time in microseconds, a seq, or 0 for the oldest event, but is %.40q", text)
	case err != nil:
		return fmt.Errorf("cursor must be a seq, or 0 for the oldest event, but is %.40q", text)
	case value == 0:
		r.Cursor.Kind = FromOldest
	case !r.Form.Records:
		r.Cursor.Kind = AfterSeq
	case value < control.LeastTimeCursor:
		r.Cursor.Kind = FromSeq
	default:
		r.Cursor.Kind = FromTime
	}
	return nil
}

// checkNames refuses the parameters of the other feeds. To ignore one would give a consumer what it did not ask for.
func checkNames(query url.Values, form render.Form) error {
	foreign, advice := []string{"wantedCollections", "collections", "kinds", "dids", "zstdDictionary", "wantedSubjects", "subjects"},
		"subscribeRepos takes wantedDids; a filter of collections or subjects would break its chains, so use /subscribe for that"
	switch {
	case form.V2:
		foreign, advice = []string{"wantedDids", "wantedCollections", "wantedSubjects", "requireHello", "fromTime"}, "this stream takes dids, collections, subjects, kinds and cursor"
	case form.Records:
		foreign, advice = []string{"dids", "collections", "subjects", "kinds", "zstdDictionary", "fromTime"}, "/subscribe takes wantedDids, wantedCollections, wantedSubjects, compress and cursor"
	}
	if i := slices.IndexFunc(foreign, query.Has); i >= 0 {
		return fmt.Errorf("%s is a parameter of another feed: %s", foreign[i], advice)
	}
	return nil
}

// readTime reads where subscribeRepos is to start, for a consumer whose cursor is another relay's.
func (r *Request) readTime(query url.Values) error {
	if !query.Has("fromTime") {
		return nil
	}
	if query.Get("cursor") != "" {
		return errors.New("give fromTime or cursor, not both: fromTime until this relay has sent a seq, and then that as the cursor")
	}
	text := query.Get("fromTime")
	micros, err := strconv.ParseInt(text, 10, 64)
	if date, notDate := time.Parse(time.RFC3339, text); notDate == nil {
		micros, err = date.UnixMicro(), nil
	}
	if err != nil || micros < control.LeastTimeCursor {
		return fmt.Errorf("fromTime must be a time after 2001, such as 2027-01-08T12:00:00Z, or one in Unix microseconds, but is %.40q", text)
	}
	r.Cursor = Cursor{FromTime, micros}
	return nil
}

func (r *Request) readShard(query url.Values) (err error) {
	if query.Has("shard") {
		r.Shard, err = model.ParseShard(query.Get("shard"))
	}
	return err
}

func (r *Request) readFilter(query url.Values) (err error) {
	if r.Form.V2 {
		return r.readFilterV2(query)
	}
	options := jetstream.Options{WantedDIDs: query["wantedDids"]}
	if r.Form.Records {
		options.WantedCollections, options.WantedSubjects = query["wantedCollections"], query["wantedSubjects"]
		options.MaxMessageSizeBytes, _ = strconv.Atoi(query.Get("maxMessageSizeBytes")) // as in Jetstream, a bad value means no limit
		r.RequireHello = query.Get("requireHello") == "true"
	}
	r.Filter, err = filter.New(options)
	return err
}

func (r *Request) readFilterV2(query url.Values) (err error) {
	size, err := strconv.ParseUint(query.Get("maxMessageSizeBytes"), 10, 32)
	if err != nil && query.Has("maxMessageSizeBytes") {
		return errors.New("maxMessageSizeBytes must be a whole number below 2^32")
	}
	r.Filter, err = filter.New(jetstream.Options{
		WantedDIDs: query["dids"], WantedCollections: query["collections"], WantedSubjects: query["subjects"],
		Kinds: query["kinds"], MaxMessageSizeBytes: int(size),
	})
	return err
}

func (r *Request) readCompression(query url.Values, header http.Header) error {
	switch asked := query.Get("compress"); {
	case query.Has("zstdDictionary"), r.Form.Records && !r.Form.V2 && (asked == "true" || strings.Contains(header.Get("Socket-Encoding"), "zstd")):
		r.Form.Compression, r.Deflate = render.Zstd, DeclineDeflate
	case asked == "deflate":
		r.Deflate = AlwaysDeflate
	case asked == "false":
		r.Deflate = DeclineDeflate
	case asked != "" && (!r.Form.Records || r.Form.V2): // Jetstream reads any other value as none
		return fmt.Errorf("compress must be deflate, false or, on /subscribe, true for zstd, but is %.40q", asked)
	}
	return nil
}
