package dst

import (
	"bytes"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/state"
	"driftwood.example/driftwood/internal/role/store/disk"
)

// restTime is how long a healed cluster may take to finish its work.
const restTime = 40 * time.Second

// oracle remembers everything that any replica ever showed, and holds all to it.
type oracle struct {
	entries []*pb.Entry // by index - 1
	leaders map[uint64]*sequencer
	term    uint64 // the highest that was led
	voters  []consensus.Member

	stored    map[model.Location]*batch
	feed      map[model.Seq]slot
	lost      map[model.Seq]slot // served before the cluster went back
	delivered map[commit]bool
	complete  [hostCount]int64 // every commit of the host up to here is delivered

	blamed map[model.NodeID]bool // ever declared down, or demoted
	tally  map[string]int
}

// slot is where a seq's event is stored.
type slot struct {
	at    model.Location
	index uint32
}

func newOracle() oracle {
	return oracle{
		leaders: map[uint64]*sequencer{}, stored: map[model.Location]*batch{},
		feed: map[model.Seq]slot{}, lost: map[model.Seq]slot{}, delivered: map[commit]bool{}, tally: map[string]int{},
		blamed: map[model.NodeID]bool{},
	}
}

func (o *oracle) committed() uint64 { return uint64(len(o.entries)) }

func (o *oracle) checkLeader(q *sequencer) {
	term := q.Core.Leading()
	if term == 0 {
		return
	}
	if first := o.leaders[term]; first == nil {
		q.world.tracef("%d leads term %d", q.node, term)
		o.leaders[term], o.term = q, max(o.term, term)
	} else if first != q {
		failf("history split: both %d and %d led term %d", first.node, q.node, term)
	}
	if term == o.term {
		o.voters = q.Core.Status().Voters
	}
}

func (o *oracle) checkEntries(q *sequencer, entries []*pb.Entry) {
	for i, e := range entries {
		if want := q.machine.Applied() + 1 + uint64(i); e.GetIndex() != want {
			failf("%d applies entry %d in place of %d", q.node, e.GetIndex(), want)
		}
		if e.GetIndex() > o.committed() {
			o.entries = append(o.entries, e)
		}
		if first := o.entries[e.GetIndex()-1]; first.GetTerm() != e.GetTerm() || !bytes.Equal(first.GetData(), e.GetData()) {
			failf("history split: %d applies entry %d of term %d, which was of term %d", q.node, e.GetIndex(), e.GetTerm(), first.GetTerm())
		}
	}
}

// checkOrder reads what is new in a replica's order log, as an edge would.
func (o *oracle) checkOrder(q *sequencer) {
	bounds, records, _, err := q.machine.Order(q.seen, math.MaxInt)
	must(err)
	must((&control.OrderReply{Bounds: bounds, Records: records}).Check(q.seen))
	for _, r := range records {
		if r.First <= q.seen {
			failf("%d has a record for seq %d after seq %d", q.node, r.First, q.seen)
		}
		for i := range r.Count {
			q.seen = r.First + model.Seq(i)
			o.checkSeq(q, slot{r.Location, r.Skip + i})
		}
	}
	if q.seen > bounds.Head {
		failf("%d has records up to seq %d, and its head is %d", q.node, q.seen, bounds.Head)
	}
	must(bounds.CheckNext(q.seen, bounds.Head+1))
	for i, h := range q.hosts() {
		if h.Position.Cursor > o.complete[i] {
			failf("cursor ahead: host %d is at %d, and its commit %d is not delivered", h.ID, h.Position.Cursor, o.complete[i]+1)
		}
		if h.Marked > 0 {
			checkMarks(q, h)
		}
	}
}

// checkMarks allows a mark only on an account that moved while its commit was on its way.
func checkMarks(q *sequencer, h model.Host) {
	var steady []string
	for seq := range int64(accountsPerHost) {
		steady = append(steady, commit{h.ID, seq}.did())
	}
	accounts, err := q.machine.Accounts(steady)
	must(err)
	if h.ID != newHost || slices.ContainsFunc(accounts, func(a model.Account) bool { return a.Mark != 0 }) {
		failf("needless resync: an account of host %d is marked", h.ID)
	}
}

func (o *oracle) checkSeq(q *sequencer, s slot) {
	if first, served := o.lost[q.seen]; served && first != s {
		failf("seq used twice: %d is %+v on %d, and was %+v", q.seen, s, q.node, first)
	}
	if first, served := o.feed[q.seen]; served {
		if first != s {
			failf("history split: seq %d is %+v on %d, and was %+v", q.seen, s, q.node, first)
		}
		return
	}
	b := o.stored[s.at]
	if b == nil {
		failf("seq %d points at %+v, where nothing was stored", q.seen, s.at)
	}
	c := b.commits[s.index]
	if c.Seq < 0 {
		failf("old host relayed: seq %d is for %s", q.seen, c.did())
	}
	if previous := c.previous(); o.delivered[c] || previous.Seq > 0 && !o.delivered[previous] {
		failf("broken chain: seq %d is %+v", q.seen, c)
	}
	o.feed[q.seen] = s
	o.deliver(c)
}

