package window

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/event"
	"driftwood.example/driftwood/internal/atproto/tid"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/extent/placement"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/store/disk"
)

const writers, batchesInFlight = 2, 3

func ingestNode(i int) model.NodeID { return model.NodeID(1000 + i) }
func hostName(i int) string         { return fmt.Sprintf("host%d.test", i) }
func did(account int) string        { return fmt.Sprintf("did:web:account%d.test", account) }

// writer stands in for an ingest node with one host, around the real placement of records.
type writer struct {
	world   *world
	index   int
	session model.Session
	number  uint64 // of its last batch
	machine *placement.Machine[*batch]
	links   map[model.NodeID]*link
	hostSeq int64
	posts   time.Duration // the time that they have taken, beside the leader's ticks
}

type batch struct {
	payload model.Payload
	claims  []model.Claim
	secrets [][]byte
}

type link struct {
	disk *disk.Disk
	file *disk.Appender
}

// begin starts a session, in which the host sends again what was not claimed.
func (wr *writer) begin(again []*batch) {
	wr.session, wr.number = wr.world.leader.apply(state.Command{BeginSession: new(ingestNode(wr.index))}).Session, 0
	wr.machine, wr.links = placement.New[*batch](5*span), map[model.NodeID]*link{}
	for _, b := range again {
		wr.append(b)
	}
}

func (b *batch) at(place placement.Placed[*batch]) model.Location {
	if len(b.payload) == 0 {
		return model.Location{Extent: place.Extent}
	}
	return model.Location{Extent: place.Extent, Offset: place.Offset, Length: extent.HeaderSize + uint32(len(b.payload)), Checksum: extent.Checksum(b.payload)}
}

func (wr *writer) append(b *batch) { wr.machine.Append(b, b.at(placement.Placed[*batch]{}).Length) }

func (wr *writer) now() time.Time { return wr.world.leader.now().Add(wr.posts) }

func (wr *writer) waiting() int { return len(wr.machine.Unconfirmed()) }

// post writes a batch, unless the stores push back. Some of its events are refused, and those of a deactivated account are parked for good.
func (wr *writer) post() {
	w, b := wr.world, &batch{}
	wr.posts += 60 * time.Millisecond
	if wr.waiting() >= batchesInFlight {
		wr.run()
		return
	}
	for range 1 + w.random.IntN(3) {
		wr.hostSeq++
		c := model.Claim{Kind: model.ClaimIdentity, DID: did(w.random.IntN(accounts/writers)*writers + wr.index), Host: model.HostID(wr.index + 1), Assignment: 1, HostSeq: wr.hostSeq}
		secret := cid.Sum(fmt.Append(nil, w.random.Uint64()))
		if w.capacity > 0 && w.random.IntN(3) == 0 {
			c.Kind, c.DID, c.Since = model.ClaimCommit, did(accounts+wr.index), tid.TID(2*wr.hostSeq-1)
			c.Head = model.Head{Rev: c.Since + 1, Commit: secret, Root: secret}
		}
		if w.capacity > 0 && wr.hostSeq == 1 {
			c.Kind, c.DID, c.Status = model.ClaimAccount, did(accounts+wr.index), model.Status{Inactive: true, Reason: "deactivated"}
		}
		block := slices.Concat([]byte("\xd8\x2a\x58\x25\x00"+cid.Prefix), secret[:], make([]byte, 200))
		b.payload = b.payload.Append(event.NewSync(c.DID, 1, block), time.Unix(1, 0))
		b.claims, b.secrets = append(b.claims, c), append(b.secrets, secret[:])
	}
	wr.append(b)
	wr.run()
}

// idle lets the leader seal what the writer has left.
func (wr *writer) idle() {
	if wr.waiting() == 0 {
		wr.append(&batch{})
	}
	wr.run()
}

