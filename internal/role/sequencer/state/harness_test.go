package state

import (
	"cmp"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/accounts/legacy"
	"driftwood.example/driftwood/internal/role/sequencer/state/storage"
)

const (
	alice, bob   = "did:plc:alice", "did:plc:bob"
	hostA, hostB = model.HostID(1), model.HostID(2)
	node         = model.NodeID(7)

	// Logs are replayed by these times, so they must not change.
	reportTime, confirmTime = 5 * time.Second, 2 * time.Minute
	parkTime, parkGrace     = time.Hour, 5 * time.Second
)

var (
	key1, key2 = sig.Key{1, 1}, sig.Key{1, 2}
	hostNames  = map[model.HostID]string{hostA: "a.example.com", hostB: "b.example.com"}
	start      = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
)

// rig is a machine with one node that reads two hosts, and alice and bob on the first.
type rig struct {
	*Machine
	t       require.TestingT
	log     [][]byte
	session model.Session
	batches uint64
	extent  model.ExtentID
	offset  uint32
	hostSeq int64
	labels  map[storage.Spot]string
	read    model.Seq
	now     time.Time // if not start
}

func openMachine(t require.TestingT, fs vfs.FS) *Machine {
	m, err := Open(fs, "state", slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return m
}

type cleanupT interface {
	require.TestingT
	Cleanup(func())
}

func newRig(t cleanupT) *rig { return newRigAt(t, model.NewestVersion) }

func newRigAt(t cleanupT, version model.ClusterVersion) *rig {
	r := newEmptyRigAt(t, version)
	r.resolve(alice, hostA, key1)
	r.resolve(bob, hostA, key1)
	return r
}

// newEmptyRigAt knows no account.
func newEmptyRigAt(t cleanupT, version model.ClusterVersion) *rig {
	r := &rig{Machine: openMachine(t, vfs.NewMem()), t: t, labels: map[storage.Spot]string{}}
	t.Cleanup(func() { require.NoError(t, r.Close()) })
	r.must(Command{Upgrade: version})
	r.must(Command{SetNodes: []model.Node{{ID: node, Roles: model.AllRoles}}})
	r.must(Command{Crawl: &control.Crawl{Names: []string{hostNames[hostA], hostNames[hostB]}}})
	r.must(Command{Assign: []Assignment{{Host: hostA, Node: node}, {Host: hostB, Node: node}}})
	r.session = r.must(Command{BeginSession: new(node)}).Session
	r.nextExtent()
	return r
}

// do applies a command as a follower would log it, and as the leader would apply it.
func (r *rig) do(c Command) Result {
	if c.At.IsZero() {
		c.At = cmp.Or(r.now, start)
	}
	if f := c.Finding; f != nil && !r.Summary().View.Reached(model.Version6) {
		b := f.Basis
		basis := legacy.Basis{DID: b.DID, Identity: b.Identity, Head: b.Head, StatusSeq: b.StatusSeq, Mark: b.Mark, ParkedRev: b.ParkedRev}
		c.Finding, c.Conclude = nil, &legacy.Finding{Kind: f.Kind, Basis: basis, Status: f.Status, Head: f.Head, Frame: f.Frame}
	}
	r.log = append(r.log, c.Encode())
	require.NoError(r.t, r.Apply([]consensus.Entry{{Index: uint64(len(r.log)), Data: r.log[len(r.log)-1], Local: &c}}))
	require.NoError(r.t, r.Violation())
	return c.Result
}

func (r *rig) must(c Command) Result {
	result := r.do(c)
	require.NoError(r.t, result.Err)
	return result
}

func (r *rig) nextExtent() {
	r.extent, r.offset = r.must(Command{OpenExtent: &OpenExtent{Node: node, Session: r.session, Stores: []model.NodeID{node}}}).Extent.ID, 0
}

func (r *rig) resolve(did string, host model.HostID, key sig.Key) {
	r.must(Command{Identities: &Identities{Changes: []IdentityChange{{DID: did, Identity: model.Identity{Host: hostNames[host], Key: key}, Create: true}}}})
}

func head(rev tid.TID) model.Head {
	return model.Head{Rev: rev, Commit: cid.Sum(fmt.Append(nil, "commit", rev)), Root: cid.Sum(fmt.Append(nil, "root", rev))}
}

func (r *rig) claim(kind model.ClaimKind, did string) model.Claim {
	r.hostSeq++
	c := model.Claim{Kind: kind, DID: did, Host: hostA, Assignment: 1, HostSeq: r.hostSeq, Time: r.hostSeq}
	if kind != model.ClaimRefusal {
		c.Key = key1
	}
	return c
}

func (r *rig) commit(did string, since, rev tid.TID) model.Claim {
	c := r.claim(model.ClaimCommit, did)
	c.Since, c.PrevData, c.Head = since, head(since).Root, head(rev)
	return c
}

func (r *rig) sync(did string, rev tid.TID) model.Claim {
	c := r.claim(model.ClaimSync, did)
	c.Head = head(rev)
	return c
}

func (r *rig) status(did, reason string) model.Claim {
	c := r.claim(model.ClaimAccount, did)
	c.Status = model.Status{Inactive: reason != "", Reason: reason}
	return c
}

func from(host model.HostID, c model.Claim) model.Claim {
	c.Host = host
	return c
}

func label(c model.Claim) string {
	name := c.DID[len("did:plc:"):]
	switch c.Kind {
	case model.ClaimCommit:
		return fmt.Sprintf("%s %d>%d", name, c.Since, c.Head.Rev)
	case model.ClaimSync:
		return fmt.Sprintf("%s sync %d", name, c.Head.Rev)
	case model.ClaimAccount:
		return fmt.Sprintf("%s status %q", name, c.Status.Reason)
	}
	return name + " identity"
}

func (r *rig) batch(claims ...model.Claim) *model.Batch {
	r.batches++
	at := storage.Spot{Location: model.Location{Extent: r.extent, Offset: r.offset, Length: 100}}
	r.offset += 100
	for _, c := range claims {
		if c.Kind != model.ClaimRefusal {
			r.labels[at] = label(c)
			at.Index++
		}
	}
	return &model.Batch{Node: node, Session: r.session, Number: r.batches, Location: at.Location, Claims: claims}
}

func (r *rig) submit(claims ...model.Claim) []model.RefusedClaim {
	return r.must(Command{Batch: r.batch(claims...)}).Receipt.Refused
}

// feed returns the events that have been sequenced since the last call.
func (r *rig) feed() (events []string) {
	_, records, _, err := r.Order(r.read, 1<<20)
	require.NoError(r.t, err)
	for _, record := range records {
		require.Equal(r.t, r.read+1, record.First)
		for i := range record.Count {
			switch stored := r.labels[storage.Spot{Location: record.Location, Index: record.Skip + i}]; {
			case isPiece(record.Inline): // the whole feed does not show it
			case record.Inline != nil:
				events = append(events, r.ownLabel(record.Inline))
			case record.Since >= model.AsPlainSync:
				events = append(events, stored+" as sync")
			default:
				events = append(events, stored)
			}
		}
		r.read = record.Last()
	}
	return events
}

func isPiece(payload model.Payload) bool {
	stored, _, _ := payload.Next()
	return event.IsPiece(stored.Before)
}

func (r *rig) ownLabel(payload model.Payload) string {
	stored, _, err := payload.Next()
	require.NoError(r.t, err)
	ev, err := event.Parse(append(event.AppendSeq(append([]byte(nil), stored.Before...), 1), stored.After...))
	require.NoError(r.t, err)
	switch name := ev.DID[len("did:plc:"):]; ev.Kind {
	case event.Sync:
		return fmt.Sprintf("%s own sync %d", name, ev.Rev)
	case event.Identity:
		return name + " own identity"
	default:
		return fmt.Sprintf("%s own status %q", name, ev.Status)
	}
}

func (r *rig) expect(events ...string) {
	if t, ok := r.t.(testing.TB); ok {
		t.Helper()
	}
	require.Equal(r.t, events, r.feed())
}

func (r *rig) get(did string) model.Account {
	accounts, err := r.Accounts([]string{did})
	require.NoError(r.t, err)
	return accounts[0]
}

func (r *rig) markedOn(host model.HostID) (dids []string) {
	accounts, err := r.Marked(&control.AccountsOfHost{Host: host, Limit: 100})
	require.NoError(r.t, err)
	for _, a := range accounts {
		dids = append(dids, a.DID)
	}
	h, _ := r.Host(hostNames[host])
	require.EqualValues(r.t, len(dids), h.Marked)
	return dids
}

func (r *rig) resync(basis model.Account, rev tid.TID) {
	frame := model.Payload(nil).Append(event.NewSync(basis.DID, rev, []byte{0xa0}), start)
	for more := true; more; {
		more = r.conclude(model.Finding{Kind: model.Resynced, Basis: basis.Basis(), Head: head(rev), Frame: frame}).More > 0
	}
}

func (r *rig) moderate(action control.Action, subject string, undo bool) {
	r.must(Command{Moderate: &control.Moderation{Action: action, Subject: subject, Undo: undo}})
}

func (r *rig) extentIDs() (ids []model.ExtentID) {
	extents := r.Extents(func(*model.Extent) bool { return true })
	for _, e := range extents {
		ids = append(ids, e.ID)
	}
	return ids
}
