package dst

import (
	"io"
	"regexp"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"driftwood.example/driftwood/internal/cluster/codec"
	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/role/sequencer/fence"
	"driftwood.example/driftwood/internal/role/sequencer/state"
)

// TestSabotageIsCaught shows that the simulation can fail.
func TestSabotageIsCaught(t *testing.T) {
	const seeds = 100
	for _, c := range []struct {
		name     string
		sabotage func() sabotage
		symptom  string
	}{
		{"log without fsync", func() sabotage { return sabotage{logSkipsSync: true} }, "history split|log is damaged"},
		{"store without fsync", func() sabotage { return sabotage{storeSkipsSync: true} }, "copies are missing|does not have seq"},
		{"no check of batch order", func() sabotage { return sabotage{anyOrder: newRenumbering()} }, "cursor ahead|needless resync"},
		{"flow in an outage", func() sabotage { return sabotage{fence: fence.Policy{Flow: true}} }, "old host relayed"},
		{"no recovery", func() sabotage { return sabotage{skipRecovery: true} }, "history split"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(seeds) {
				if _, err := simulate(*first+seed, c.sabotage(), io.Discard); err != nil && regexp.MustCompile(c.symptom).MatchString(err.Error()) {
					t.Log(err)
					return
				}
			}
			require.Fail(t, "not caught", "none of %d seeds failed with %q", seeds, c.symptom)
		})
	}
}

// sabotage breaks the product from outside. The zero value breaks nothing.
type sabotage struct {
	logSkipsSync, storeSkipsSync          bool
	skipRecovery, neverJump, sparesForget bool
	// These are mistakes with memos.
	anyDiskMatches, memoComesLate, memoOnDisk bool
	bothProofs, resumesAsNew, forgetsNumbers  bool

	hostsStay, nobodyIsLost                   bool
	disksSeemWell, stallsCount                bool
	noBudget, unboundedWork, throttleStopsAll bool
	later                                     *sabotage // takes over once a crowd has gathered
	anyOrder                                  *renumbering
	fence                                     fence.Policy
}

func (s sabotage) logDisk(fs vfs.FS) vfs.FS   { return syncless(fs, s.logSkipsSync) }
func (s sabotage) storeDisk(fs vfs.FS) vfs.FS { return syncless(fs, s.storeSkipsSync) }

func syncless(fs vfs.FS, broken bool) vfs.FS {
	if broken {
		return synclessFS{fs}
	}
	return fs
}

type synclessFS struct{ vfs.FS }

func (fs synclessFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.OpenReadWrite(name, category, options...)
	return synclessFile{file}, err
}

type synclessFile struct{ vfs.File }

func (synclessFile) SyncData() error { return nil }

// renumbering numbers each session's batches as they first come in the log, so
// that the machine finds any order right.
type renumbering struct {
	numbers map[[2]uint64]uint64 // by session and true number
	last    map[model.Session]uint64
}

func newRenumbering() *renumbering {
	return &renumbering{map[[2]uint64]uint64{}, map[model.Session]uint64{}}
}

func (s sabotage) machine(m consensus.Machine) consensus.Machine {
	if s.anyOrder != nil {
		return renumberedMachine{m, s.anyOrder}
	}
	return m
}

type renumberedMachine struct {
	consensus.Machine
	*renumbering
}

func (m renumberedMachine) Apply(entries []consensus.Entry) error {
	for i, e := range entries {
		command, ok := e.Local.(*state.Command)
		if !ok && e.Data != nil {
			command = new(state.Command)
			must(codec.Unmarshal(e.Data[1:], command))
		}
		if command == nil || command.Batch == nil {
			continue
		}
		b := *command.Batch
		key := [2]uint64{uint64(b.Session), b.Number}
		if m.numbers[key] == 0 {
			m.last[b.Session]++
			m.numbers[key] = m.last[b.Session]
		}
		b.Number = m.numbers[key]
		command.Batch, entries[i].Local = &b, command
	}
	return m.Machine.Apply(entries)
}
