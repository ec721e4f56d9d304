package directory

import (
	"bytes"
	"context"
	"time"

	"github.com/gobwas/ws"

	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/work"
)

const (
	// The reference replays only its last week, so a stream that has refused is asked again after so many pages.
	pagesBetweenReplays = 100
	// A stream that gives no page within replayPatience has caught up, or is no faster than pages are.
	replayPatience = 5 * time.Second
)

// replay imports from the stream for as long as that gives pages. However it ends, pages go on from there: only they show the feed's end.
// It asks for the last operation again, since a stream that ignores its cursor would leave out all before the present.
func (m *importer) replay(ctx context.Context) (more bool, err error) {
	if err := m.awaitSpareTurn(ctx); err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	overdue := time.AfterFunc(replayPatience, cancel)
	defer overdue.Stop()
	socket, err := m.client.trusted.OpenSocket(ctx, string(m.url)+"/export/stream?cursor="+m.after.plus(-1).String())
	if err != nil {
		return true, nil //nolint:nilerr // a directory need have no stream
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	if last := m.streamed(socket, 1); len(last) == 0 || !last[0].isAt(m.after) {
		return true, nil
	}
	for {
		overdue.Reset(replayPatience)
		page := m.streamed(socket, pageSize)
		overdue.Stop()
		if len(page) == 0 || page[0].seq <= m.after.Seq {
			return true, nil
		}
		if more, err = m.take(page); err != nil || !more || len(page) < pageSize {
			return more, err
		}
	}
}

// streamed reads up to so many operations, with none left out between them.
func (m *importer) streamed(socket *outbound.Socket, count int) []entry {
	var lines bytes.Buffer
	for count > 0 && lines.Len() < maxPageBytes/2 {
		kind, message, err := socket.Receive(outbound.Allocate)
		if err != nil {
			break
		}
		if kind != ws.OpPong {
			lines.Write(bytes.TrimSpace(message))
			lines.WriteByte('\n')
			count--
		}
	}
	page, _ := m.client.readPage(&lines, work.Upkeep) // a page from /export then says what is wrong
	return page
}
