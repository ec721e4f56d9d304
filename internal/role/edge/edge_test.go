package edge

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/gobwas/ws"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/edge/stream"
)

// refused asks for a stream that must be refused, and returns the status and message.
func (e *testEdge) refused(t *testing.T, method, query string, upgrade bool) (int, string) {
	request := httptest.NewRequest(method, "/?"+query, nil)
	request.RemoteAddr = "127.0.0.1:1"
	if upgrade {
		request.Header.Set("Upgrade", "WebSocket")
	}
	response := httptest.NewRecorder()
	e.ServeHTTP(response, request)
	var body struct{ Error, Message string }
	require.NoError(t, json.Unmarshal(response.Body.Bytes(), &body))
	require.NotEmpty(t, body.Error)
	return response.Code, body.Message
}

func TestBadRequestsAreRefusedBeforeTheUpgrade(t *testing.T) {
	t.Parallel()
	e := startLone(t)
	for query, cause := range map[string]string{
		"cursor=abc": "cursor", "cursor=-1": "cursor", "cursor=1.5": "cursor",
		"cursor=99999999999999999999": "cursor", "cursor=1&cursor=2": "once", "cursor=%zz": "malformed", "cursor=1;x": "malformed",
		"shard=4/4": "shard", "shard=0/0": "shard", "shard=1": "shard", "shard=-1/2": "shard", "shard=1/2/3": "shard", "shard=": "shard",
	} {
		status, message := e.refused(t, http.MethodGet, query, true)
		require.Equal(t, http.StatusBadRequest, status, query)
		require.Contains(t, message, cause, query)
	}
	status, _ := e.refused(t, http.MethodPost, "", true)
	require.Equal(t, http.StatusMethodNotAllowed, status)
	status, _ = e.refused(t, http.MethodGet, "", false)
	require.Equal(t, http.StatusUpgradeRequired, status)
}

func TestConnectionLimits(t *testing.T) {
	t.Parallel()
	for want, limit := range map[int]func(*setup){
		http.StatusTooManyRequests:    func(s *setup) { s.MaxPerAddress = 2 },
		http.StatusServiceUnavailable: func(s *setup) { s.MaxConsumers = 2 },
	} {
		e := startLone(t, limit)
		first := e.connect(t, "", 0)
		e.connect(t, "", 0)
		status, _ := e.refused(t, http.MethodGet, "", true)
		require.Equal(t, want, status)
		first.conn.Close()
		require.Eventually(t, func() bool { // the edge must first notice
			conn, _, _, err := ws.Dial(t.Context(), "ws"+strings.TrimPrefix(e.server.URL, "http"))
			if err == nil {
				t.Cleanup(func() { conn.Close() })
			}
			return err == nil
		}, deadline, poll)
		status, _ = e.refused(t, http.MethodGet, "", true)
		require.Equal(t, want, status)
	}
}

func TestStoppingSendsConsumersElsewhere(t *testing.T) {
	eachTransport(t, func(t *testing.T, transport func(*setup)) {
		e := startLone(t, transport)
		e.log.add(40, 100, 5000)
		e.connect(t, "cursor=0", 0) // never reads, and must not hold up the stop
		e.awaitStall(t, 1, 50*time.Millisecond)
		live := e.connect(t, "", e.log.head())
		e.stop()
		live.expectClose(live.frame(), ws.StatusGoingAway)
		status, _ := e.refused(t, http.MethodGet, "", true)
		require.Equal(t, http.StatusServiceUnavailable, status)
	})
}

// startOneOfTwo starts an edge whose consumers have somewhere else to go.
func startOneOfTwo(t *testing.T) *testEdge {
	e := startLone(t, func(s *setup) { s.linger = 100 * time.Millisecond })
	e.log.join(model.Node{ID: 2, Addr: "elsewhere", Roles: model.Edge})
	return e
}

