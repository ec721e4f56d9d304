// Package export verifies a whole repository from the replies of getRepo.
//
// A reply is not a snapshot: its blocks come in any order, and some may be
// missing because the account kept writing. So replies are added one after
// another until one signed root is complete.
//
// Tree nodes go to disk behind a small index. Records are hashed, and a
// fingerprint of each is kept, also on disk, as are their bytes if they are to be
// listed. The files are of no use after a crash.
package export

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sync/semaphore"

	"driftwood.example/driftwood/internal/atproto/car"
	"driftwood.example/driftwood/internal/atproto/cid"
	"driftwood.example/driftwood/internal/atproto/sig"
	"driftwood.example/driftwood/internal/atproto/verify"
)

var (
	// ErrIncomplete means that blocks are missing. Add another reply and try again.
	ErrIncomplete = errors.New("the export is incomplete")
	// ErrRecordsMissing is the ErrIncomplete of an export that has its whole tree.
	ErrRecordsMissing = fmt.Errorf("%w, though it has its tree", ErrIncomplete)
	// ErrTooLarge means that the replies hold more than the limits allow.
	ErrTooLarge = errors.New("the export is too large")
)

// limits bound the memory and disk of one Repo, over all its replies.
type limits struct {
	blocks    int // duplicates included
	nodes     int // distinct ones
	nodeBytes int64
	// listedBytes counts a record once for each path that has it.
	listedBytes int64
}

// defaultLimits fit a repository of about 25 million records.
var defaultLimits = limits{blocks: 100_000_000, nodes: 7_000_000, nodeBytes: 4 << 30, listedBytes: 32 << 30}

// Repo collects the blocks of one repository. It is not safe for concurrent use.
type Repo struct {
	// Yield is called about once in each millisecond of Verify. Its error ends that.
	Yield func() error
	// Trusted is a commit that is known to be the account's, whatever its key is now.
	Trusted cid.CID

	dir    string
	spare  *semaphore.Weighted
	limits limits

	nodes   *nodeStore
	present *fingerprints
	blocks  int
	kept    *blockStore // nil unless the records are to be listed

	commit      verify.Commit
	commitBlock []byte
	proved      bool
	treeProved  bool // it lacks only records, if anything
}

// Create returns an empty Repo that keeps its files in dir, which may be
// shared. The files have no names, so a crash leaves none behind.
func Create(dir string) (*Repo, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	nodeFile := &scratch{dir: dir}
	presentFile := &scratch{dir: dir}
	return &Repo{Yield: func() error { return nil }, dir: dir, limits: defaultLimits, nodes: newNodeStore(nodeFile), present: newFingerprints(presentFile)}, nil
}

// Borrow has the Repo and its List stay in memory for as long as spare has bytes. On disk a record costs several system calls. Call it before Add.
func (r *Repo) Borrow(spare *semaphore.Weighted) {
	r.spare, r.nodes.file.spare, r.present.file.spare = spare, spare, spare
	if r.kept != nil {
		r.kept.data.spare = spare
	}
}

func (r *Repo) newScratch() *scratch { return &scratch{dir: r.dir, spare: r.spare} }

// WriteBack waits for the disk once a few megabytes have gathered. Left to itself, the kernel writes gigabytes
// at once, and every sync on that disk waits for them. It may be called by the reader that Add was given.
func (r *Repo) WriteBack() {
	r.nodes.file.writeBack()
	if r.kept != nil {
		r.kept.data.writeBack()
	}
}

// Close frees the Repo's disk space.
func (r *Repo) Close() error {
	return errors.Join(r.nodes.file.close(), r.present.file.close(), r.kept.close())
}

// Add reads one CAR to its end. After an error, the blocks before it are kept.
func (r *Repo) Add(in io.Reader) error {
	reader, err := car.NewReader(in)
	if err != nil {
		return fmt.Errorf("reading the export's header: %w", err)
	}
	r.proved, r.treeProved = false, false
	if r.kept != nil {
		reader.Unheld = r.kept
		r.kept.start = r.kept.data.size // an earlier reply may have ended within a block
	}
	return errors.Join(r.addBlocks(reader), r.adopt(reader.Root))
}

