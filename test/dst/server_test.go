package dst

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/test/testkit"
)

const (
	serverCount = 6
	logDir      = "/log"
	storeDir    = "/store"
)

// server is a machine that runs a sequencer and a store.
type server struct {
	consensus.Member
	world *world
	disks disks
	// fuse, if positive, counts the disk operations until the power fails.
	fuse                 int
	slowUntil, fullUntil time.Duration
	syncTime             time.Duration
	restartDelay         time.Duration
	keepsUnsynced        bool
	largestWrite         int // to its log, in bytes of entries
	rolledBack, broken   bool
	forceAlone           bool
	memory               memory
	memoLasts            bool // as its last process that stopped in good order was told

	process   *process
	sequencer *sequencer
	store     *store
}

// disks are kept apart because Pebble works in the background, and so must not
// draw on the seed.
type disks struct {
	log, state, store *vfs.MemFS
	lastVoters        []consensus.Member
	// number and numbers are the incarnations in node.json: this node's, and the latest of each other.
	number  uint64
	numbers map[model.NodeID]uint64
}

func (w *world) newServer(addr string) *server {
	return &server{
		Member: consensus.Member{ID: w.newID(), Addr: addr}, world: w, process: &process{world: w, dead: true},
		disks: disks{vfs.NewCrashableMem(), vfs.NewCrashableMem(), vfs.NewCrashableMem(), nil, 0, nil},
	}
}

func (s *server) up() bool { return !s.process.dead }

func (s *server) lastVoters() []consensus.Member {
	if s.world.sabotage.sparesForget {
		return nil
	}
	return s.disks.lastVoters
}

func (s *server) start(bootstrap bool) {
	if s.up() || s.broken {
		return
	}
	s.world.tracef("%d starts at %s", s.ID, s.Addr)
	s.fuse, s.fullUntil = 0, 0
	s.process = &process{world: s.world, node: s.ID, settle: func() { s.sequencer.settle() }}
	s.incarnate()
	s.sequencer = startSequencer(s, bootstrap)
	s.store = startStore(s)
}

// halt ends the process, and leaves the disks as they are.
func (s *server) halt() {
	if s.up() && s.sequencer != nil {
		_ = s.sequencer.machine.Close()
	}
	s.process.dead, s.sequencer, s.store = true, nil, nil
}

// crash kills the process or, unless it keeps what is unsynced, cuts the power.
func (s *server) crash() {
	if !s.up() {
		return
	}
	s.world.tracef("%d crashes; keeps unsynced writes: %v", s.ID, s.keepsUnsynced)
	after := s.image()
	if s.keepsUnsynced {
		after.log, after.store = s.disks.log, s.disks.store
		if s.world.chance(0.5) {
			s.part(s.world.chance(0.3))
			if !s.memoLasts && s.world.chance(0.5) { // or else the warning was false
				s.losePower()
			}
		}
	} else {
		s.losePower()
		testkit.Tear(after.log, s.disks.log, logDir, s.world.rand)
		testkit.Tear(after.store, s.disks.store, storeDir, s.world.rand)
	}
	s.halt()
	s.disks = after
	s.world.after(s.restartDelay, func() { s.start(false) })
}

// part is the last act of a process that is stopped with warning.
func (s *server) part(memoLasts bool) {
	s.memoLasts = memoLasts
	if s.sequencer == nil || s.sequencer.Replica == nil {
		return // it was still starting
	}
	last := s.sequencer.Core.Part()
	if !s.world.sabotage.bothProofs {
		s.keepMemo(s.sequencer.Core.Memo())
	}
	number := s.memory.number
	for _, e := range last {
		if to := s.world.serverAt(e.To.Addr); to != nil {
			s.world.oracle.tally["parting"]++
			s.process.sendTo(to, func() { to.receive(e, number, nil) })
		}
	}
}

func (s *server) image() disks { return s.disks.clone() }

func (d disks) clone() disks {
	var synced vfs.CrashCloneCfg
	return disks{d.log.CrashClone(synced), d.state.CrashClone(synced), d.store.CrashClone(synced), d.lastVoters, d.number, d.numbers}
}

// powerCut is the panic that stops a server in the middle of its work.
type powerCut struct{ server *server }

// faulty puts a disk under the server's fuse, and lets it fill up.
func (s *server) faulty(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		s.fuse--
		if s.fuse == 0 {
			panic(powerCut{s})
		}
		if op.Kind != errorfs.OpRemove && op.Kind != errorfs.OpFileClose && s.world.now < s.fullUntil && s.world.chance(0.5) {
			return syscall.ENOSPC
		}
		return nil
	}))
}

// logBytes leaves out what follows a file's last record: a second copy of one write, which in a real file is a small part.
func (s *server) logBytes() (total int) {
	const magic, lengthAt, headerSize = "\xd7log", 8, 24
	names, err := s.disks.log.List(logDir)
	must(err)
	for _, name := range names {
		file, err := s.disks.log.Open(s.disks.log.PathJoin(logDir, name))
		must(err)
		rest, err := io.ReadAll(file)
		must(errors.Join(err, file.Close()))
		for len(rest) >= headerSize && bytes.HasPrefix(rest, []byte(magic)) {
			size := min(len(rest), headerSize+int(binary.LittleEndian.Uint32(rest[lengthAt:])))
			total, rest = total+size, rest[size:]
		}
		if total == 0 && name != "spare" {
			failf("the audit cannot read the log's file %s", name)
		}
	}
	return total
}

func (s *server) diskLatency() time.Duration {
	return max(s.syncTime+s.world.between(ms/2, 6*ms), s.slowUntil-s.world.now)
}
