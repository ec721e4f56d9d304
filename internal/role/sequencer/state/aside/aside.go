// Package aside is the part of the sequencer's state that keeps what each host has set aside, for the
// host's next reader and for the leader's leads. It decides nothing: ingest bounds the rows, and reads their events again.
package aside

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state/hosts"
	"driftwood.example/driftwood/internal/role/sequencer/state/ledger"
)

// Machine holds the rows. Its caller holds the ledger's lock.
type Machine struct {
	*ledger.Ledger
	hosts  *hosts.Machine
	byHost map[model.HostID]map[string]row
	// editions has a number for each of those hosts, which changes with its rows. It is this process's own.
	editions map[model.HostID]uint64
	edits    uint64
	// Changed hears what an account's run was, and is now. It is set before any command.
	Changed func(h *hosts.Row, was, now model.SetAside)
}

type row struct {
	model.SetAside
	Name    string        // of the host, whose id may go to another
	Written time.Duration // log time
	// Arrived is when LastRev was first recorded, in Unix microseconds. It needs Version7.
	Arrived int64 `cbor:",omitempty"`
	// Overtaken is the last batch whose refused claims were added, until ingest has shown that it knows of them.
	Overtaken *batchID `cbor:",omitempty"`
	// Verified are the commits among those claims, until they have been read again. It needs Version8.
	Verified *verified `cbor:",omitempty"`
}

type verified struct {
	Run model.SetAside
	Key sig.Key
}

type batchID struct {
	Session model.Session
	Number  uint64
}

// New returns a machine that is to be loaded.
func New(l *ledger.Ledger, h *hosts.Machine) *Machine { return &Machine{Ledger: l, hosts: h} }

// Load reads the rows from the store.
func (m *Machine) Load() error {
	m.byHost, m.editions = map[model.HostID]map[string]row{}, map[model.HostID]uint64{}
	return ledger.EachRow(m.DB.Reader, ledger.SetAside.Key(), nil, func(key []byte, r *row) bool {
		host, _ := ledger.CutHost(key)
		m.index(host, *r)
		return true
	})
}

func (m *Machine) index(host model.HostID, r row) {
	if m.byHost[host] == nil {
		m.byHost[host] = map[string]row{}
	}
	m.byHost[host][r.DID] = r
	m.edit(host)
}

func (m *Machine) edit(host model.HostID) {
	m.edits++
	m.editions[host] = m.edits
}

// Editions has a number above 0 for each host with rows, which changes whenever they do.
func (m *Machine) Editions() map[model.HostID]uint64 { return maps.Clone(m.editions) }

// Note takes the changes of a batch, in the entry that moves their hosts' cursors.
// It adds the claims that a change in the directory has overtaken, since their receipt may never arrive.
func (m *Machine) Note(b *model.Batch, refused []model.RefusedClaim) {
	for _, change := range b.SetAside {
		h := m.hosts.Assigned(b.Node, change.Host, change.Assignment)
		if was := m.runOf(h, change.DID); !was.Empty() {
			defer func() { m.Changed(h, was, m.runOf(h, was.DID)) }() // a claim below may come back into the run
		}
		switch {
		case h == nil:
		case m.isAhead(h, change.DID, b), change.Recalled < m.runOf(h, change.DID).Recall: // the receipt, or the recall, will cause another change
			if !change.Empty() {
				m.extend(h, change.SetAside, m.byHost[h.ID][change.DID].Overtaken)
			}
		case change.Empty():
			m.remove(h.ID, change.DID)
		default:
			m.put(h, change.SetAside, nil)
		}
	}
	if !m.Reached(model.Version7) {
		return
	}
	for _, refusal := range refused {
		c := &b.Claims[refusal.Index]
		if place := refusal.Overtaken(c); !place.Empty() {
			m.extend(m.hosts.ByID(c.Host), place, &batchID{b.Session, b.Number})
			m.noteVerified(m.hosts.ByID(c.Host), c, place)
		}
	}
}

func (m *Machine) noteVerified(h *hosts.Row, c *model.Claim, place model.SetAside) {
	if c.Kind != model.ClaimCommit || !m.Reached(model.Version8) {
		return
	}
	r, run := m.byHost[h.ID][c.DID], m.Verified(h, c.DID, c.Key)
	run.Add(place)
	r.Verified = &verified{run, c.Key}
	m.store(h.ID, r)
}

// isAhead reports a row with claims whose refusal ingest had not heard of when it closed a batch.
func (m *Machine) isAhead(h *hosts.Row, did string, b *model.Batch) bool {
	last := m.byHost[h.ID][did].Overtaken
	return last != nil && last.Session == b.Session && b.Unreceipted != 0 && last.Number >= b.Unreceipted
}

