package public

import (
	"bytes"
	"net/http"
	"strconv"
	"time"

	"driftwood.example/driftwood/internal/api/web"
	"driftwood.example/driftwood/internal/atproto/jetstream"
)

func getZstdDictionary(w http.ResponseWriter, r *http.Request) {
	current, caching := strconv.Itoa(jetstream.DictionaryID), "no-cache" // which one is current can change
	if query := r.URL.Query(); query.Has("id") {
		switch id, err := strconv.ParseInt(query.Get("id"), 10, 64); {
		case err != nil:
			web.Fail(w, web.Errorf(http.StatusBadRequest, "InvalidRequest", "id must be a number, but is %.40q", query.Get("id")))
			return
		case id != jetstream.DictionaryID:
			web.Fail(w, web.Errorf(http.StatusNotFound, "DictionaryNotFound", "this relay's dictionary has the id %s", current))
			return
		}
		caching = "public, max-age=31536000, immutable"
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Cache-Control", caching)
	w.Header().Set("ETag", strconv.Quote(current))
	http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(jetstream.Dictionary))
}
