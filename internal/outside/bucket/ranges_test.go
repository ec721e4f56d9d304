package bucket_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/outside/bucket"
	"driftwood.example/driftwood/internal/system/machine"
	"driftwood.example/driftwood/test/fakebucket"
)

func TestAListingInRangesIsWholeWhereverAServerBegins(t *testing.T) {
	server := fakebucket.Start(t)
	b := open(t, server.URL, "s3://archive/relay")
	var names []string
	for i := range 30 {
		names = append(names, fmt.Sprintf("s/%02d-x", i))
		require.NoError(t, b.Put(t.Context(), names[i], []byte("x")))
	}
	splits := []string{"s/00", "s/10", "s/10+", "s/20", "s/40"}
	// The count is taken first, since a request that a later case gives up can reach the server during the next.
	for _, c := range []struct {
		name   string
		begin  func(asked string) string
		refuse bool
	}{
		{name: "where it is told", begin: func(asked string) string { return asked }},
		{name: "at the start", begin: func(string) string { return "" }},
		{name: "a little late", begin: func(asked string) string { return asked + "~" }},
		{name: "at the end", begin: func(string) string { return "~" }},
		{name: "nowhere", refuse: true},
	} {
		var wholes atomic.Int64
		server.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
			query := r.URL.Query()
			if !query.Has("start-after") {
				wholes.Add(1)
				return false
			} else if c.refuse {
				return fakebucket.Refuse(http.StatusNotImplemented, "NotImplemented")(w, r)
			}
			query.Set("start-after", c.begin(query.Get("start-after")))
			r.URL.RawQuery = query.Encode()
			return false
		})
		require.Equal(t, names, list(t, b, "s/", splits...), c.name)
		if c.name == "where it is told" {
			require.EqualValues(t, 1, wholes.Load(), "the ranges were read for nothing")
		}
		objects, err := b.List(t.Context(), bucket.Names{Folder: "s/", End: "s/15", Splits: splits})
		require.NoError(t, err)
		require.Len(t, objects, 15, c.name)
	}
}

func TestParsingALongListingGivesItsSlotBack(t *testing.T) {
	server := fakebucket.Start(t)
	b := open(t, server.URL, "s3://archive")
	page := "<ListBucketResult>" + strings.Repeat("<Contents><Key>a</Key></Contents>", 1000)
	for _, end := range []string{"</ListBucketResult>", "<Contents><Size>x</Size></Contents>"} {
		server.SetFault(func(w http.ResponseWriter, _ *http.Request) bool { fmt.Fprint(w, page, end); return true })
		for range machine.Cores() + 1 { // the last would wait for ever
			_, err := b.List(t.Context(), bucket.Names{})
			require.Equal(t, end == "</ListBucketResult>", err == nil)
			require.Equal(t, err == nil, b.Purge(t.Context(), bucket.Names{}, everything) == nil)
		}
	}
}

func TestAListingThatIsOutOfOrderIsReadInOnePiece(t *testing.T) {
	server := fakebucket.Start(t)
	names := []string{"a1", "b2", "b1", "a2"}
	server.SetFault(func(w http.ResponseWriter, r *http.Request) bool {
		fmt.Fprint(w, "<ListBucketResult>")
		for _, name := range names {
			if name > r.URL.Query().Get("start-after") {
				fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
			}
		}
		fmt.Fprint(w, "</ListBucketResult>")
		return true
	})
	require.ElementsMatch(t, names, list(t, open(t, server.URL, "s3://archive"), "", "b"))
}
