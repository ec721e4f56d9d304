package drive

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"driftwood.example/driftwood/internal/sim/admin"
	"driftwood.example/driftwood/internal/sim/launch"
	"driftwood.example/driftwood/internal/sim/pace"
	"driftwood.example/driftwood/internal/sim/worker"
)

const (
	// A relay is at rest once its nodes use less than restingCores each for restWindow. After restLimit the run goes on anyway.
	restingCores = 0.25
	restWindow   = 500 * time.Millisecond
	restLimit    = 30 * time.Second
)

// awaitImport waits for a relay that mirrors the directory to have read and stored it all, so that the import is in no figure.
// Health alone does not tell: a relay may be healthy before its import, and during it.
func (r *run) awaitImport(ctx context.Context) error {
	s := r.Scenario
	if s.Expect.DuringImport || !s.Expect.KnownIdentities && !slices.Contains(s.Relay.Flags, "--directory-mirror") {
		return nil
	}
	if r.Restored {
		return r.awaitRest(ctx)
	}
	r.say("waiting for the relay to import the directory")
	began := time.Now()
	for described, moved := int64(0), began; described < int64(s.Network.Accounts); {
		status, err := ask(ctx, r, r.parts[:1], func(part *worker.PartClient) (worker.PartStatus, error) { return part.Status(ctx) })
		if err := errors.Join(err, pace.Sleep(ctx, lookEvery)); err != nil {
			return err
		}
		if status[0].Stats.Described > described {
			described, moved = status[0].Stats.Described, time.Now()
		} else if time.Since(moved) > s.Expect.Settle {
			return fmt.Errorf("the relay has stopped reading the directory after %d identities; start it with --directory-mirror and an empty folder", described)
		}
	}
	if err := r.awaitRest(ctx); err != nil {
		return err
	}
	r.say("the import took %.0f s", time.Since(began).Seconds())
	if r.Imported == "" {
		return nil
	}
	// The restart also makes this run like the later ones.
	if err := r.cluster.SaveData(ctx, r.importedData()); err != nil {
		return fmt.Errorf("keep the import: %w", err)
	}
	return r.awaitRest(ctx)
}

// importedData is named after all that decides the directory's content.
func (r *run) importedData() string {
	network := r.Scenario.Network
	network.ReplayMemory, network.ReplayDisk = 0, 0
	key := sha256.Sum256(fmt.Append(nil, r.Scenario.Seed, network, r.Scenario.Misbehaviour, r.Parts))
	return filepath.Join(r.Imported, hex.EncodeToString(key[:8]))
}

// restoreImport gives the relay the data that an earlier run kept, if there is any.
func (r *run) restoreImport(context.Context) error {
	if r.Imported == "" {
		return nil
	}
	if r.RelayBinary == "" || r.Listen == "" || len(r.Scenario.Relay.EachNode()) > 1 {
		return errors.New("--imported needs --relay-bin, a relay of one node, and --listen, which keeps the hosts' names the same")
	}
	if _, err := os.Stat(r.importedData()); errors.Is(err, fs.ErrNotExist) {
		return os.MkdirAll(r.Imported, 0o755)
	}
	r.say("relay: starting from the import in %s", r.importedData())
	r.Restored = true
	return launch.RestoreData(r.Data, r.importedData())
}

func (r *run) awaitRest(ctx context.Context) error {
	if err := r.awaitHealth(ctx); err != nil {
		return err
	}
	for deadline := time.Now().Add(restLimit); time.Now().Before(deadline); {
		before := r.cpuSoFar(ctx)
		if err := pace.Sleep(ctx, restWindow); err != nil {
			return err
		}
		if r.cpuSoFar(ctx)-before < restingCores*restWindow.Seconds()*float64(len(r.nodes)) {
			break
		}
	}
	return nil
}

func (r *run) cpuSoFar(ctx context.Context) (seconds float64) {
	usages, _ := gather(r.nodes, func(node launch.Member) (admin.Usage, error) { return node.Measure(ctx) }) // a node with no metrics counts as idle
	for _, usage := range usages {
		seconds += usage.CPU
	}
	return seconds
}
