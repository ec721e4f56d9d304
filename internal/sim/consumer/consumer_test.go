package consumer_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/stretchr/testify/assert"

	"driftwood.example/driftwood/internal/sim/consumer"
	"driftwood.example/driftwood/internal/sim/frame"
	netframe "driftwood.example/driftwood/internal/sim/network/frame"
	"driftwood.example/driftwood/internal/sim/scenario"
)

func event(seq uint64, size int) []byte {
	return netframe.Identity("did:web:a.test", strings.Repeat("h", size), time.Unix(0, 0)).Append(nil, seq)
}

// edge runs serve for the consumer with the given cursor, and then stays silent.
func edge(t *testing.T, cursor string, serve func(net.Conn)) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.FormValue("cursor") != cursor {
			return
		}
		if conn, _, _, err := ws.UpgradeHTTP(r, w); err == nil {
			context.AfterFunc(t.Context(), func() { conn.Close() })
			serve(conn)
		}
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestResumesElsewhereAfterSilenceAnErrorAndACut(t *testing.T) {
	events := [][]byte{event(1, 1), event(2, 1<<20), event(3, 1000), event(4, 1)}
	c := consumer.New(consumer.Spec{Until: 4}, []string{
		edge(t, "", func(conn net.Conn) { _ = wsutil.WriteServerBinary(conn, events[0]) }),
		edge(t, "1", func(conn net.Conn) {
			_ = wsutil.WriteServerBinary(conn, events[1])
			_ = wsutil.WriteServerBinary(conn, netframe.Error(consumer.ConsumerTooSlow))
		}),
		edge(t, "2", func(conn net.Conn) {
			_ = ws.WriteFrame(conn, ws.NewFrame(ws.OpBinary, false, events[2][:100]))
			_ = ws.WriteFrame(conn, ws.NewPongFrame(nil))
			_ = ws.WriteFrame(conn, ws.NewFrame(ws.OpContinuation, true, events[2][100:]))
			_, _ = conn.Write(ws.MustCompileFrame(ws.NewBinaryFrame(events[3]))[:20])
			conn.Close()
		}),
		edge(t, "3", func(conn net.Conn) { _ = wsutil.WriteServerBinary(conn, events[3]) }),
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c.Run(ctx, time.Now())

	var want consumer.Digests
	for i, data := range events {
		want.Add(int64(i+1), frame.Hash(data))
	}
	record := c.Record()
	assert.Equal(t, want, record.Digests)
	assert.Equal(t, 1, record.TooSlow)
	assert.Empty(t, record.Broken)
}

func TestResumesFromTheStartIfNoEventHasComeYet(t *testing.T) {
	c := consumer.New(consumer.Spec{Until: 1}, []string{
		edge(t, "", func(conn net.Conn) { conn.Close() }),
		edge(t, "0", func(conn net.Conn) { _ = wsutil.WriteServerBinary(conn, event(1, 1)) }),
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c.Run(ctx, time.Now())
	assert.EqualValues(t, 1, c.Status().Last)
}

func TestALateConsumerOfRecordsFindsItsCursorAfterANoticeOfProgress(t *testing.T) {
	const progress, line = `{"time_us":100,"cursor":6,"kind":"progress"}`, `{"did":"did:web:a.test","time_us":200,"cursor":7,"kind":"identity"}`
	group := scenario.ConsumerGroup{Records: true, Join: 2 * time.Millisecond, Behind: time.Millisecond}
	c := consumer.New(consumer.Spec{ConsumerGroup: group, Until: 7}, []string{
		edge(t, "", func(conn net.Conn) {
			_ = wsutil.WriteServerText(conn, []byte(progress))
			_ = wsutil.WriteServerText(conn, []byte(line))
		}),
		edge(t, "200", func(conn net.Conn) { _ = wsutil.WriteServerText(conn, []byte(line)) }),
	})
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	c.Run(ctx, time.Now())
	assert.EqualValues(t, 6, c.Record().After)
	assert.EqualValues(t, 7, c.Status().Last)
}

func TestArrivalsAreNeverEarlyAndAtMostAMillisecondLate(t *testing.T) {
	const begin, step = 1_800_000_000e6, 70
	record := consumer.NewRecord(consumer.Spec{})
	for seq := range int64(5000) {
		_, _ = record.Add(event(uint64(seq+1), 1), begin+(seq+1)*step)
	}
	seq := int64(1)
	for mark := range record.Arrivals {
		for ; seq <= mark.Seq; seq++ {
			assert.InDelta(t, begin+seq*step+500, mark.Time, 500)
		}
	}
	assert.EqualValues(t, 5001, seq)
	assert.Less(t, len(record.Marks), 1500)
}