func (o *oracle) deliver(c commit) {
	o.delivered[c] = true
	for complete := &o.complete[c.Host-1]; o.delivered[commit{c.Host, *complete + 1}]; {
		*complete++
	}
}

// goBack forgets what followed a state, but for the seqs that were served.
func (o *oracle) goBack(to *state.Summary) {
	o.entries, o.leaders, o.term = o.entries[:to.Applied], map[uint64]*sequencer{}, 0
	o.delivered, o.complete = map[commit]bool{}, [hostCount]int64{}
	for seq, s := range o.feed {
		if seq > to.Bounds.Head {
			o.lost[seq] = s
			delete(o.feed, seq)
		} else {
			o.deliver(o.stored[s.at].commits[s.index])
		}
	}
}

// awaitRest runs until every commit is delivered, and all replicas and copies are complete.
func (w *world) awaitRest() {
	sealing := false
	for problem := w.unfinished(); problem != ""; problem = w.unfinished() {
		if w.now > faultTime+restTime {
			failf("stuck: %s\n%s", problem, w.describe())
		}
		if w.now > faultTime+restTime/8 {
			w.nemesis.unblock()
			w.nemesis.rejoin()
		}
		if len(w.oracle.feed) == hostCount*int(commitsPerHost) && !sealing {
			sealing = true
			for _, r := range w.readers {
				r.restart() // a new session seals the old one's extents
			}
		}
		w.runUntil(w.now + 50*ms)
	}
}

func (w *world) unfinished() string {
	leader := w.leader()
	switch {
	case leader == nil:
		return "no leader"
	case !w.nemesis.plan.reached:
		return fmt.Sprintf("the voters are not %d", w.nemesis.plan.voters)
	case len(w.oracle.feed) < hostCount*int(commitsPerHost):
		return fmt.Sprintf("the hosts are delivered up to %d", w.oracle.complete)
	}
	for _, id := range w.nemesis.plan.voters {
		s := w.serverOf(id)
		if !s.up() || s.sequencer.Core.Status().Waiting != "" || s.sequencer.machine.Applied() != w.oracle.committed() {
			return fmt.Sprintf("%d has not caught up", id)
		}
	}
	for _, n := range leader.sequencer.machine.Summary().View.Nodes {
		if exists := w.serverOf(n.ID) != nil || n.Roles == model.Ingest; exists && (n.Down || n.Degraded != "") {
			return fmt.Sprintf("a healthy node has no work: %+v", n)
		}
	}
	extents := leader.sequencer.machine.Extents(func(e *model.Extent) bool { return e.Length > 0 })
	for _, e := range extents {
		if len(e.Whole) < model.Copies || slices.ContainsFunc(e.Holders(), func(id model.NodeID) bool {
			s := w.serverOf(id)
			return s == nil || !s.up() || s.store.disk.Copies()[e.ID].Size < e.Length
		}) {
			return fmt.Sprintf("copies are missing of extent %+v", e)
		}
	}
	return ""
}

func (w *world) describe() string {
	var text strings.Builder
	for _, s := range w.servers {
		if s.up() {
			fmt.Fprintf(&text, "  %d at %s: %+v\n", s.ID, s.Addr, s.sequencer.Core.Status())
		}
	}
	return text.String()
}

// audit compares the replicas byte for byte, and reads every seq from every copy.
func (w *world) audit() {
	leader := w.leader().sequencer
	_, want := leader.export()
	for _, id := range w.nemesis.plan.voters {
		if _, got := w.serverOf(id).sequencer.export(); !bytes.Equal(got, want) {
			failf("history split: the states of %d and %d differ", id, leader.node)
		}
		// A write is never split, so a segment can overrun by one.
		if s, most := w.serverOf(id), retention.ForPresent+retention.SyncEvery+segmentBytes; s.logBytes() > most+s.largestWrite {
			failf("the log of %d has grown to %d bytes", id, s.logBytes())
		}
	}
	bounds := leader.machine.Summary().Bounds
	for _, seq := range slices.Sorted(maps.Keys(w.oracle.lost)) {
		_, kept := w.oracle.feed[seq]
		if _, refused := bounds.Stranding(seq); !kept && !refused {
			failf("silent skip: cursor %d was lost, and is not refused", seq)
		}
	}
	for _, seq := range slices.Sorted(maps.Keys(w.oracle.feed)) {
		s := w.oracle.feed[seq]
		if _, refused := bounds.Stranding(seq); refused {
			failf("cursor %d is real, and is refused", seq)
		}
		holders := leader.machine.StoresOf(s.at.Extent)
		if len(holders) < model.Copies {
			failf("seq %d is on the stores %d", seq, holders)
		}
		for _, id := range holders {
			record, err := w.serverOf(id).store.disk.Read(s.at.Extent, s.at.Offset, s.at.Length, disk.Cached)
			if err != nil || !bytes.Equal(record[extent.HeaderSize:], w.oracle.stored[s.at].payload) {
				failf("store %d does not have seq %d: %v", id, seq, err)
			}
		}
	}
}