func TestAnEdgeThatIsCutOffClosesItsConsumersAndRecovers(t *testing.T) {
	t.Parallel()
	for name, cut := range map[string]func(*testEdge, bool){
		"from the leader": func(e *testEdge, cut bool) { e.log.silent.Store(cut) },
		"from the stores": func(e *testEdge, cut bool) { e.stores.broken.Store(cut) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e := startOneOfTwo(t)
			c := e.connect(t, "", 0)
			require.Eventually(t, func() bool { return len(e.config.Control.View().Nodes) == 2 }, deadline, poll)
			cut(e, true)
			e.log.add(1, 5, 100)
			require.Eventually(t, func() bool { return e.Health() != nil }, deadline, poll)
			c.expectClose(c.frame(), ws.StatusGoingAway)
			cut(e, false)
			require.Eventually(t, func() bool { return e.Health() == nil }, deadline, poll)
			e.connect(t, "cursor=0", 0).expectAll()
		})
	}
}

func TestAnElectionClosesNobody(t *testing.T) {
	e := startOneOfTwo(t)
	c := e.connect(t, "", 0)
	e.log.silent.Store(true)
	e.log.add(1, 5, 100)
	time.AfterFunc(500*time.Millisecond, func() { e.log.silent.Store(false) })
	e.connect(t, "cursor=0", 0).expectAll()
	c.expectAll()
}

func TestEdgesThatAllLackALeaderCloseNobody(t *testing.T) {
	t.Parallel()
	edges := startTree(t, 3, deadline)
	log, c := edges[0].log, edges[0].connect(t, "", 0)
	edges[2].config.Net.Close() // as if it had been the leader
	log.silent.Store(true)
	require.Eventually(t, func() bool { return edges[0].Health() != nil }, deadline, poll)
	time.Sleep(time.Second)
	log.silent.Store(false)
	log.add(1, 5, 100)
	c.expectAll()
}

func TestAnEdgeThatIsStuckWhileAPeerGoesOnClosesItsConsumers(t *testing.T) {
	t.Parallel()
	edges := startTree(t, 3, deadline, func(s *setup) { s.maxStuck = defaultTuning.maxStuck })
	for _, peer := range edges[1:] { // or it would take the feed from there
		parentFaults["hangs"](peer)
	}
	c := edges[0].connect(t, "shard=0/2", 0)
	edges[0].stores.broken.Store(true)
	start := time.Now()
	c.log.add(1, 5, 100)
	c.expectClose(c.frame(), ws.StatusGoingAway)
	require.Less(t, time.Since(start), hopelessChecks*healthInterval)
}

func TestAnEdgeWithoutReadersFetchesNothing(t *testing.T) {
	t.Parallel()
	e := startLone(t, func(s *setup) { s.linger = 10 * time.Millisecond })
	c := e.connect(t, "", 0)
	e.log.add(1, 5, 100)
	c.expectAll()
	c.conn.Close()
	require.Eventually(t, func() bool { return !e.feed.Check(time.Now()).Running }, deadline, poll)
	require.Never(t, func() bool {
		e.log.add(1, 5, 100)
		return e.stores.reads.Load() > 1
	}, 300*time.Millisecond, 20*time.Millisecond)
	e.connect(t, "cursor=3", 3).expectAll()
}

func TestConsumersAreDescribed(t *testing.T) {
	t.Parallel()
	registry := prometheus.NewPedanticRegistry()
	e := startLone(t, func(s *setup) { s.Metrics = registry })
	e.log.add(40, 100, 5000)
	c := e.connect(t, "cursor=0&shard=0/1", 0)
	e.awaitStall(t, 1, 300*time.Millisecond)
	got := e.Consumers()[0]
	require.Equal(t, stream.Description{
		ID: 1, Address: netip.MustParseAddr("127.0.0.1"), UserAgent: "checker/1", Since: got.Since, Shard: "0/1",
		Cursor: got.Events, LagEvents: 4000 - got.Events, Events: got.Events, Bytes: got.Bytes, Form: "frames", Blocked: got.Blocked, Problem: got.Problem,
		LagTime: time.Duration(40-(got.Events+99)/100) * time.Millisecond,
	}, got)

	c.expectAll()
	require.Eventually(t, func() bool { return e.Consumers()[0].Events == 4000 }, deadline, poll)
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		values[family.GetName()] = family.GetMetric()[0].GetCounter().GetValue()
	}
	require.InDelta(t, 4000*5100, values["driftwood_edge_sent_bytes_total"], 1e6)
}