// Verified returns the part of an account's run that the sequencer has refused although it was signed with a key.
func (m *Machine) Verified(h *hosts.Row, did string, key sig.Key) model.SetAside {
	if r := m.byHost[h.ID][did]; r.Verified != nil && r.Verified.Key == key && r.Name == h.Name {
		return r.Verified.Run
	}
	return model.SetAside{}
}

// Recall extends an account's run, and has the host's reader bring it back.
func (m *Machine) Recall(h *hosts.Row, more model.SetAside) {
	m.Totals.LastMark++
	more.Recall = m.Totals.LastMark
	m.extend(h, more, m.byHost[h.ID][more.DID].Overtaken)
	m.hosts.Remind(h)
}

// Has reports an account that has a run.
func (m *Machine) Has(h *hosts.Row, did string) bool { return m.runOf(h, did).From != 0 }

// Recalling reports that the reader has yet to hear of that.
func (m *Machine) Recalling(h *hosts.Row, did string) bool { return m.runOf(h, did).Recall != 0 }

// Heard reports that the changes of a batch will end that.
func (m *Machine) Heard(h *hosts.Row, did string, changes []model.AsideChange) bool {
	recall := m.runOf(h, did).Recall
	return slices.ContainsFunc(changes, func(c model.AsideChange) bool { return c.Host == h.ID && c.Recalled >= recall })
}

func (m *Machine) extend(h *hosts.Row, more model.SetAside, overtaken *batchID) {
	run := m.runOf(h, more.DID)
	run.Extend(more, h.Dropped)
	m.put(h, run, overtaken)
}

// Refusals returns those of a repeated batch's claims that are set aside.
func (m *Machine) Refusals(b *model.Batch) (refused []model.RefusedClaim) {
	if !m.Reached(model.Version7) {
		return nil
	}
	for i := range b.Claims {
		c := &b.Claims[i]
		switch run := m.runOf(m.hosts.Assigned(b.Node, c.Host, c.Assignment), c.DID); {
		case run.Empty() || c.Kind == model.ClaimRefusal || c.Epoch > run.Epoch || c.HostSeq < run.From || c.HostSeq > run.Through:
		case run.BadKey != sig.Key{}:
			refused = append(refused, model.RefusedClaim{Index: i, Verdict: model.WrongKey, Key: run.BadKey, Shelved: run.Shelved})
		default:
			refused = append(refused, model.RefusedClaim{Index: i, Verdict: model.WrongHost, Shelved: run.Shelved})
		}
	}
	return refused
}

func (m *Machine) runOf(h *hosts.Row, did string) model.SetAside {
	if h == nil || m.byHost[h.ID][did].Name != h.Name {
		return model.SetAside{}
	}
	return m.byHost[h.ID][did].SetAside
}

func (m *Machine) put(h *hosts.Row, run model.SetAside, overtaken *batchID) {
	r := row{SetAside: run, Name: h.Name, Written: m.Totals.Now, Overtaken: overtaken}
	if m.runOf(h, run.DID).LastRev == run.LastRev {
		r.Arrived = m.byHost[h.ID][run.DID].Arrived
	} else if m.Reached(model.Version7) {
		r.Arrived = m.At.UnixMicro()
	}
	if was := m.byHost[h.ID][run.DID]; was.Verified != nil && was.Name == h.Name && run.From <= was.Verified.Run.Through {
		r.Verified = was.Verified
	}
	m.store(h.ID, r)
}

func (m *Machine) store(host model.HostID, r row) {
	m.index(host, r)
	m.Write.Blind.Set(ledger.SetAside.ByHost(host, r.DID), codec.Marshal(&r))
}

func (m *Machine) remove(host model.HostID, did string) {
	m.Write.Blind.Delete(ledger.SetAside.ByHost(host, did))
	m.edit(host)
	if delete(m.byHost[host], did); len(m.byHost[host]) == 0 {
		delete(m.byHost, host)
		delete(m.editions, host)
	}
}

// Expire drops, once in each hour of log time, the rows whose events no host replays any more.
func (m *Machine) Expire(before time.Duration) {
	if before/time.Hour == m.Totals.Now/time.Hour {
		return
	}
	for host, rows := range m.byHost {
		for did, r := range rows {
			if m.Totals.Now-r.Written > model.ReplayWindow {
				m.remove(host, did)
			}
		}
	}
}

// Of returns what a host has set aside, by DID.
func (m *Machine) Of(host *model.Host) (all []model.SetAside) {
	for r := range maps.Values(m.byHost[host.ID]) {
		if r.Name == host.Name {
			all = append(all, r.SetAside)
		}
	}
	slices.SortFunc(all, func(a, b model.SetAside) int { return cmp.Compare(a.DID, b.DID) })
	return all
}