// run acts on what the machine asks for, until it must wait.
func (wr *writer) run() {
	l := wr.world.leader
	for more := true; more; {
		now := wr.now()
		wr.machine.SetView(l.Summary().View)
		out := wr.machine.Step(now)
		more = out.Issue || len(out.Dials)+len(out.Sends) > 0
		for _, cut := range out.Cuts {
			delete(wr.links, cut.Store)
		}
		for _, node := range out.Dials {
			if s := wr.world.store(node.ID); s == nil || s.down || s.Usage().Full {
				wr.machine.Failed(node.ID, now)
			} else {
				wr.links[node.ID] = &link{disk: s.disk}
				wr.machine.Greeted(node.ID)
			}
		}
		for _, send := range out.Sends {
			if link, at := wr.links[send.Store], send.Tag.at(send.Placed); link != nil && link.store(at, send.Tag.payload) == nil {
				wr.machine.Synced(send.Store, at.Extent, at.End(), now)
			} else if link != nil {
				delete(wr.links, send.Store)
				wr.machine.Failed(send.Store, now)
			}
		}
		for i, place := range out.Confirmed {
			if !wr.submit(place) {
				var again []*batch
				for _, lost := range out.Confirmed[i:] {
					again = append(again, lost.Tag)
				}
				wr.begin(append(again, wr.machine.Unconfirmed()...))
				return
			}
		}
		if out.Issue {
			wr.issue(out.Avoid)
		}
	}
}

func (wr *writer) issue(avoid []model.NodeID) {
	l := wr.world.leader
	if issued, err := l.upkeep.OpenExtent(wr.world.t.Context(), &control.ExtentRequest{Node: ingestNode(wr.index), Session: wr.session, Avoid: avoid}); err == nil {
		wr.machine.Issued(*issued, wr.now())
	} else {
		wr.machine.IssueFailed(wr.now())
	}
}

func (l *link) store(at model.Location, payload []byte) (err error) {
	if l.file == nil || l.file.Extent() != at.Extent {
		if l.file, err = l.disk.Create(at.Extent); err != nil {
			return err
		}
	}
	if err = l.file.Append(at, payload); err == nil {
		_, err = l.file.Sync()
	}
	return err
}

// submit claims a batch, and reports false if that ended the session.
func (wr *writer) submit(place placement.Placed[*batch]) bool {
	w, b := wr.world, place.Tag
	wr.number++
	result := w.leader.apply(state.Command{Batch: &model.Batch{Node: ingestNode(wr.index), Session: wr.session, Number: wr.number, Location: b.at(place), Claims: b.claims}})
	if errors.Is(result.Err, control.ErrSessionOver) {
		return false
	}
	require.NoError(w.t, result.Err)
	w.claims += len(b.claims)
	for i, c := range b.claims {
		if c.Kind != model.ClaimCommit && !slices.ContainsFunc(result.Receipt.Refused, func(r model.RefusedClaim) bool { return r.Index == i }) {
			w.dids = append(w.dids, c.DID)
			w.secrets[model.Seq(len(w.dids))] = b.secrets[i]
		}
	}
	w.learn()
	return true
}

// records implements upkeep.Records.
type records struct{ *world }

func (w records) Read(at model.Location) (model.Payload, error) {
	payloads, err := w.ReadShards(w.t.Context(), w.leader.StoresOf(at.Extent), []model.Location{at}, model.Selection{}, 0)
	if err != nil {
		return nil, err
	}
	return payloads[0], nil
}

func (w records) Write(e model.Extent, payloads []model.Payload) (locations []model.Location, err error) {
	at := model.Location{Extent: e.ID}
	for _, payload := range payloads {
		at.Offset, at.Length, at.Checksum = at.End(), extent.HeaderSize+uint32(len(payload)), extent.Checksum(payload)
		locations = append(locations, at)
	}
	for _, id := range e.Stores {
		s := w.store(id)
		if s == nil || s.down {
			return nil, errDead
		}
		to := link{disk: s.disk}
		for i, at := range locations {
			if err := to.store(at, payloads[i]); err != nil {
				return nil, err
			}
		}
	}
	return locations, nil
}
