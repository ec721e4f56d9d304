package main

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/fakewindow"
)

func load(path string, segments int, archived bool) (*fakewindow.Window, traffic) {
	var c contents
	check(codec.Unmarshal(must(os.ReadFile(path+".rows")), &c))
	w, rest := fakewindow.New(context.Background()), mapped(must(os.Open(path)))
	for _, s := range c.Rows[:min(segments, len(c.Rows))] {
		s.Archived = archived
		w.Append(s)
		w.Files[s.ID], rest = rest[:s.Size], rest[s.Size:]
	}
	return w, c.Traffic
}

// serveCluster answers as a leader and a store do, and returns their address.
func serveCluster(w *fakewindow.Window) string {
	peers := network()
	w.Lead(peers, model.Node{ID: 1, Addr: peers.Addr(), Roles: model.Store | model.Sequencer})
	control.ConfirmBounds.Handle(peers, func(context.Context, *control.None) (*control.Bounds, error) { return new(w.Bounds()), nil })
	extent.BulkRead.Handle(peers, func(ctx context.Context, r *extent.ReadRequest) (*extent.ReadReply, error) {
		from := model.PagedSize(r.Offset)
		data, err := w.ReadPaged(ctx, nil, r.Extent, from, min(model.PagedSize(r.Limit), uint32(len(w.Files[r.Extent]))-from))
		records := make([]byte, 0, r.Limit)
		for page := range slices.Chunk(data, model.PageSize) {
			header := extent.Header(model.Location{
				Extent: r.Extent, Offset: r.Offset + uint32(len(records)), Length: uint32(extent.HeaderSize + len(page)), Checksum: extent.Checksum(page),
			})
			records = append(append(records, header[:]...), page...)
		}
		return &extent.ReadReply{Records: records}, err
	})
	return peers.Addr()
}

// serveBucket answers reads of ranges after a delay, and returns its URL.
func serveBucket(w *fakewindow.Window, delay time.Duration) string {
	return httptest.NewServer(http.HandlerFunc(func(answer http.ResponseWriter, r *http.Request) {
		var id model.ExtentID
		var first, last uint32
		must(fmt.Sscanf(r.URL.Path+" "+r.Header.Get("Range"), "/window/%d/%d-%d.segment bytes=%d-%d", new(int), new(int), &id, &first, &last))
		time.Sleep(delay)
		answer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/*", first, last))
		answer.Header().Set("Content-Length", fmt.Sprint(last+1-first))
		answer.WriteHeader(http.StatusPartialContent)
		_, _ = answer.Write(must(w.ReadPaged(r.Context(), nil, id, first, last+1-first))) // the edge may have gone
	})).URL
}
