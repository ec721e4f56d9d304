package ingest

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/bluesky-social/indigo/api/atproto"
	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/verify"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/cluster/rpc"
	"driftwood.example/driftwood/internal/outside/outbound"
	"driftwood.example/driftwood/internal/system/files"
	"driftwood.example/driftwood/internal/system/memory"
	"driftwood.example/driftwood/internal/system/wait"
	"driftwood.example/driftwood/test/atptest"
)

// cluster is a sequencer and a store in memory, with the role running against them.
type cluster struct {
	t      testing.TB
	ingest *Ingest

	mu          sync.Mutex
	session     model.Session
	applied     uint64
	extents     model.ExtentID
	version     uint64
	hosts       []model.Host
	directory   map[string]model.Identity
	payloads    map[model.Location]model.Payload
	claims      []model.Claim
	reports     map[model.HostID]model.HostReport
	watched     map[model.HostID]bool
	lookupTakes time.Duration
	following   model.Following
	diskFree    int64
	loseReceipt func(*model.Batch) bool
	relayed     model.Relayed                              // of every account
	fetch       func(context.Context, *event.Event) []byte // stands in for a host's missing records
	peers       []model.Node
	cut         bool // from the directory and the peers
}

func newCluster(t testing.TB) *cluster { return newClusterWith(t, 10_000) }

func newClusterWith(t testing.TB, slots int) *cluster {
	c := &cluster{
		t: t, version: 1, directory: map[string]model.Identity{}, payloads: map[model.Location]model.Payload{},
		reports: map[model.HostID]model.HostReport{}, watched: map[model.HostID]bool{},
		loseReceipt: func(*model.Batch) bool { return false },
	}
	network := rpc.NewLone()
	c.serve(network)
	client := control.NewClient(network, []string{rpc.LoneAddr}, func() control.Heartbeat { return control.Heartbeat{} })
	sockets, _ := files.Budget{Streams: slots, Hosts: slots}.NewSlots()
	c.ingest = New(Config{
		Memory: memory.Divide(memory.Least).Intake, Sockets: sockets,
		Self: 1, Net: network, Control: client, Outbound: outbound.New(outbound.Config{AllowPrivate: true}), Verifier: verify.New(),
		DialDirectory: c.probe,
		ExtentAge:     time.Minute, Watcher: c, Log: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
	})
	var running sync.WaitGroup
	running.Go(func() { client.Run(t.Context()) })
	running.Go(func() { require.NoError(t, c.ingest.Run(t.Context())) })
	t.Cleanup(running.Wait)
	return c
}