func (r *Repo) addBlocks(reader *car.Reader) error {
	for count := 0; ; count++ {
		block, err := reader.Next()
		if err == io.EOF { //nolint:errorlint // a wrapped EOF is a broken connection
			return nil
		}
		if err == nil {
			err = r.addBlock(block, reader.Root)
		}
		if err != nil {
			return fmt.Errorf("block %d of the export: %w", count+1, err)
		}
	}
}

func (r *Repo) addBlock(block car.Block, root cid.CID) error {
	r.blocks++
	if r.blocks > r.limits.blocks {
		return fmt.Errorf("%w: over %d blocks", ErrTooLarge, r.limits.blocks)
	}
	if c, ok := block.Link.CID(); ok && (c == root || mayBeStructure(block.Data)) {
		if err := r.nodes.put(c, block.Data, r.limits); err != nil {
			return err
		}
	}
	// Any block may be a record, even one that looks like a node.
	if r.kept != nil {
		r.kept.add(block)
	}
	return r.present.add(block.Link)
}

// mayBeStructure reports whether a block starts like a commit or like a node: a
// map of one or two fields, the first named by one letter. It is loose, so that a
// malformed node is reported as such, and not as missing.
func mayBeStructure(block []byte) bool {
	return bytes.HasPrefix(block, []byte("\xa2\x61")) || bytes.HasPrefix(block, []byte("\xa1\x61")) ||
		bytes.HasPrefix(block, []byte(verify.CommitPrefix))
}

// adopt makes a CAR's root the head, if its block has arrived.
func (r *Repo) adopt(root cid.CID) error {
	var buffer []byte
	_, block, err := r.nodes.get(root, &buffer)
	if err != nil || block == nil {
		return err
	}
	commit, err := verify.ParseCommit(block)
	if err != nil {
		return err
	}
	r.commit, r.commitBlock = commit, block
	return nil
}

// Nodes counts the blocks that may be tree nodes. Each takes up to 30 bytes of memory, however short it is.
func (r *Repo) Nodes() int { return r.nodes.count }

// Head returns the root of the last CAR whose commit block has arrived. Nothing
// about it is proved until Verify succeeds.
func (r *Repo) Head() (verify.Head, bool) { return r.commit.Head, r.commitBlock != nil }

// Verify proves that Head is the account's, signed with the key, and that a
// well-formed tree and all its records are here. It returns the head and its
// block. Subtrees that an earlier call proved are not walked again.
//
// The error is ErrIncomplete if blocks are missing and nothing else is wrong, and
// verify.ErrSignature if a fresh key may help.
func (r *Repo) Verify(did string, key sig.Key, verifier *verify.Verifier, now time.Time) (verify.Head, []byte, error) {
	if r.commitBlock == nil {
		return verify.Head{}, nil, fmt.Errorf("%w: it has no commit", ErrIncomplete)
	}
	if err := r.CheckCommit(did, key, verifier, now); err != nil && r.commit.Head.Commit != r.Trusted {
		return verify.Head{}, nil, err
	}
	err := r.prove(r.commit.Head.Root)
	r.treeProved = err == nil || errors.Is(err, ErrRecordsMissing)
	if err != nil {
		return verify.Head{}, nil, err
	}
	r.proved = true
	return r.commit.Head, r.commitBlock, nil
}

// CheckCommit is the part of Verify that concerns Head alone.
func (r *Repo) CheckCommit(did string, key sig.Key, verifier *verify.Verifier, now time.Time) error {
	return verifier.Commit(&r.commit, did, key, now)
}

// Proved reports whether Verify has succeeded since the last Add.
func (r *Repo) Proved() bool { return r.proved }
