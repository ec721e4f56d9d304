package edge

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/render"
)

// member is a consumer of a crowd, and the index of its next message.
type member struct {
	*listener
	records bool
	next    int
}

// Only one member reads at a time, so the others' writes are cut short wherever their sockets fill.
func TestARandomCrowdThatPausesJoinsAndResumesGetsTheLog(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			runCrowd(t, rand.New(rand.NewPCG(seed, 5)))
		})
	}
}

func runCrowd(t *testing.T, random *rand.Rand) {
	w := startWorld(t, func(s *setup) { s.Patience.Stall = time.Hour })
	var payloads []model.Payload
	for range 40 {
		payloads = append(payloads, payloadOf(t, w.commit(w.accounts[0], 1, 6000), w.commit(w.accounts[1], 3, 2000), w.commit(w.accounts[2], 0, 0)))
	}
	var records []record
	grow := func(batches int) {
		before := w.log.head()
		for range batches {
			w.log.sequence(payloads[random.IntN(len(payloads))], 0, 3)
		}
		records = append(records, w.records(t, before)...)
	}
	length := func(m *member) int {
		if m.records {
			return len(records)
		}
		return int(w.log.head())
	}
	connect := func(m *member) {
		target := fmt.Sprint("/?cursor=", m.next)
		if m.records {
			target = fmt.Sprint("/subscribe?cursor=", records[m.next-1].Micros+1)
		}
		m.listener = w.listen(t, target, offerDeflate)
		require.NoError(t, m.conn.(*net.TCPConn).SetReadBuffer(128<<10))
	}
	read := func(m *member, count int) {
		for end := min(length(m), m.next+count); m.next < end; m.next++ {
			if m.records {
				m.expect(records[m.next:][:1], nil)
			} else {
				require.True(t, string(m.message()) == string(w.log.since(model.Seq(m.next))[0].frame()), "seq %d", m.next+1)
			}
		}
	}

	// What was served live is kept in small blocks, which the large ones of a replay then overlap.
	for range 4 {
		grow(1 + random.IntN(60))
		live := []*member{{next: length(&member{})}, {records: true, next: len(records)}}
		for _, m := range live {
			connect(m)
		}
		for range 100 {
			grow(1)
			read(live[0], 3)
			read(live[1], 4)
		}
		for _, m := range live {
			m.conn.Close()
		}
	}
	require.Eventually(t, func() bool {
		return w.files.Find(render.Form{Records: true}, w.log.head()-270) != nil
	}, deadline, poll)
	// Deflated ones that leave memory before they are filed are kept once they have been replayed.
	w.cache.Tend(time.Now().Add(time.Hour), 0)
	w.cache.Tend(time.Now(), 0)
	replay := &member{records: true, next: len(records) - 400}
	connect(replay)
	read(replay, 400)
	replay.conn.Close()
	require.Eventually(t, func() bool {
		return w.files.Find(render.Form{Records: true, Compression: render.Deflate}, w.log.head()-270) != nil
	}, deadline, poll)
	crowd := make([]member, 10)
	for step := range 400 {
		m := &crowd[random.IntN(len(crowd))]
		switch action := random.IntN(20); {
		case m.listener == nil || action < 3:
			if m.listener != nil {
				m.conn.Close()
			}
			m.records = step%3 > 0
			m.next = 1 + random.IntN(length(m))
			connect(m)
		case action == 3:
			m.conn.Close()
			connect(m)
		case action == 4:
			grow(10)
		case action < 7:
			w.cache.Tend(time.Now().Add(time.Minute), 0)
		default:
			read(m, random.IntN(60))
		}
	}
	for i := range crowd {
		read(&crowd[i], length(&crowd[i]))
	}
}