func (c *cluster) locked(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func (c *cluster) probe(context.Context) (err error) {
	c.locked(func() {
		if c.cut {
			err = rpc.ErrUnreachable
		}
	})
	return err
}

func (c *cluster) Watch(h model.Host)     { c.locked(func() { c.watched[h.ID] = true }) }
func (c *cluster) Rest(h *model.Host)     { c.Watch(*h) }
func (c *cluster) Forget(id model.HostID) { c.locked(func() { delete(c.watched, id) }) }

func answer[Q, A any](c *cluster, network *rpc.Network, method rpc.Method[Q, A], serve func(Q) A) {
	method.Handle(network, func(_ context.Context, request *Q) (reply *A, _ error) {
		c.locked(func() { reply = new(serve(*request)) })
		return reply, nil
	})
}

func (c *cluster) serve(network *rpc.Network) {
	self := model.Node{ID: 1, Addr: rpc.LoneAddr, Roles: model.AllRoles, Voter: true}
	answer(c, network, control.Beat, func(control.Heartbeat) control.HeartbeatReply {
		view := &model.View{Version: uint64(1 + len(c.peers)), ClusterVersion: model.NewestVersion, SyncCopies: 1, Nodes: append([]model.Node{self}, c.peers...)}
		return control.HeartbeatReply{Term: 1, Leading: true, Time: time.Now(), TimeProved: true, View: view, Bounds: control.Bounds{Head: model.Seq(len(c.claims))}, Following: c.following, DiskShare: model.DiskShare{Free: c.diskFree, Recent: time.Minute}}
	})
	answer(c, network, control.CheckTime, func(control.None) control.HeartbeatReply {
		return control.HeartbeatReply{Time: time.Now(), TimeProved: true}
	})
	answer(c, network, control.BeginSession, func(model.NodeID) model.Session {
		c.session, c.applied = c.session+1, 0
		return c.session
	})
	answer(c, network, control.OpenExtent, func(control.ExtentRequest) model.Extent {
		c.extents++
		return model.Extent{ID: c.extents, Stores: []model.NodeID{1}}
	})
	answer(c, network, control.Identities, func(dids []string) []control.StoredIdentity {
		return slices.Repeat([]control.StoredIdentity{{Relayed: c.relayed}}, len(dids))
	})
	control.LookupFor.Handle(network, func(ctx context.Context, wanted *control.Wanted) (found *model.Identity, _ error) {
		var takes time.Duration
		c.locked(func() { found, takes = new(c.directory[wanted.DID]), c.lookupTakes })
		wait.Sleep(ctx, takes)
		return found, nil
	})
	answer(c, network, control.ReportHosts, func(reports []model.HostReport) control.None {
		for _, report := range reports {
			c.reports[report.Host] = report
		}
		return control.None{}
	})
	control.Assignments.Handle(network, c.assignments)
	control.Submit.Handle(network, c.submit)
	extent.AppendCall.Handle(network, c.store)
}

func (c *cluster) assignments(ctx context.Context, request *control.AssignmentsRequest) (*control.AssignmentsReply, error) {
	wait.Sleep(ctx, 5*time.Millisecond)
	c.mu.Lock()
	defer c.mu.Unlock()
	reply := &control.AssignmentsReply{Version: c.version}
	for _, h := range c.hosts {
		switch {
		case request.Since == c.version:
		case h.Node == 0:
			reply.Gone = append(reply.Gone, h.ID)
		default:
			reply.Hosts = append(reply.Hosts, h)
		}
	}
	return reply, ctx.Err()
}

func (c *cluster) store(_ context.Context, pipe *rpc.Pipe[extent.Synced, extent.AppendRequest]) error {
	for {
		record, err := pipe.Recv()
		if err != nil {
			return err
		}
		c.locked(func() { c.payloads[record.At] = record.Payload })
		if err := pipe.Send(&extent.Synced{Extent: record.At.Extent, End: record.At.End()}); err != nil {
			return err
		}
	}
}

func (c *cluster) submit(_ context.Context, pipe *rpc.Pipe[model.Receipt, model.Batch]) error {
	for {
		batch, err := pipe.Recv()
		if err == nil {
			c.locked(func() { err = c.apply(batch) })
		}
		if err == nil {
			err = pipe.Send(&model.Receipt{Number: batch.Number, Debtor: new(model.Debtor)})
		}
		if err != nil {
			return err
		}
	}
}

func (c *cluster) apply(batch *model.Batch) error {
	switch {
	case batch.Session != c.session:
		return control.ErrSessionOver
	case batch.Number <= c.applied:
		return nil
	case batch.Number != c.applied+1:
		c.t.Errorf("batch %d came after %d", batch.Number, c.applied)
	}
	c.applied++
	payload := c.payloads[batch.Location]
	delete(c.payloads, batch.Location)
	for _, claim := range batch.Claims {
		c.claims = append(c.claims, claim)
		if claim.Kind == model.ClaimRefusal {
			continue
		}
		stored, rest, err := payload.Next()
		payload = rest
		if err != nil || stored.ShardKey != model.ShardKey(claim.DID) {
			c.t.Errorf("the claim for seq %d has no stored event", claim.HostSeq)
		}
	}
	for _, frame := range batch.Shelved {
		stored, rest, err := payload.Next()
		if payload = rest; err != nil || stored.ShardKey != model.ShardKey(frame.DID) {
			c.t.Errorf("seq %d is not stored", frame.Seq)
		}
	}
	if len(payload) > 0 {
		c.t.Errorf("batch %d has events without a claim", batch.Number)
	}
	for _, progress := range batch.Progress {
		if h := &c.hosts[progress.Host-1]; h.Assignment == progress.Assignment {
			h.Position = progress.Position
		}
	}
	if c.loseReceipt(batch) {
		return errors.New("the leader has changed")
	}
	return nil
}

func (c *cluster) await(what string, condition func() bool) {
	c.t.Helper()
	require.Eventually(c.t, func() (ok bool) {
		c.locked(func() { ok = condition() })
		return ok
	}, 30*time.Second, 2*time.Millisecond, what)
}

// pds is a host. Its frames have the seqs 1, 2, ... unless a test says otherwise.
type pds struct {
	cluster *cluster
	id      model.HostID
	name    string
	server  *httptest.Server

	mu      sync.Mutex
	frames  [][]byte
	expired int // frames
	cursors []int
	conns   []net.Conn
}

func (c *cluster) newPDS() *pds {
	p := &pds{cluster: c}
	p.server = httptest.NewServer(p)
	c.t.Cleanup(func() { p.server.Close(); p.hangUp() })
	p.name = strings.Replace(p.server.URL, "http://127.0.0.1", "localhost", 1)
	c.locked(func() {
		p.id = model.HostID(len(c.hosts) + 1)
		c.hosts = append(c.hosts, model.Host{ID: p.id, Name: p.name})
	})
	return p
}

func (p *pds) change(edit func(*model.Host)) {
	p.cluster.locked(func() {
		edit(&p.cluster.hosts[p.id-1])
		p.cluster.version++
	})
}

func (p *pds) assign() { p.change(func(h *model.Host) { h.Node, h.Assignment = 1, h.Assignment+1 }) }

func (p *pds) account(name string) *atptest.Account {
	a := atptest.NewAccount(name)
	p.cluster.locked(func() { p.cluster.directory[a.DID] = model.Identity{Host: p.name, Key: a.Key} })
	return a
}

func (p *pds) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	conn, _, _, err := ws.UpgradeHTTP(r, w)
	if err != nil {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	cursor, _ := strconv.Atoi(r.URL.Query().Get("cursor"))
	p.cursors, p.conns = append(p.cursors, cursor), append(p.conns, conn)
	if cursor < p.expired {
		cursor = p.expired
		_ = wsutil.WriteServerBinary(conn, atptest.Frame("#info", &atproto.SyncSubscribeRepos_Info{Name: "OutdatedCursor"}))
	}
	for _, frame := range p.frames[min(cursor, len(p.frames)):] {
		_ = wsutil.WriteServerBinary(conn, frame) // the relay may have hung up
	}
}

func (p *pds) emit(frame func(seq int64) []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.frames = append(p.frames, frame(int64(len(p.frames)+1)))
	for _, conn := range p.conns {
		_ = wsutil.WriteServerBinary(conn, p.frames[len(p.frames)-1])
	}
}

func (p *pds) post(a *atptest.Account, count int) {
	for range count {
		p.emit(a.Post().Frame)
	}
}

func (p *pds) hangUp() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.conns {
		conn.Close()
	}
	p.conns = nil
}

func (p *pds) dials() []int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return slices.Clone(p.cursors)
}

// awaitCursor returns the host's claims once its committed position is as given.
func (p *pds) awaitCursor(epoch uint32, cursor int64) (claims []model.Claim) {
	c := p.cluster
	c.t.Helper()
	c.await("the cursor moves", func() bool {
		at := c.hosts[p.id-1].Position
		claims = slices.DeleteFunc(slices.Clone(c.claims), func(claim model.Claim) bool { return claim.Host != p.id })
		return at.Epoch == epoch && at.Cursor == cursor
	})
	return claims
}

func (c *cluster) CompleteBlocks(ctx context.Context, _ model.HostID, ev *event.Event) []byte {
	if c.fetch != nil {
		return c.fetch(ctx, ev)
	}
	return ev.Blocks
}
