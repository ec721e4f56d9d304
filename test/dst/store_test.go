package dst

import (
	"errors"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/cluster/control"
	"driftwood.example/driftwood/internal/cluster/extent"
	"driftwood.example/driftwood/internal/cluster/model"
	stores "driftwood.example/driftwood/internal/role/store"
	"driftwood.example/driftwood/internal/role/store/disk"
)

const (
	planInterval = 500 * ms
	linkTimeout  = time.Second
)

// store keeps a server's copies in line with the leader's plan.
type store struct {
	*process
	server *server
	disk   *disk.Disk
	plan   *control.StorePlan
	asked  int // counts the reports, to tell their answers apart
}

func startStore(s *server) *store {
	d, err := disk.Open(s.faulty(s.world.sabotage.storeDisk(s.disks.store)), storeDir, 0)
	must(err)
	st := &store{process: s.process, server: s, disk: d, plan: new(control.StorePlan)}
	st.every(planInterval, st.askForPlan)
	return st
}

func (st *store) askForPlan() {
	must(st.disk.Measure())
	report := stores.Review(st.node, st.plan, st.disk.Copies()).Report
	report.Has = st.plan.Tag
	st.asked++
	asked := st.asked
	st.toLeader(func(q *sequencer) {
		q.planStore(&report, func(next *control.StorePlan) {
			q.reply(st.process, func() {
				if st.asked == asked {
					st.asked++
					st.follow(&report, next)
				}
			})
		})
	})
}

func (st *store) follow(report *control.StoreReport, next *control.StorePlan) {
	st.plan = next
	findings := stores.Review(st.node, st.plan, st.disk.Copies())
	for _, id := range stores.Released(report.Unplaced, findings.Report.Unplaced, st.plan.Keep) {
		must(st.disk.Remove(id))
		st.world.oracle.tally["released copy"]++
	}
	for _, e := range findings.Mend {
		// A failure is tried again with the next plan.
		for whole, err := false, error(nil); !whole && err == nil; {
			whole, err = st.disk.Mend(e, false, st.fetcher(e))
		}
	}
}

func (st *store) fetcher(e model.Extent) disk.Fetch {
	return func(offset, limit uint32) ([]byte, error) {
		for _, id := range slices.Concat(e.Whole, e.Stores) {
			if s := st.world.serverOf(id); s != nil && s != st.server && s.up() && st.world.connected(id, st.node) {
				if records, err := s.store.disk.Read(e.ID, offset, limit, disk.Cached); err == nil {
					st.world.oracle.tally["repair"]++
					return records, nil
				}
			}
		}
		return nil, extent.ErrNoRecord
	}
}

// link is a writer's stream to a store. It keeps its order, and breaks rather than lose anything.
type link struct {
	ingest *ingest
	node   model.NodeID
	store  *store // nil if nothing answers
	file   *disk.Appender
	// down and up are what is on its way to the store, and back.
	down, up       []func()
	broken, closed bool
}

func (in *ingest) dial(node model.Node) *link {
	l := &link{ingest: in, node: node.ID}
	if s := in.world.serverAt(node.Addr); s != nil && s.ID == node.ID {
		l.store = s.store
	}
	l.toStore(func() { l.toWriter(func() { in.writer.Greeted(l.node) }) })
	return l
}

func (l *link) fail(after time.Duration) {
	l.broken = true
	l.ingest.after(after, func() {
		if !l.closed {
			l.closed = true
			l.ingest.writer.Failed(l.node, l.ingest.world.clock())
		}
	})
}

func (l *link) carry(queue *[]func(), from model.NodeID, to *process, run func()) {
	w := l.ingest.world
	if l.broken || !w.connected(from, to.node) {
		l.fail(linkTimeout)
		return
	}
	*queue = append(*queue, run)
	to.after(w.latency(), func() {
		next := (*queue)[0]
		*queue = (*queue)[1:]
		next()
	})
}

func (l *link) toStore(run func()) {
	if l.store == nil {
		l.fail(5 * ms)
		return
	}
	l.carry(&l.down, l.ingest.node, l.store.process, run)
	l.watch()
}

// watch notices a store that dies with a request unanswered.
func (l *link) watch() {
	l.ingest.after(linkTimeout, func() {
		if l.store.dead {
			l.fail(0)
		}
	})
}

func (l *link) toWriter(run func()) {
	l.carry(&l.up, l.node, l.ingest.process, func() {
		if !l.closed {
			run()
		}
	})
}

// append has the disk take the time for so many more bytes too.
func (l *link) append(at model.Location, payload []byte, more int) {
	l.toStore(func() {
		if err := l.write(at, payload); err != nil {
			l.fail(5 * ms)
			return
		}
		file := l.file
		l.store.server.occupyDisk(more)
		l.store.after(l.store.server.diskLatency(), func() {
			if file == l.file {
				l.sync()
			}
		})
	})
}

func (l *link) write(at model.Location, payload []byte) (err error) {
	if l.broken {
		return errors.New("the stream has ended")
	}
	if l.file == nil || l.file.Extent() != at.Extent {
		if l.file != nil {
			l.sync()
		}
		if l.file, err = l.store.disk.Create(at.Extent); err != nil {
			return err
		}
	}
	return l.file.Append(at, payload)
}

func (l *link) sync() {
	end, err := l.file.Sync()
	if err != nil {
		l.fail(5 * ms)
		return
	}
	id := l.file.Extent()
	l.toWriter(func() { l.ingest.writer.Synced(l.node, id, end, l.ingest.world.clock()) })
}
