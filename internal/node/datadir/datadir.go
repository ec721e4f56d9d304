// Package datadir claims a node's data folder, and keeps the record of which
// node and which cluster it belongs to.
package datadir

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"driftwood.example/driftwood/internal/cluster/consensus"
	"driftwood.example/driftwood/internal/cluster/incarnation"
	"driftwood.example/driftwood/internal/cluster/model"
	"driftwood.example/driftwood/internal/system/volume"
)

const (
	recordName = "node.json"
	lockName   = "lock"
)

// SequencerFolder holds the sequencer's log and state.
const SequencerFolder = "sequencer"

// Record is what the folder says of its node.
type Record struct {
	// Format is the highest version that the node has seen its cluster at.
	Format model.ClusterVersion `json:"format"`
	Node   model.NodeID         `json:"node,string"`
	// Cluster is 0 until the node creates a cluster or joins one.
	Cluster uint64 `json:"cluster,string"`
	// Founders is set while this node is creating its cluster.
	Founders []model.Node `json:"founders,omitempty"`
	// Clustered is set once the node has run with a cluster port.
	Clustered bool `json:"clustered"`
	// Voters are those that the node last knew of.
	Voters []consensus.Member `json:"voters,omitempty"`
	// Followed are the seats of the last leader that it followed.
	Followed consensus.Seats `json:"followed,omitzero"`
	// Rejoin has the voters for whose log it has set its own aside, until it follows a leader. Its --join may name none of them.
	Rejoin []consensus.Member `json:"rejoin,omitempty"`
	// Stores are the members that it last knew to have files. A backup may be from before they joined.
	Stores []consensus.Member `json:"stores,omitempty"`
	// Process is the last that started as this node, on this folder or on a copy.
	Process incarnation.Process `json:"process,omitzero"`
	// Peers are the last that started as the other nodes.
	Peers incarnation.Book `json:"peers,omitzero"`
	// Fresh and Succeeds are as in model.Node.
	Fresh    bool         `json:"fresh,omitempty"`
	Succeeds model.NodeID `json:"succeeds,string,omitempty"`
	// Join is the --join with which the node last followed a leader.
	Join []string `json:"join,omitempty"`
	// Used is the last Stamp.Used that this node has stored.
	Used time.Time `json:"used,omitzero"`
	// ClockBehind is how far this machine's clock last was behind the proved time, give or take model.MaxSkew.
	ClockBehind time.Duration `json:"clockBehind,omitempty"`
	// Jumped is the highest seq that the node has seen its cluster jump to.
	Jumped model.Seq `json:"jumped,omitempty"`
	// Fingerprint is where the folder lay when it last followed a leader, and FingerprintHistory is the id of that one's history.
	Fingerprint        Fingerprint `json:"place,omitzero"`
	FingerprintHistory uint64      `json:"placeHistory,string,omitempty"`
	// FirstSeq is the highest --first-seq of the founders, or above every seq of which the last restore found a trace.
	FirstSeq model.Seq `json:"firstSeq,omitempty"`
	// ForceAlone is the Stamp.Restore of programs before Version5.
	ForceAlone bool `json:"forceAlone,omitempty"`
}

// Dir is a data folder that no other process is using. It is safe for concurrent use.
type Dir struct {
	record atomic.Pointer[Record]
	saving sync.Mutex
	closed atomic.Bool
	path   string
	lock   io.Closer
}

// Exists reports whether path is a node's data folder.
func Exists(path string) bool {
	_, err := os.Stat(filepath.Join(path, recordName))
	return err == nil
}

// Open claims the folder at path, and makes it a new node's if it is empty or missing.
func Open(path string) (*Dir, error) {
	lock, err := claim(path, recordName)
	if err != nil {
		return nil, err
	}
	d := &Dir{path: path, lock: lock}
	if err := d.read(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return d, nil
}

// claim locks a folder that has such a record, or nothing.
func claim(path, record string) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, fmt.Errorf("cannot create the data folder: %w; choose another with --data", err)
	}
	if err := refuseForeign(path, record); err != nil {
		return nil, err
	}
	lock, err := vfs.Default.Lock(filepath.Join(path, lockName))
	if errors.As(err, new(*fs.PathError)) {
		return nil, fmt.Errorf("cannot write to the data folder: %w; change its owner, or choose another with --data", err)
	} else if err != nil {
		return nil, fmt.Errorf("another driftwood is using %s: stop it, or choose another folder with --data", path)
	}
	return lock, nil
}

func refuseForeign(path, record string) error {
	for name, owner := range map[string]string{recordName: "node", followerName: "follower"} {
		if _, err := os.Stat(filepath.Join(path, name)); err == nil && name == record {
			return nil
		} else if err == nil {
			return fmt.Errorf("%s is a %s's folder: give --data an empty or new one", path, owner)
		}
	}
	entries, err := os.ReadDir(path)
	for _, entry := range entries {
		name := entry.Name()
		ownDisk := name == SequencerFolder && refuseForeign(filepath.Join(path, name), record) == nil
		if !ownDisk && !strings.HasPrefix(name, ".") && !slices.Contains([]string{lockName, record + volume.DraftSuffix, "lost+found"}, name) {
			return fmt.Errorf("%s holds %q but no %s, so it is not a driftwood data folder: give --data an empty or new folder", path, name, record)
		}
	}
	return err
}

func (d *Dir) read() error {
	var r Record
	d.record.Store(&r)
	text, err := os.ReadFile(d.Path(recordName))
	if errors.Is(err, fs.ErrNotExist) {
		err = d.Update(func(r *Record) { r.Format, r.Node, r.Fresh = model.Version1, model.NodeID(NewID()), true })
		return errors.Join(err, volume.SyncFolder(vfs.Default, filepath.Dir(filepath.Clean(d.path))))
	}
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	switch {
	case r.Format > model.NewestVersion:
		return fmt.Errorf("%s has format %d, and this program reads up to %d: run a newer driftwood", d.path, r.Format, model.NewestVersion)
	case err != nil:
		return fmt.Errorf("cannot read %s: %w", d.Path(recordName), err)
	case r.Format < 1 || r.Node == 0:
		return fmt.Errorf("%s was not written by driftwood: give --data an empty or new folder", d.Path(recordName))
	}
	r.Fresh = r.Fresh || r.Cluster == 0 // a program before Version6 may have made the record
	return nil
}

// NewID draws an id for a node or a cluster. It is never 0, nor one that raft reserves.
func NewID() uint64 { return 1 + rand.Uint64N(1<<63) }

// Path names something inside the folder.
func (d *Dir) Path(name string) string { return filepath.Join(d.path, name) }

// Record returns what is on the disk, without waiting for it. The caller must not modify it.
func (d *Dir) Record() *Record { return d.record.Load() }

// Update stores a change to the record, if it is one. After an error the record is as it was.
func (d *Dir) Update(change func(*Record)) error {
	d.saving.Lock()
	defer d.saving.Unlock()
	if d.closed.Load() { // the folder may be another process's
		return fs.ErrClosed
	}
	next := *d.Record()
	change(&next)
	if reflect.DeepEqual(&next, d.Record()) {
		return nil
	}
	err := saveJSON(d.Path(recordName), &next)
	if err == nil {
		d.record.Store(&next)
	}
	return err
}

func saveJSON(path string, value any) error {
	return volume.Replace(path, func(w io.Writer) error {
		text := json.NewEncoder(w)
		text.SetIndent("", "  ")
		return text.Encode(value)
	})
}

// Close releases the folder.
func (d *Dir) Close() error {
	d.closed.Store(true)
	return d.lock.Close()
}
